//go:build long || tooling

package replica

import (
	"errors"
	"slices"
	"testing"
	"time"

	"kestrel.example/kestrel/internal/replica/consensus"
)

// Two sites return beside the only replica that has a state, whenever the other two may have failed.
// If that state went wrong at the last moment, the copies are still right.
func TestCopiesOfTheLastStateAreWitnesses(t *testing.T) {
	withDurableAnchors(t)
	for i := range *seedCount {
		g := foundGroup(t, *firstSeed+i, Limits{LogBytes: 8 << 10, ChunkBytes: 1 << 10})
		g.start(g.nodes...)
		g.Run(2 * time.Second)
		g.crash(g.d, g.e)
		g.Run(g.Between(5*time.Second, 6*time.Second))
		g.crash(g.a, g.b)
		g.c.toy.skew += i % 2
		g.c.host.Do(g.c.Replica.SaveSoon)
		g.Run(100 * time.Millisecond)
		if g.Chance(0.5) {
			g.restart(g.c)
		}
		g.start(g.d, g.e)
		g.await(10*time.Second, "two witnesses and a leader", func() bool {
			return g.d.Sound() && g.e.Sound() && slices.ContainsFunc(g.nodes, (*node).leads)
		})
		g.require(g.d.hasSaid("fetched") && g.d.isRight() && g.e.isRight(), "d and e should have copied c's last confirmed checkpoint")
	}
}

// Only c has the newest entries, far more than it keeps in memory.
func TestAnOutvotedReplicaPassesOnItsLogAndNeverLeads(t *testing.T) {
	unrepaired := 0
	for seed := uint64(1); seed <= 20; seed++ {
		g := newSeededGroup(t, seed)
		if seed%2 == 0 { // the others cannot get the log before the election, so c has to win it
			g.drop(func(from, _ *node, m message) bool {
				return from == g.c && is[*consensus.LogOffer](m) && !g.c.own().Leads
			})
		}
		heal, condemned := g.isolate(g.d, g.e), g.c.toy
		g.c.host.Do(func() { g.c.Condemn(errors.New("a sum is wrong")) })
		g.Run(5 * time.Second)
		g.crash(g.a, g.b)
		heal()
		before := len(g.history)
		g.await(5*time.Second, "progress", func() bool {
			repaired := g.c.toy != nil && g.c.toy != condemned // it has taken a peer's state, and may lead again
			g.require(repaired || !g.c.leads() && g.c.Candidacy() == 0, "c's machine leads, or c says that it will")
			return len(g.history) > before+20
		})
		if g.c.toy == condemned {
			unrepaired++
		}
	}
	if unrepaired == 0 {
		t.Error("c was always repaired before the group went on, so it may have waited for that")
	}
}
