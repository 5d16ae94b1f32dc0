package replica

import (
	"testing"
	"time"

	"kestrel.example/kestrel/internal/replica/storage"
)

// Three whole, current directories are moved to new disks during one stop.
func TestThreeMovedDirectoriesVoteOnlyOnceTheyAreVouchedFor(t *testing.T) {
	g := newGroup(t)
	g.crash(g.nodes...)
	for _, n := range g.nodes[:3] {
		n.host.Disk.Restore(n.host.Disk.Image())
	}
	g.start(g.nodes...)
	if g.progresses(time.Minute) {
		t.Fatal("three copies voted, though they might have been old")
	}
	g.crash(g.nodes[:3]...)
	for _, n := range g.nodes[:3] {
		if err := storage.Vouch(n.host.Disk.FS()); err != nil {
			t.Fatal(err)
		}
	}
	g.start(g.nodes[:3]...)
	if !g.progresses(10 * time.Minute) {
		t.Errorf("all five are up with all their data, and stopped for good: %v", g.states())
	}
}
