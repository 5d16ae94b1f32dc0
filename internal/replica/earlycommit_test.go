package replica

import (
	"testing"
	"time"

	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/replica/consensus"
	"kestrel.example/kestrel/internal/replica/peers"
)

// keepWantingEarlyCommits makes some nodes ask for early commits from now on.
func (g *group) keepWantingEarlyCommits(nodes ...*node) {
	for _, n := range nodes {
		if n.host.Up() && !n.host.Paused() && n.toy != nil {
			n.host.Do(n.WantEarlyCommits)
		}
	}
	g.After(200*time.Millisecond, func() { g.keepWantingEarlyCommits(nodes...) })
}

// timeToApply has a propose one entry, and returns how long it takes until a node applies it.
func (g *group) timeToApply(n *node) time.Duration {
	g.idle = true
	g.Run(2 * time.Second)
	before := len(n.toy.marks)
	g.a.host.Do(func() { g.a.toy.propose(0) })
	return g.await(time.Second, "the entry", func() bool { return len(n.toy.marks) > before })
}

func TestAFollowerThatWantsEarlyCommitsLearnsOfACommitFromThePeerOnItsWay(t *testing.T) {
	g := newGroup(t)
	g.keepWantingEarlyCommits(g.e)
	// From a, the entry reaches d in 30 ms, and d's word reaches e 20 ms later. The leader's would take 90 ms.
	took := g.timeToApply(g.e)
	g.require(took < 54*time.Millisecond, "it took %v", took)

	g.crash(g.d) // the way through b or c takes 55 ms
	took = g.timeToApply(g.e)
	g.require(took < 59*time.Millisecond, "without d it took %v", took)
}

func TestEarlyCommitsCostOneFrameForEachFollowerOfABusyLeader(t *testing.T) {
	for interval, want := range map[time.Duration]float64{10 * time.Millisecond: 3, 40 * time.Millisecond: 4} {
		g := newGroup(t)
		g.idle = true
		g.keepWantingEarlyCommits(g.nodes...)
		g.Run(time.Second)
		frames, before := 0, g.a.own().Last.Index
		g.drop(func(_, _ *node, m message) bool {
			if !is[*peers.Heartbeat](m) {
				frames++
			}
			return false
		})
		for range 200 {
			g.a.host.Do(func() { g.a.toy.propose(0) })
			g.Run(interval)
		}
		perEntry := float64(frames) / float64(g.a.own().Last.Index-before) / (protocol.Sites - 1)
		g.require(perEntry < want+0.05, "an entry every %v costs %.2f frames for each follower", interval, perEntry)
	}
}

func TestTrap16ALeaderCountsOnlyOnceItHasSynced(t *testing.T) {
	g, claims := newGroup(t), 0
	g.keepWantingEarlyCommits(g.nodes...)
	g.a.host.Disk.SyncTime = 30 * time.Millisecond
	g.drop(func(from, _ *node, m message) bool {
		var claimed uint64
		switch m := m.(type) {
		case *consensus.Ack:
			claimed = m.Index
		case *consensus.Entries:
			claimed = m.Synced
		}
		if _, synced := from.raft.Log().Bounds(); claimed > synced.Index {
			g.failf("%s claimed entry %d with %d on its disk", from, claimed, synced.Index)
		} else if claimed > 0 && from == g.a {
			claims++
		}
		return false
	})
	g.Run(2 * time.Second)
	g.require(claims > 0, "the leader claimed nothing")
}
