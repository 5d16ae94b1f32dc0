package consensus

import (
	"time"

	"go.etcd.io/raft/v3"

	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/replica/peers"
	"kestrel.example/kestrel/internal/replica/storage"
)

// A logState is where a [Node] stands in Raft at one moment. The parts that never feed the library
// are given one, in place of the node itself, and change nothing that it points to.
type logState struct {
	id, leader      peers.ID // the leader is 0 if none is known
	role            raft.StateType
	term            uint64
	commit, applied uint64
	matched         uint64 // our log is known to be the leader's up to here
	last            storage.Position
	tail            *tail
	members         *peers.Members
	trips           *[protocol.Hosts]time.Duration // the shortest round trips of late
}

func (n *Node) logState() logState {
	return logState{
		id: n.id, leader: n.term.leader, role: n.role, term: n.hard.Term, commit: n.hard.Commit, applied: n.applier.applied.Index,
		matched: n.term.matched, last: n.tail.last(), tail: n.tail, members: &n.members.Members, trips: &n.earlyCommit.trips,
	}
}

func (at logState) leads() bool { return at.role == raft.StateLeader }

// shared returns the index up to which our log is known to be that of this term's leader, if there is or will be one.
func (at logState) shared() uint64 { return max(at.matched, at.commit) }

// lacksCommitOf reports whether a peer that is in touch has committed an entry that our log lacks.
func (at logState) lacksCommitOf(c *Config, p *peers.Peer) bool {
	return c.answers(p) && p.Commit.Index > at.shared() && !at.tail.has(p.Commit) && !at.leads()
}
