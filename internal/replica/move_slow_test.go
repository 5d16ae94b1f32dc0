//go:build long || tooling

package replica

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"kestrel.example/kestrel/internal/protocol"
)

func TestAMoveOutlastsAPowerCutAtAnyWriteOfTheNewHost(t *testing.T) {
	for writes := range 40 {
		m := newMove(t, 1, 2)
		g := m.g
		g.nodes = append(g.nodes, m.to)
		m.to.host.Disk.CrashAfter(writes)
		m.to.host.Start() // which may fail
		g.Run(time.Second)
		m.to.host.Disk.Spare()
		m.to.host.Kill()
		g.nodes = g.nodes[:protocol.Sites]
		g.await(10*time.Second, fmt.Sprint("the move, after a power cut at write ", writes), m.begin())
	}
}

// Two other sites are lost for good at any moment of a move, of the leader or of a follower.
// In every other run, one of the replica's hosts restarts too.
func TestTrap38AnyTwoSitesCanBeLostAtEveryMomentOfAMove(t *testing.T) {
	withDurableAnchors(t)
	for i := range 4 * *seedCount {
		t.Run(fmt.Sprint(*firstSeed+i), func(t *testing.T) {
			t.Parallel()
			m := newMove(t, *firstSeed+i, protocol.Site(i%protocol.Sites))
			g, limit := m.g, 2*time.Second
			others := slices.DeleteFunc(slices.Clone(g.nodes), func(n *node) bool { return n == m.from })
			g.Rand.Shuffle(len(others), func(i, j int) { others[i], others[j] = others[j], others[i] })
			if i%3 == 2 { // one of those that will be left falls behind
				heal := g.isolate(others[2])
				g.Run(3 * time.Second)
				g.After(g.Between(time.Second, 2*time.Second), heal)
				limit = 10 * time.Second
			}
			done := m.begin()
			moments := []func() bool{
				func() bool { return m.stage == swapping },
				func() bool { return others[0].members().Joint() },
				func() bool { return m.from.members().Joint() },
				m.to.votes,
				func() bool { return m.stage == inService },
			}
			g.await(5*time.Second, "the moment", func() bool { return moments[i/protocol.Sites%5]() || done() })
			g.Run(time.Duration(g.Rand.IntN(2)) * g.Between(0, 400*time.Millisecond))
			g.crash(others[:2]...)
			if host := []*node{m.from, m.to}[g.Rand.IntN(2)]; i%2 == 1 && host.host.Up() {
				g.restart(host)
				limit = 10 * time.Second
			}
			g.Run(100 * time.Millisecond)
			g.awaitProgress(limit)
			g.await(15*time.Second, "the move to end", done)
			g.Run(time.Second)
			g.awaitProgress(2 * time.Second)
		})
	}
}

// The new host is lost for good at any moment, with one other site. The move is then given up.
func TestTheOldHostVotesAgainIfTheNewOneIsLost(t *testing.T) {
	for i := range *seedCount {
		m := newMove(t, *firstSeed+i, 2)
		g := m.g
		m.begin()
		g.await(5*time.Second, "the swap", func() bool { return m.stage == swapping })
		g.RunUntil(g.Between(0, time.Second), m.to.votes)
		g.crash(m.to, g.a)
		g.Run(time.Second)
		g.awaitProgress(2 * time.Second)
		clear(m.knows)
		m.calledOff = true
		g.awaitHealth(5*time.Second, m.from)
		g.Run(time.Second)
		g.crash(g.b)
		g.awaitProgress(2 * time.Second)
	}
}
