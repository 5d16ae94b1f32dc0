//go:build long || tooling

package replica

import (
	"testing"
	"time"

	"kestrel.example/kestrel/internal/lab/world"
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

// The directories of three sites, or of all five, are moved to new disks during one stop. Nothing but
// an operator's word tells that from the restore of an old backup.
func TestMovedDirectoriesVoteOnlyOnceAnOperatorVouchesForThem(t *testing.T) {
	for _, count := range []int{3, 5} {
		g := newGroup(t)
		for range 2 { // the word does not pass on to a later copy
			g.crash(g.nodes...)
			for _, n := range g.nodes[:count] {
				n.host.Disk.Restore(n.host.Disk.Image())
			}
			g.start(g.nodes...)
			g.requireStall(10 * time.Second)

			for _, n := range g.nodes[:count] {
				n.host.Kill()
				g.require(storage.Vouch(n.host.Disk.FS()) == nil, "vouching for %s failed", n)
			}
			g.start(g.nodes...)
			g.awaitHealth(10*time.Second, g.nodes...)
			g.awaitProgress(time.Second)
		}
	}
}

// Three copies run in vain beside the other two replicas, which raise the term. The originals are then put back.
func TestUntouchedOriginalsVoteAgainAfterTheirCopiesHaveRun(t *testing.T) {
	for seed := range uint64(8) {
		g := newSeededGroup(t, seed)
		g.crash(g.nodes...)
		originals := map[*node]world.Image{}
		for _, n := range g.nodes[seed%3:][:3] {
			originals[n] = n.host.Disk.Image()
			n.host.Disk.Restore(originals[n])
		}
		g.start(g.nodes...)
		g.Run(time.Second) // in which the last committed entries may be applied
		g.requireStall(40 * time.Second)

		for _, n := range g.nodes[seed%3:][:3] {
			n.host.Disk.RollBack(originals[n])
		}
		g.start(g.nodes...)
		g.awaitHealth(10*time.Second, g.nodes...)
		g.awaitProgress(time.Second)
	}
}
