//go:build findings

package replica

import (
	"testing"
	"time"
)

// Three whole, current directories are moved to new disks during one stop.
func TestAdvThreeMovedDirectories(t *testing.T) {
	g := newGroup(t)
	g.crash(g.nodes...)
	for _, n := range g.nodes[:3] {
		n.host.Disk.Restore(n.host.Disk.Image())
	}
	g.start(g.nodes...)
	if !g.progresses(10 * time.Minute) {
		t.Errorf("all five are up with all their data, and stopped for good: %v", g.states())
	}
}
