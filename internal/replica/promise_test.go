package replica

import (
	"testing"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"
)

// signalIn returns m if it is a signal of the given kind, and not a refusal.
func signalIn(m message, kind pb.MessageType) *signal {
	if s, ok := m.(*signal); ok && pb.MessageType(s.kind) == kind && !s.reject {
		return s
	}
	return nil
}

func TestEntriesAreSyncedBeforeTheyAreAcknowledged(t *testing.T) {
	g, acks := newGroup(t), 0
	g.drop(func(from, _ *node, m message) bool {
		if s := signalIn(m, pb.MsgAppResp); s != nil {
			acks++
			if _, synced := from.log.Bounds(); s.at.Index > synced.Index {
				g.failf("%s acknowledged entry %d with %d on its disk", from, s.at.Index, synced.Index)
			}
		}
		return false
	})
	g.Run(time.Second)
	g.require(acks > 0, "nothing was acknowledged")
}

func TestAVoteIsSyncedBeforeItIsSent(t *testing.T) {
	g, votes := newGroup(t), 0
	g.drop(func(from, to *node, m message) bool {
		// A request is held up until the voter has saved its term, and has only the vote left to save.
		if signalIn(m, pb.MsgVote) != nil {
			frame := encode(m)
			g.After(150*time.Millisecond, func() { g.Deliver(from.host.Node, to.host.Node, frame) })
			return true
		}
		if s := signalIn(m, pb.MsgVoteResp); s != nil {
			votes++
			if synced := from.log.State(); synced.Term != s.term || id(synced.Vote) != s.to {
				g.failf("%s voted for %s in term %d with %+v on its disk", from, to, s.term, synced)
			}
		}
		return false
	})
	g.crash(g.a)
	g.awaitProgress(2 * time.Second)
	g.require(votes > 0, "nobody voted")
}

func TestASuccessorAppliesWhatWasCommittedBeforeItLeads(t *testing.T) {
	g := newGroup(t)
	g.idle = true
	g.Run(time.Second)

	before := len(g.history)
	g.a.host.Do(func() { g.a.toy.propose(0) })
	g.await(time.Second, "a to commit", func() bool { return len(g.history) > before })
	g.crash(g.a) // before it tells anyone so

	g.await(2*time.Second, "b to lead", g.b.leads)
	g.require(len(g.b.toy.marks) == len(g.history), "b leads without the last entry that a applied")
}
