//go:build long || tooling

package replica

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"
)

// Sites d and e are away, and c's memory is wrong, so c's log is the third copy of all that commits. It must not drop that.
func TestAnOutvotedReplicaKeepsTheThirdCopyOfTheLog(t *testing.T) {
	withDurableAnchors(t)
	g := foundGroup(t, 1, Limits{LogBytes: 4 << 10, ChunkBytes: 1 << 10})
	g.start(g.nodes...)
	g.Run(2 * time.Second)
	g.crash(g.d, g.e)
	g.c.host.Do(func() { g.c.Condemn(errors.New("a sum is wrong")) })
	g.Run(time.Minute)
	g.crash(g.a, g.b)
	g.a.host.Disk.Wipe()
	g.b.host.Disk.Wipe()
	g.start(g.a, g.b, g.d, g.e)
	g.awaitProgress(2 * time.Minute)
}

// Sites d and e are away, and c's memory goes wrong again as soon as its state has been built. Its log is still the third copy of all that commits.
func TestAReplicaWhoseMemoryStaysWrongKeepsTheThirdCopyOfTheLog(t *testing.T) {
	withDurableAnchors(t)
	g := foundGroup(t, 1, Limits{LogBytes: 4 << 10, ChunkBytes: 1 << 10})
	g.start(g.nodes...)
	g.Run(2 * time.Second)
	g.crash(g.d, g.e)
	for g.Now() < time.Minute {
		g.c.host.Do(func() { g.c.Condemn(errors.New("a sum is wrong")) })
		g.RunUntil(time.Second, func() bool { return g.c.toy != nil && !g.c.Report().Outvoted })
	}
	g.crash(g.a, g.b)
	g.a.host.Disk.Wipe()
	g.b.host.Disk.Wipe()
	g.start(g.a, g.b, g.d, g.e)
	g.awaitProgress(2 * time.Minute)
}

// As above, with the two disks lost at any moment, and with damage to c's log or checkpoint. Payments go on until then, and c's log stays short.
func TestAnOutvotedReplicaRenewsItsCopyFromAPeer(t *testing.T) {
	withDurableAnchors(t)
	for seed := range *seedCount {
		t.Run(fmt.Sprint(*firstSeed+seed), func(t *testing.T) {
			t.Parallel()
			g := foundGroup(t, *firstSeed+seed, Limits{LogBytes: 16 << 10, ChunkBytes: 1 << 10, ScrubRest: time.Second})
			g.start(g.nodes...)
			g.Run(3 * time.Second)
			g.crash(g.d, g.e)
			g.Run(g.Between(0, 10*time.Second))
			condemns, spoiled := g.Chance(0.5), (*toy)(nil)
			spoil := func(length time.Duration) {
				for end := g.Now() + length; g.Now() < end; g.Run(10 * time.Millisecond) {
					if g.c.toy != nil && g.c.toy != spoiled {
						spoiled = g.c.toy
						if spoiled.skew++; condemns {
							g.c.host.Do(func() { g.c.Condemn(errors.New("a sum is wrong")) })
						}
					}
				}
			}
			spoil(g.Between(3*time.Second, 30*time.Second))
			files := g.c.files([]string{"no damage", ".wal", "rolling"}[g.Rand.IntN(3)])
			if files = slices.DeleteFunc(files, func(name string) bool { return g.c.host.Disk.Size(name) <= 20 }); len(files) > 0 {
				g.c.host.Disk.Corrupt(files[max(len(files)-3, 0)], 20)
			}
			before := len(g.history)
			spoil(g.Between(10*time.Second, 40*time.Second))
			g.require(len(g.history) > before+300 && g.c.raft.Log().Bytes() < 8*16<<10, "%d entries were applied, and c's log has %d bytes", len(g.history)-before, g.c.raft.Log().Bytes())
			g.crash(g.a, g.b)
			g.a.host.Disk.Wipe()
			g.b.host.Disk.Wipe()
			g.start(g.a, g.b, g.d, g.e)
			g.await(time.Minute, "five right witnesses", func() bool {
				return !slices.ContainsFunc(g.nodes, func(n *node) bool { return !n.isRight() || !n.Sound() })
			})
			g.awaitProgress(10 * time.Second)
		})
	}
}

// No peer's checkpoint reaches c, so its own, and all the log after that, must stay.
func TestAnOutvotedReplicaThatCanFetchNothingKeepsItsWholeLog(t *testing.T) {
	withDurableAnchors(t)
	loseTwoDisksBesideAnOutvotedReplica(t, 4<<10) // which soon reaches its bound
	loseTwoDisksBesideAnOutvotedReplica(t, 64<<10)
}

func loseTwoDisksBesideAnOutvotedReplica(t *testing.T, logBytes int) {
	g := foundGroup(t, 1, Limits{LogBytes: logBytes, ChunkBytes: 1 << 10})
	g.start(g.nodes...)
	g.Run(2 * time.Second)
	g.crash(g.d, g.e)
	g.drop(func(_, to *node, m message) bool { return to == g.c && is[fileFrame](m) })
	g.c.toy.skew++
	lastRight := g.c.self.Applied
	g.Run(time.Minute)
	g.require(g.c.self.Saved <= lastRight, "c's checkpoint is of its wrong state")
	g.crash(g.a, g.b)
	g.a.host.Disk.Wipe()
	g.b.host.Disk.Wipe()
	g.Filter = nil
	g.start(g.a, g.b, g.d, g.e)
	g.await(time.Minute, "five right witnesses", func() bool {
		return !slices.ContainsFunc(g.nodes, func(n *node) bool { return !n.isRight() || !n.Sound() })
	})
}
