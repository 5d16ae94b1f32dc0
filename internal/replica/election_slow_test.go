//go:build long || tooling

package replica

import (
	"testing"
	"time"

	"kestrel.example/kestrel/internal/lab/world"
)

// The test above has one seed. Here the replicas wake in many more orders.
func TestNoOrderOfWakingFromASharedStallCausesAnElection(t *testing.T) {
	for i := range *seedCount {
		g := foundGroup(t, *firstSeed+i, smallLimits)
		g.start(g.nodes...)
		g.Run(1500 * time.Millisecond)
		for range 20 {
			stall := g.Between(500*time.Millisecond, 2*time.Second)
			for _, n := range g.nodes {
				n.host.Pause()
				g.After(stall+g.Between(0, 200*time.Millisecond), n.host.Resume)
			}
			g.Run(stall + time.Second)
		}
		g.require(len(g.terms) == 1, "with seed %d there were %d elections", *firstSeed+i, len(g.terms)-1)
	}
}

// It is never silent or late for long, but it loses half of its requests and answers.
func TestALeaderWhoseLinksKeepDroppingIsReplaced(t *testing.T) {
	for _, down := range []time.Duration{35 * time.Millisecond, 60 * time.Millisecond, 110 * time.Millisecond} {
		g := newGroup(t)
		g.Cut(g.Periodically(world.From(g.a.host.Node).BothWays(), down, 2*down))
		g.await(4*time.Second, "another leader", g.ledWithout(g.a))
		g.Run(time.Minute)
		g.require(g.a.said["leading"] == 1, "the leadership went back to a")
	}
}

// The first stall loses entries, and the others only heartbeats. An entry that two stalls in a row hold up makes
// the leader late, and it is then rightly evicted. So the first rest is long enough for those entries to commit.
func TestStallsCauseNoElection(t *testing.T) {
	for seed := range uint64(10) {
		g := newSeededGroup(t, seed)
		g.idle = true
		stall := func(rest time.Duration) {
			heal := g.Isolate(g.a.host.Node)
			g.Run(250 * time.Millisecond)
			heal()
			g.Run(rest)
		}
		stall(g.Between(300*time.Millisecond, 500*time.Millisecond))
		for range 100 {
			stall(g.Between(100*time.Millisecond, 500*time.Millisecond))
		}
		g.require(g.a.leads() && len(g.terms) == 1, "there was an election")
	}
}
