package consensus

import (
	"io"
	"log"
	"math"
	"slices"
	"testing"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"kestrel.example/kestrel/internal/replica/peers"
	"kestrel.example/kestrel/internal/replica/storage"
)

// A bare node is the library alone, as the replica at site 0. Its log has five entries of term 1, of which one is committed.
type bareNode struct {
	*raft.RawNode
	t    *testing.T
	log  *raft.MemoryStorage
	sent []*pb.Message // since the last call of take
}

var self, second, third = peers.FoundingID(0), peers.FoundingID(1), peers.FoundingID(2)

func newBareNode(t *testing.T) *bareNode {
	n := &bareNode{t: t, log: raft.NewMemoryStorage()}
	first := &pb.SnapshotMetadata{Index: new(uint64(1)), Term: new(uint64(1)), ConfState: confState(peers.FoundingMembers())}
	n.log.ApplySnapshot(&pb.Snapshot{Metadata: first})
	n.log.Append(raftEntries(entriesAfter(origin, 1, 4).Run))
	n.log.SetHardState(&pb.HardState{Term: new(uint64(1)), Commit: new(uint64(1))})
	var err error
	n.RawNode, err = raft.NewRawNode(&raft.Config{
		ID: uint64(self), Storage: n.log, ElectionTick: math.MaxInt32, HeartbeatTick: 1, PreVote: true,
		MaxSizePerMsg: math.MaxUint64, MaxInflightMsgs: inFlightFrames, Logger: &raft.DefaultLogger{Logger: log.New(io.Discard, "", 0)},
	})
	if err != nil {
		t.Fatal(err)
	}
	return n
}

// newBareLeader leads term 2, whose first entry is the sixth.
func newBareLeader(t *testing.T) *bareNode {
	n := newBareNode(t)
	n.take(handOver(second, 1))
	for _, voter := range []peers.ID{second, third} {
		n.take((&Signal{Type: pb.MsgVoteResp, From: voter, To: self, Term: 2}).raftMessage())
	}
	n.expect(raft.StateLeader, 2, self, 1)
	return n
}

func (n *bareNode) take(messages ...*pb.Message) {
	n.t.Helper()
	n.sent = nil
	for _, m := range messages {
		if err := n.Step(m); err != nil {
			n.t.Fatal(err)
		}
		for n.HasReady() {
			ready := n.Ready()
			n.log.Append(ready.Entries)
			n.sent = append(n.sent, ready.Messages...)
			n.Advance(ready)
		}
	}
}

func (n *bareNode) expect(role raft.StateType, term uint64, leader peers.ID, commit uint64) {
	n.t.Helper()
	if s := n.BasicStatus(); s.RaftState != role || s.GetTerm() != term || s.Lead != uint64(leader) || s.GetCommit() != commit {
		n.t.Fatalf("it is %v in term %d, follows %d, and has committed %d", s.RaftState, s.GetTerm(), s.Lead, s.GetCommit())
	}
}

// expectSent returns the message of a type that has just gone to the second replica.
func (n *bareNode) expectSent(kind pb.MessageType) *pb.Message {
	n.t.Helper()
	i := slices.IndexFunc(n.sent, func(m *pb.Message) bool { return m.GetType() == kind && m.GetTo() == uint64(second) })
	if i < 0 {
		n.t.Fatalf("it sent no %v, but %v", kind, n.sent)
	}
	return n.sent[i]
}

func TestTheLibraryCarriesAProposalOfAKindThatItDoesNotKnow(t *testing.T) {
	n := newBareLeader(t)
	n.take(proposal(Nonce, []byte("life")))
	if entries, _ := n.log.Entries(7, 8, math.MaxUint64); entries[0].GetType() != Nonce || string(entries[0].Data) != "life" {
		t.Errorf("it logged %v", entries)
	}
}

func TestTheLibraryFollowsNobodyInALaterTerm(t *testing.T) {
	for _, n := range []*bareNode{newBareNode(t), newBareLeader(t)} {
		n.take(laterTerm(9))
		n.expect(raft.StateFollower, 9, 0, 1)
		if n.BasicStatus().GetVote() != 0 {
			t.Error("it has voted")
		}
	}
}

func TestTheLibraryAsksForPreVotesWithoutATick(t *testing.T) {
	n := newBareNode(t)
	n.take(electionTimeout())
	n.expect(raft.StatePreCandidate, 1, 0, 1)
	n.expectSent(pb.MsgPreVote)
}

func TestTheLibraryAsksForVotesAtOnceWhenHandedOverTo(t *testing.T) {
	n := newBareNode(t)
	n.take(handOver(second, 1))
	n.expect(raft.StateCandidate, 2, 0, 1)
	n.expectSent(pb.MsgVote)
}

func TestTheLibraryStepsDownAfterTwoChecksOfItsQuorum(t *testing.T) {
	n := newBareLeader(t)
	n.take(repeatedAck(second, self, 2, 6).raftMessage(), repeatedAck(third, self, 2, 6).raftMessage())
	n.take(quorumChecks()...)
	n.expect(raft.StateFollower, 2, 0, 6)
}

func TestTheLibraryTakesACommitNoticeAndThenForgetsItsSender(t *testing.T) {
	n := newBareNode(t)
	n.take(electionTimeout(), commitNotice(second, 1, 4), commitNotice(second, 1, 2))
	n.expect(raft.StateFollower, 1, second, 4)
	n.take(forgetLeader())
	n.expect(raft.StateFollower, 1, 0, 4)
}

func TestTheLibraryCommitsOfferedEntriesOnlyAsFarAsTheyMatch(t *testing.T) {
	n, matching := newBareNode(t), entriesAfter(origin, 1, 2).Run
	n.take(offeredEntries(self, 1, 5, entriesAfter(storage.Position{Index: 3, Term: 7}, 7, 2).Run), forgetLeader())
	n.expect(raft.StateFollower, 1, 0, 1)
	n.take(offeredEntries(self, 1, 5, matching), forgetLeader())
	n.expect(raft.StateFollower, 1, 0, matching.Last().Index)
	if len(n.sent) > 0 {
		t.Errorf("it sent %v", n.sent)
	}
}

func TestTheLibrarySendsALaggingFollowerSomethingWhenProbed(t *testing.T) {
	n := newBareLeader(t)
	n.take(repeatedAck(second, self, 2, 6).raftMessage(), proposal(Command, []byte("lost")))
	n.take(probe(second, 2))
	if m := n.expectSent(pb.MsgApp); m.GetIndex() != 7 {
		t.Errorf("it sent %v, which the follower need not refuse", m)
	}
}

func TestTheLibraryCountsARepeatedAcknowledgementOnceAndIgnoresAnOldOne(t *testing.T) {
	n := newBareLeader(t)
	n.take(repeatedAck(second, self, 2, 6).raftMessage(), repeatedAck(second, self, 2, 6).raftMessage(), repeatedAck(second, self, 2, 3).raftMessage())
	n.expect(raft.StateLeader, 2, self, 1)
	n.take(repeatedAck(third, self, 2, 6).raftMessage())
	n.expect(raft.StateLeader, 2, self, 6)
}

func TestTheLibrarySendsFromWhereAForeseenRefusalSays(t *testing.T) {
	n := newBareLeader(t)
	n.take(foreseenRefusal(second, self, 2, 5, storage.Position{Index: 3, Term: 1}).raftMessage())
	if m := n.expectSent(pb.MsgApp); m.GetIndex() != 3 || len(m.Entries) != 3 || n.Status().Progress[uint64(second)].Match != 0 {
		t.Errorf("it sent %v, and has the follower at %v", m, n.Status().Progress[uint64(second)])
	}
}

func TestTheLibraryGrantsARepeatedRequestForAVoteAndNoOther(t *testing.T) {
	n, last := newBareNode(t), storage.Position{Index: 5, Term: 1}
	for range 2 {
		n.take(repeatedVoteRequest(second, self, 2, last).raftMessage())
		if n.expectSent(pb.MsgVoteResp).GetReject() {
			t.Error("it refused")
		}
	}
	n.take(repeatedVoteRequest(third, self, 2, last).raftMessage())
	if !n.sent[0].GetReject() {
		t.Error("it voted twice")
	}
}
