//go:build findings

package replica

import (
	"testing"
	"time"
)

// Bug 1685.
func TestTheRightDiskCountsAgainAfterAStartOnAnOldOne(t *testing.T) {
	g := newGroup(t)
	old := g.c.host.Disk.Image()
	g.Run(time.Second)
	g.crash(g.d, g.e)
	g.c.host.Kill()
	right := g.c.host.Disk.Image()
	g.c.host.Disk.RollBack(old)
	g.start(g.c)
	g.requireStall(5 * time.Second)
	g.c.host.Kill()
	g.c.host.Disk.RollBack(right)
	g.start(g.c)
	if !g.progresses(9 * time.Second) {
		g.vouch(g.c)
		t.Errorf("the group waits; the operator's word ends that: %t", g.progresses(9*time.Second))
	}
}
