package replica

import (
	"testing"
	"time"
)

// After a reboot no anchor is left, so the only evidence is that the files are copies.
func TestThreeRestoredCopiesStopTheGroupThoughAllFiveAreUp(t *testing.T) {
	g := newGroup(t)
	g.crash(g.nodes...)
	for _, n := range g.nodes[:3] {
		n.host.Disk.Restore(n.host.Disk.Image())
	}
	g.start(g.nodes...)
	g.requireStall(10 * time.Second)
}
