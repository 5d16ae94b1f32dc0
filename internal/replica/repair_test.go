package replica

import (
	"errors"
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
