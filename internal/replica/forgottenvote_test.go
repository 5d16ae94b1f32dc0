//go:build long || tooling

package replica

import (
	"fmt"
	"slices"
	"testing"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"kestrel.example/kestrel/internal/replica/consensus"
)

// Bug 121. Only b and c are faulty. Of what they send to the others, only b's pre-votes arrive, so they get two terms ahead, and c votes for b there.
// Then c's disk goes back, and b is cut off. The next election is in the very term in which c has voted.
func TestAForgottenVoteElectsNoSecondLeader(t *testing.T) {
	withDurableAnchors(t)
	for seed := range uint64(20) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			g := newSeededGroup(t, seed)
			g.idle = true
			g.Run(500 * time.Millisecond)
			// A term without a leader comes first, since voters are more careful in that of their last entries.
			term := g.c.own().Term + 1
			g.drop(func(_, _ *node, m message) bool { return is[*consensus.Signal](m) })
			g.b.host.Do(func() { g.b.raft.RaiseTerm(term) })
			g.Run(500 * time.Millisecond)
			image := g.c.host.Disk.Image()
			g.crash(g.a)
			faulty := func(n *node) bool { return n == g.b || n == g.c }
			g.drop(func(from, to *node, m message) bool {
				s, _ := m.(*consensus.Signal)
				return faulty(from) && !faulty(to) && (s == nil || s.Type != pb.MsgPreVote || from != g.b) && from.own().Term > term
			})
			ahead := g.RunUntil(3*time.Second, func() bool { return g.c.own().DurableTerm == term+2 && g.c.status.Vote == g.b.id() })
			if !ahead {
				t.Fatal("b did not get two terms ahead")
			}
			g.Run(50 * time.Millisecond)
			heal := g.isolate(g.b)
			g.Run(100 * time.Millisecond)
			g.c.host.Disk.RollBack(image)
			g.Filter = nil
			g.start(g.a, g.c)
			// e misses that election by a moment, in which b's link comes back.
			g.drop(func(from, to *node, _ message) bool {
				return (to == g.e || to == g.b) && from != g.b && from != g.e && from.own().Term > term+1
			})
			g.await(10*time.Second, "an election", func() bool {
				return slices.ContainsFunc([]*node{g.a, g.c, g.d}, func(n *node) bool { return n.own().Stands })
			})
			g.Run(30 * time.Millisecond)
			heal()
			g.Run(150 * time.Millisecond)
			g.Filter = nil
			g.idle = false
			g.awaitProgress(10 * time.Second)
			g.Run(3 * time.Second)
		})
	}
}
