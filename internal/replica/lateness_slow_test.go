//go:build long || tooling

package replica

import (
	"testing"
	"time"

	"kestrel.example/kestrel/internal/lab/world"
	"kestrel.example/kestrel/internal/replica/peers"
)

// A lost packet holds a frame up until TCP sends it again.
func TestALossyNetworkUnseatsNobody(t *testing.T) {
	g := newGroup(t)
	g.Conditions = world.Conditions{Straggling: 0.05, StraggleBy: 250 * time.Millisecond}
	g.Run(10 * time.Minute)
	g.require(g.a.leads() && len(g.terms) == 1, "there were %d elections", len(g.terms)-1)
}

func TestAMachineThatStaysSlowIsNotTriedAgain(t *testing.T) {
	for name, fault := range leaderFaults {
		t.Run(name, func(t *testing.T) {
			g, slow := newTimedGroup(t)
			fault(g, g.a, slow)
			if name == "its entries are lost" { // a network cannot tell them from the samples that a site sends before it leads again
				g.drop(func(from, _ *node, m message) bool { return from == g.a && (isEntries(m) || is[*peers.Sample](m)) })
			}
			g.Run(2 * (demotionTime + steadyTime))
			g.require(g.b.leads() && len(g.terms) == 2, "the leadership went back to the slow machine")
		})
	}
}

func TestASlowLeaderIsReplacedUntilItIsWell(t *testing.T) {
	for name, fault := range leaderFaults {
		t.Run(name, func(t *testing.T) {
			g, slow := newTimedGroup(t)
			undo := fault(g, g.a, slow)
			t.Log("b led after", g.await(1500*time.Millisecond, "b to lead", g.b.leads))
			g.Run(demotionTime)
			undo()
			g.require(g.b.leads() && len(g.terms) == 2, "the leadership went back to the slow machine")
			waited := g.await(demotionTime+steadyTime+time.Second, "a to lead again", g.a.leads)
			g.require(waited > steadyTime-time.Second, "a had been well for only %v", waited)
		})
	}
}

func TestSlownessThatCostsNothingOrIsSharedUnseatsNobody(t *testing.T) {
	const ms = time.Millisecond
	for name, applyTimes := range map[string][]time.Duration{
		"all are busy":             {10 * ms, 10 * ms, 10 * ms, 10 * ms, 10 * ms},
		"most are busy":            {10 * ms, ms, ms, 10 * ms, 10 * ms},
		"the leader is busier":     {10 * ms, 6 * ms, 6 * ms, 6 * ms, 6 * ms},
		"the leader has time left": {2 * ms, ms / 10, ms / 10, ms / 10, ms / 10},
	} {
		t.Run(name, func(t *testing.T) {
			g, slow := newTimedGroup(t)
			for i, n := range g.nodes {
				slow[n] = applyTimes[i]
			}
			g.Run(time.Minute)
			g.require(g.a.leads() && len(g.terms) == 1, "there was an election")
		})
	}
}
