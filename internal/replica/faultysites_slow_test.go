//go:build long || tooling

package replica

import (
	"testing"
	"time"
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
