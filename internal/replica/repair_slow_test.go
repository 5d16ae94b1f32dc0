//go:build long || tooling

package replica

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"kestrel.example/kestrel/internal/replica/storage"
)

// c's memory goes wrong in a quiet group, and a damaged file makes it save that state without waiting to have it confirmed.
// d and e copy it. a and b are right, but each lacks a file that no peer has, and so wants another's checkpoint.
// No check is compared meanwhile, because the test puts off each one.
func TestRightStatesMakeWayOnlyForAConfirmedCheckpoint(t *testing.T) {
	for seed := range uint64(8) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			g := newSeededGroup(t, seed)
			g.crash(g.d, g.e)
			g.ownBytes = 100
			g.Run(pastTheLog)
			g.idle = true
			g.Run(3 * checkInterval)
			noChecks := true
			var postpone func()
			postpone = func() {
				for _, n := range g.nodes {
					if n.Replica != nil && noChecks {
						n.checkAt = g.Now() + checkInterval
					}
				}
				g.After(time.Millisecond, postpone)
			}
			postpone()
			g.c.toy.skew++
			g.c.host.Do(g.c.SaveSoon)
			g.drop(func(from, _ *node, m message) bool { return isOffer(m) && (from == g.a || from == g.b) })
			g.start(g.d, g.e)
			g.awaitHealth(20*time.Second, g.d, g.e)
			g.require(!g.d.isRight() && !g.e.isRight(), "d and e should have copied c")

			for _, n := range []*node{g.a, g.b} {
				lost := n.toy.own[0]
				n.host.Disk.FS().Remove(lost.Name())
				n.host.Do(func() { n.Refetch(lost) })
			}
			g.Run(30 * time.Second)
			g.require(g.a.isRight() || g.b.isRight(), "the wrong state is at all five sites")

			g.Filter, g.idle, noChecks = nil, false, false
			g.await(10*time.Second, "the wrong state to be outvoted", func() bool {
				return g.a.Sound() && g.b.Sound() && g.c.Report().Outvoted && g.d.Report().Outvoted && g.e.Report().Outvoted
			})
		})
	}
}

// Only a, b and c are up, so c cannot be spared. It has lost a file that no peer has, and saves
// several checkpoints of its own in the time that a peer's takes to come.
func TestAReplicaThatGoesOnSavingKeepsWhatItFetches(t *testing.T) {
	for seed := range uint64(8) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			g := foundGroup(t, seed, Limits{CheckpointBytes: 4 << 10, ChunkBytes: 1 << 10})
			g.start(g.nodes...)
			g.Run(2 * time.Second)
			g.crash(g.d, g.e)
			g.ownBytes = 1 << 20
			g.Run(5 * time.Second)
			state, lost := g.c.toy, g.c.toy.own[0]
			g.c.host.Disk.FS().Remove(lost.Name())
			g.c.host.Do(func() { g.c.Refetch(lost) })
			heads := map[storage.Blob]bool{}
			g.await(time.Minute, "c to fetch a checkpoint", func() bool {
				if g.c.hasSaid("fetching") {
					heads[g.c.head()] = true
				}
				g.require(!state.closed || g.c.hasSaid("fetched"), "c gave up its state too soon")
				return state.closed
			})
			g.require(len(heads) > 2, "c should have saved checkpoints meanwhile")
			g.await(time.Second, "c to be whole, and a witness", func() bool { return g.c.Sound() && !g.c.Report().Damaged })
			g.awaitProgress(time.Second)
		})
	}
}

// Only c is ever faulty: its memory goes wrong, it saves that state, and it is restarting just as a and b return.
// So the one log that leads on from their right states is away for a few seconds.
func TestRightStatesWaitForTheOnlyLogThatLeadsOnFromThem(t *testing.T) {
	withDurableAnchors(t)
	for seed := range uint64(4) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			g := newSeededGroup(t, seed)
			g.crash(g.d, g.e)
			g.Run(pastTheLog)
			g.crash(g.a, g.b)
			g.c.toy.skew++
			g.Run(time.Second)
			g.c.host.Do(g.c.SaveSoon)
			g.start(g.d, g.e)
			g.awaitHealth(20*time.Second, g.d, g.e)
			g.require(!g.d.isRight() && !g.e.isRight(), "d and e should have copied c")
			g.Run(2 * pastTheLog)

			g.crash(g.c, g.d, g.e)
			for _, n := range []*node{g.d, g.e} { // their logs begin well after a's and b's end, as if they had copied c later
				segments := n.files(storage.SegmentSuffix)
				for _, name := range segments[:len(segments)/2] {
					n.host.Disk.FS().Remove(name)
				}
			}
			g.start(g.a, g.b, g.d, g.e)
			g.Run(10 * time.Second)
			g.start(g.c)
			g.await(time.Minute, "five right witnesses", func() bool {
				return !slices.ContainsFunc(g.nodes, func(n *node) bool { return !n.isRight() || !n.Sound() })
			})
		})
	}
}

// c lacks a file that no peer has, and goes on saving. Its log holds about a second, which is less than a peer takes to confirm a checkpoint.
func TestARunningReplicaWithAShortLogMendsAFileOfItsOwn(t *testing.T) {
	for seed := range uint64(8) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			g := foundGroup(t, seed, Limits{LogBytes: 4 << 10, ChunkBytes: 1 << 10})
			g.ownBytes = 20 << 10
			g.start(g.nodes...)
			g.Run(10 * time.Second)
			lost := g.c.toy.own[0]
			g.c.host.Disk.FS().Remove(lost.Name())
			g.c.host.Do(func() { g.c.Refetch(lost) })
			g.Run(time.Second)
			g.await(time.Minute, "c to be whole", func() bool { return g.c.Sound() && !g.c.Report().Damaged })
		})
	}
}

// The same wrong state is copied while a and b are away, for far longer than the log usually lasts.
func TestTheLogOutlastsTheAbsenceOfEverySecondOpinion(t *testing.T) {
	withDurableAnchors(t)
	for seed := range uint64(4) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			g := newSeededGroup(t, seed)
			g.crash(g.d, g.e)
			g.Run(pastTheLog)
			g.crash(g.a, g.b)
			g.c.toy.skew++
			g.c.host.Do(g.c.SaveSoon)
			g.start(g.d, g.e)
			g.awaitHealth(20*time.Second, g.d, g.e)
			g.require(!g.d.isRight() && !g.e.isRight(), "d and e should have copied c")
			g.Run(2 * pastTheLog)
			if seed%2 == 1 {
				g.restart(g.c, g.d, g.e)
			}
			g.Run(2 * pastTheLog)

			g.start(g.a, g.b)
			g.await(time.Minute, "five right witnesses", func() bool {
				return !slices.ContainsFunc(g.nodes, func(n *node) bool { return !n.isRight() || !n.Sound() })
			})
		})
	}
}

// Bug 6700. Only c's checkpoint can mend the others, and they offer it none, so it must catch up by their logs.
func TestFourReplicasThatLackFilesKeepTheLogThatTheFifthNeeds(t *testing.T) {
	for seed := range uint64(4) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			g := foundGroup(t, seed, Limits{LogBytes: 4 << 10, ChunkBytes: 1 << 10})
			g.ownBytes = 2 << 10
			g.start(g.nodes...)
			g.Run(10 * time.Second)
			g.crash(g.c)
			for _, n := range []*node{g.a, g.b, g.d, g.e} {
				lost := n.toy.own[0]
				n.host.Disk.FS().Remove(lost.Name())
				n.host.Do(func() { n.Refetch(lost) })
			}
			g.Run(3 * time.Second)
			g.start(g.c)
			g.await(2*time.Minute, "all to be whole", func() bool {
				return !slices.ContainsFunc(g.nodes, func(n *node) bool { return !n.Sound() || n.Report().Damaged })
			})
		})
	}
}
