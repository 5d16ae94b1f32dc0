//go:build long || tooling

package replica

import (
	"testing"
	"time"

	"kestrel.example/kestrel/internal/lab/world"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/replica/storage"
)

// Three sites suffer the same harm to one file, while the other two hold every byte.
func TestAnyOneFileHarmedAtThreeSites(t *testing.T) {
	segment := func(fromEnd int) func(*node) string {
		return func(n *node) string {
			all := n.files(storage.SegmentSuffix)
			return all[len(all)-fromEnd]
		}
	}
	files := map[string]func(*node) string{
		"head":           func(n *node) string { return n.head().Name() },
		"sealed":         func(n *node) string { return n.files("sealed")[0] },
		"mark":           func(n *node) string { return n.files(storage.MarkPrefix)[0] },
		"oldest-segment": func(n *node) string { return n.files(storage.SegmentSuffix)[0] },
		"recent-segment": segment(4),
		"empty-segment":  segment(1),
	}
	harms := map[string]func(*node, string){
		"removed":    func(n *node, name string) { n.host.Disk.FS().Remove(name) },
		"emptied":    func(n *node, name string) { n.host.Disk.FS().Create(name) },
		"flipped":    func(n *node, name string) { n.host.Disk.Corrupt(name, n.host.Disk.Size(name)/2) },
		"bad-sector": func(n *node, name string) { n.host.Disk.BreakSector(name, n.host.Disk.Size(name)-1) },
	}
	for what, file := range files {
		for how, harm := range harms {
			if what == "empty-segment" && how != "removed" { // it has no bytes
				continue
			}
			t.Run(what+"/"+how, func(t *testing.T) {
				g := rolledGroup(t)
				for _, n := range g.nodes[:3] {
					harm(n, file(n))
				}
				g.start(g.nodes...)
				g.require(g.progresses(10*time.Minute), "stopped for good: %v", g.states())
				g.requireIdentitiesKept(10 * time.Second)
			})
		}
	}
}

// The source of a checkpoint that the group is waiting for has a thin link. Another is idle and well.
func TestACheckpointThatTheGroupNeedsIsNotFetchedOverAThinLink(t *testing.T) {
	withDurableAnchors(t)
	took, fetched := map[bool]time.Duration{}, map[bool]time.Duration{}
	for _, thin := range []bool{false, true} {
		g := foundGroup(t, 1, Limits{LogBytes: 64 << 10, ChunkBytes: 64 << 10})
		g.archiveBytes = 1 << 20
		g.start(g.nodes...)
		g.Run(2 * time.Second)
		g.crash(g.c)
		g.Run(2 * pastTheLog)
		g.crash(g.e)
		if thin {
			g.Limit(world.From(g.d.host.Node), 100_000)
		}
		g.loseLane(world.To(g.d.host.Node), protocol.Ordered)
		g.start(g.c)
		began := g.Now()
		g.progresses(10 * time.Minute)
		took[thin] = g.Now() - began
		g.await(10*time.Minute, "c's vote", g.c.votes) // the group may have gone on without it
		fetched[thin] = g.Now() - began
		t.Log("thin:", thin, "source:", g.c.source, "stopped for", took[thin], "fetched in", fetched[thin])
	}
	if fetched[true] > fetched[false]+10*time.Second {
		t.Errorf("the checkpoint took %v, and %v when the faulty site had its full bandwidth", fetched[true], fetched[false])
	}
	if took[true] > took[false]+10*time.Second {
		t.Errorf("the group stopped for %v, and for %v when the faulty site had its full bandwidth", took[true], took[false])
	}
}
