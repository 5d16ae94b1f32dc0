package replica

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"kestrel.example/kestrel/internal/replica/storage"
)

// Three running replicas each find a file damaged that no peer has, but their memories are right and they commit.
// The other two return, and are lost again just as the first of the three begins to copy one of them.
func TestARunningStateIsKeptUntilThePeersCheckpointHasCome(t *testing.T) {
	g := foundGroup(t, 1, Limits{ScrubRest: time.Second})
	g.start(g.nodes...)
	g.Run(3 * time.Second)
	for _, n := range g.nodes {
		n.host.Do(n.SaveSoon)
		g.Run(100 * time.Millisecond)
	}
	g.idle = true
	g.Run(3 * time.Second)
	g.crash(g.a, g.e)
	for _, n := range []*node{g.b, g.c, g.d} {
		n.host.Disk.Corrupt(n.head().Name(), 1)
	}
	g.Run(20 * time.Second)
	g.start(g.a, g.e)
	g.RunUntil(30*time.Second, func() bool { return g.b.toy == nil || g.c.toy == nil || g.d.toy == nil })
	g.crash(g.a, g.e)
	g.idle = false
	g.Run(5 * time.Second)
	g.awaitProgress(5 * time.Minute)
}

// All five sites are up, and a and b are right. c is outvoted, and waits for d or e to vote before it takes their state.
// d and e have lost their manifests, and wait for c to be whole before they take new identities.
func TestAnOutvotedReplicaAndTwoDamagedOnesDoNotWaitForEachOther(t *testing.T) {
	g := outvoteC(t)
	for _, n := range []*node{g.d, g.e} {
		dir := n.host.Disk.FS()
		g.require(errors.Join(dir.Remove(storage.ManifestName), dir.Sync()) == nil, "the manifest is still there")
	}
	g.start(g.d, g.e)
	g.awaitHealth(2*time.Minute, g.nodes...)
	g.await(10*time.Second, "c to be right", g.c.isRight)
}

// Three running replicas of a quiet group each find a file damaged that no peer has. The other two
// are away meanwhile, and return with whole checkpoints.
func TestThreeRunningReplicasMendFilesOfTheirOwn(t *testing.T) {
	g := foundGroup(t, 1, Limits{ScrubRest: time.Second})
	g.start(g.nodes...)
	g.Run(3 * time.Second)
	for _, n := range g.nodes {
		n.host.Do(n.SaveSoon)
		g.Run(100 * time.Millisecond)
	}
	g.idle = true
	g.Run(3 * time.Second)
	g.crash(g.a, g.e)
	for _, n := range []*node{g.b, g.c, g.d} {
		n.host.Disk.Corrupt(n.head().Name(), 1)
	}
	damaged := func() bool { return slices.ContainsFunc(g.nodes, func(n *node) bool { return n.Report().Damaged }) }
	g.Run(20 * time.Second)
	g.require(g.b.Report().Damaged && g.c.Report().Damaged && g.d.Report().Damaged, "the scrubs have not found the damage")
	g.start(g.a, g.e)
	g.await(2*time.Minute, "the damage to be mended", func() bool { return !damaged() && !slices.ContainsFunc(g.nodes, (*node).lacksABlob) })
}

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

// The same wrong state is copied while a and b are away, for far longer than the log usually lasts.
func TestTheLogOutlastsTheAbsenceOfEverySecondOpinion(t *testing.T) {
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

// No log leads on from a's and b's states any longer, and then c, d and e all lose theirs or go wrong. What is left looks
// just as it would if c's memory were right, and the group must then go on. So the one state stands.
func TestLimitAWrongStateStandsOnceNoOtherCanBeBuilt(t *testing.T) {
	g := newGroup(t)
	g.crash(g.a, g.b)
	g.Run(2 * pastTheLog)
	g.crash(g.d, g.e)
	for _, n := range []*node{g.d, g.e} {
		storage.RemoveFiles(n.host.Disk.FS(), func(name string) bool { return strings.HasSuffix(name, storage.BlobSuffix) })
	}
	g.c.toy.skew++
	g.c.host.Do(g.c.SaveSoon) // as it does when a file of its checkpoint is damaged
	g.Run(time.Second)
	g.start(g.nodes...)
	g.await(time.Minute, "five wrong witnesses", func() bool {
		return !slices.ContainsFunc(g.nodes, func(n *node) bool { return n.isRight() || !n.Sound() })
	})
}

// Only c is ever faulty: its memory goes wrong, it saves that state, and it is restarting just as a and b return.
// So the one log that leads on from their right states is away for a few seconds.
func TestRightStatesWaitForTheOnlyLogThatLeadsOnFromThem(t *testing.T) {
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
