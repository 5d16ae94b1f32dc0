//go:build findings

package replica

import (
	"testing"
	"time"
)

// Bug 1641. Only a and b know how long c was away, and they could both be fast.
func TestASlowClockThatRestartsBesideTwoLostSitesDoesNotHoldTimeBack(t *testing.T) {
	g := newGroup(t)
	g.c.host.ClockError = -time.Hour
	g.crash(g.c, g.d, g.e)
	g.Run(5 * time.Minute)
	g.start(g.c)
	g.Run(3 * time.Second)
	g.requireTrueTime(time.Second, g.a)
}
