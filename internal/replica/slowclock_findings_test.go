//go:build findings

package replica

import (
	"testing"
	"time"
)

// The replicas hear just what they do in [TestTwoWrongClocksDoNotMoveTheAgreedTime], where the earliest clock is the right one.
func TestOneSlowClockBesideTwoLostSitesDoesNotHoldTimeBack(t *testing.T) {
	g := newGroup(t)
	g.c.host.ClockError = -time.Hour
	g.crash(g.d, g.e)
	g.Run(clockTimeout + time.Second)
	if agreed, _ := g.a.AgreedTime(); g.a.env.Wall().Sub(agreed) > time.Minute {
		t.Errorf("the agreed time is %v at %v, so payments are too early", agreed, g.a.env.Wall())
	}
}
