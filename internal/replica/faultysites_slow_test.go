//go:build long || tooling

package replica

import (
	"testing"
	"time"

	"kestrel.example/kestrel/internal/lab/world"
)

func TestAFlappingFollowerMovesNoLeader(t *testing.T) {
	for down := 50 * time.Millisecond; down <= time.Second; down *= 2 {
		g := newGroup(t)
		g.crash(g.e)
		g.flap(g.d, down)
		g.Run(time.Minute)
		g.require(g.a.leads() && len(g.terms) == 1, "there was an election")
	}
}

func TestAFlappingPeerDoesNotHideOneThatTheLeaderCannotReach(t *testing.T) {
	try := func(g *group, down time.Duration) {
		g.Run(down / 2)
		g.Cut(world.From(g.a.host.Node).Towards(g.e.host.Node.Site).BothWays())
		g.flap(g.d, down)
		g.await(2*steadyTime, "another to lead", g.ledWithout(g.a))
	}
	for down := 100 * time.Millisecond; down <= 600*time.Millisecond; down += 50 * time.Millisecond {
		try(newGroup(t), down)
	}
	for seed := range uint64(4) {
		try(newSeededGroup(t, seed), 200*time.Millisecond)
		try(newSeededGroup(t, seed), 700*time.Millisecond)
	}
}
