package replica

import (
	"testing"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"kestrel.example/kestrel/internal/replica/consensus"
	"kestrel.example/kestrel/internal/replica/peers"
	"kestrel.example/kestrel/internal/replica/storage"
)

// signalIn returns m if it is a signal of the given kind, and not a refusal.
func signalIn(m message, kind pb.MessageType) *consensus.Signal {
	if s, ok := m.(*consensus.Signal); ok && s.Type == kind && !s.Reject {
		return s
	}
	return nil
}

func TestEntriesAreSyncedBeforeTheyAreAcknowledged(t *testing.T) {
	g, acks := newGroup(t), 0
	g.drop(func(from, _ *node, m message) bool {
		if s := signalIn(m, pb.MsgAppResp); s != nil {
			acks++
			if _, synced := from.raft.Log().Bounds(); s.At.Index > synced.Index {
				g.failf("%s acknowledged entry %d with %d on its disk", from, s.At.Index, synced.Index)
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
			if synced := from.raft.Log().State(); synced.Term != s.Term || peers.ID(synced.Vote) != s.To {
				g.failf("%s voted for %s in term %d with %+v on its disk", from, to, s.Term, synced)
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

// A heartbeat must not acknowledge what is not synced.
func TestAHeartbeatAcknowledgesOnlyWhatIsSynced(t *testing.T) {
	withDurableAnchors(t)
	g := newGroup(t)
	for _, n := range g.nodes[1:] {
		n.host.Disk.SyncTime = 1500 * time.Millisecond
	}
	g.Run(3 * time.Second)
	g.crash(g.nodes...)
	for _, n := range g.nodes {
		n.host.Disk.SyncTime = time.Millisecond
	}
	g.start(g.nodes[1:]...)
	g.awaitProgress(10 * time.Second)
}

// A write that ends after the term has changed acknowledges nothing to the new leader.
func TestAnOldTermsWriteAcknowledgesNothing(t *testing.T) {
	g := newGroup(t)
	g.c.host.Disk.SyncTime = 3 * time.Second
	g.drop(func(from, to *node, m message) bool { return isEntries(m) && (from == g.a) != (to == g.c) })
	g.Run(time.Second) // only c gets a's entries, and later none of its successor's
	g.crash(g.a)
	check := func() {
		acked := g.c.own().Acked
		conflicts := g.c.own().Last.Term < g.b.own().Term && !g.b.raft.Holds(storage.Position{Index: acked, Term: g.c.own().Last.Term})
		g.require(acked <= g.c.own().Commit.Index || !conflicts, "c acknowledges %d to b, but holds other entries there", acked)
	}
	watch := func() {
		for range 80 {
			if g.Run(100 * time.Millisecond); g.b.leads() && g.c.own().Term == g.b.own().Term {
				check()
			}
		}
	}
	watch()
	g.require(g.b.leads(), "b should lead")
	check()
	watch() // c's slow writes may end only now
}

// a's last entries are replaced by those of the next leader, and then a loses power.
func TestEntriesThatReplaceOthersAreSaved(t *testing.T) {
	g := foundGroup(t, 1, Limits{})
	g.start(g.nodes...)
	g.Run(2 * time.Second)
	heal := g.isolate(g.a)
	g.await(2*time.Second, "b to lead", g.b.leads)
	stale := g.a.own().Last
	g.require(stale.Index > g.a.own().Commit.Index+5, "a has gathered no entries")
	g.Run(time.Second)
	heal()
	g.awaitHealth(2*time.Second, g.a)
	g.crash(g.nodes...)
	g.start(g.a)
	g.require(g.a.own().Last.Index > stale.Index && !g.a.raft.Holds(stale), "a's disk still has its own entry %v", stale)
	for ; !g.b.raft.Holds(stale); stale.Index-- {
		g.require(!g.a.raft.Holds(stale), "a's disk still has its own entry %v", stale)
	}
}
