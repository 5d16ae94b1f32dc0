package consensus

import (
	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"kestrel.example/kestrel/internal/replica/peers"
	"kestrel.example/kestrel/internal/replica/storage"
)

// This file has every message that we give the Raft library although no peer's library made it. They
// rely on how the library behaves, beyond what its documents promise. So each has a test in
// synthetic_test.go, on the bare library, which says what we need. Run those when the library is upgraded.

// local is the sender of the library's own local messages, which it accepts from no other.
func local() *uint64 { return new(uint64(raft.LocalApplyThread)) }

// proposal appends an entry of any kind. The library's own method makes only its two kinds.
func proposal(kind Kind, data []byte) *pb.Message {
	return &pb.Message{Type: pb.MsgProp.Enum(), Entries: []*pb.Entry{{Type: &kind, Data: data}}}
}

// laterTerm makes a replica of any role a follower in a later term, with no leader and no vote cast.
func laterTerm(term uint64) *pb.Message {
	return &pb.Message{Type: pb.MsgForgetLeader.Enum(), Term: &term}
}

// forgetLeader undoes the following of a sender that is no leader, after [commitNotice] or [offeredEntries].
func forgetLeader() *pb.Message { return &pb.Message{Type: pb.MsgForgetLeader.Enum()} }

// electionTimeout makes a replica ask for pre-votes, without raising its term.
func electionTimeout() *pb.Message { return &pb.Message{Type: pb.MsgHup.Enum(), From: local()} }

// handOver makes a follower ask for votes in the next term, with no pre-vote.
func handOver(leader peers.ID, term uint64) *pb.Message {
	return &pb.Message{Type: pb.MsgTimeoutNow.Enum(), From: new(uint64(leader)), Term: &term}
}

// quorumChecks make a leader step down in its own term. The library's check of its quorum fails
// when it is run twice with no answers in between.
func quorumChecks() []*pb.Message {
	return []*pb.Message{{Type: pb.MsgCheckQuorum.Enum(), From: local()}, {Type: pb.MsgCheckQuorum.Enum(), From: local()}}
}

// commitNotice tells a replica that its log is committed up to an index. The library takes that only
// from a leader, so it follows the sender. It does not check the index, and never lowers its own.
func commitNotice(sender peers.ID, term, index uint64) *pb.Message {
	return &pb.Message{Type: pb.MsgHeartbeat.Enum(), From: new(uint64(sender)), Term: &term, Commit: &index}
}

// offeredEntries appends a peer's entries as if we had sent them ourselves, so that the acknowledgement
// goes to nobody. The library takes the commit index only as far as the entries match our log.
func offeredEntries(self peers.ID, term, commit uint64, run storage.Run) *pb.Message {
	own := Entries{Leader: self, Term: term, Commit: commit, Run: run}
	return own.raftMessage()
}

// probe makes a leader send a follower that lags a message, to which it will say what it lacks.
func probe(follower peers.ID, term uint64) *pb.Message {
	return &pb.Message{Type: pb.MsgHeartbeatResp.Enum(), From: new(uint64(follower)), Term: &term}
}

// repeatedAck is the acknowledgement that a follower's heartbeat stands for. An old one must change nothing.
func repeatedAck(follower, leader peers.ID, term, index uint64) *Signal {
	return &Signal{Type: pb.MsgAppResp, From: follower, To: leader, Term: term, At: storage.Position{Index: index}}
}

// foreseenRefusal is what a follower whose log ends at last will answer to entries that follow the index offered.
// It makes the leader send from there, and counts as no acknowledgement.
func foreseenRefusal(follower, leader peers.ID, term, offered uint64, last storage.Position) *Signal {
	at := storage.Position{Index: offered, Term: last.Term}
	return &Signal{Type: pb.MsgAppResp, From: follower, To: leader, Term: term, At: at, Reject: true, Hint: last.Index}
}

// repeatedVoteRequest is a candidate's request once more. A voter that has granted it grants it again.
func repeatedVoteRequest(candidate, voter peers.ID, term uint64, last storage.Position) *Signal {
	return &Signal{Type: pb.MsgVote, From: candidate, To: voter, Term: term, At: last}
}
