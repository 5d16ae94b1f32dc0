package replica

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"kestrel.example/kestrel/internal/replica/storage"
)

// docs/architecture.md: a replica reads its own files through in the background. In a quiet group, one site after another is harmed
// while it runs. Each has five minutes to notice, and says that it is well before the next is harmed. Then all five lose power.
func TestARunningReplicaNoticesThatItsLogOrManifestIsLost(t *testing.T) {
	for name, harm := range map[string]func(*node){
		"a record rots": func(n *node) {
			segment := n.activeSegment()
			n.host.Disk.Corrupt(segment, n.host.Disk.Size(segment)*(1+int(n.host.Node.Site))/7)
		},
		"the last record rots": func(n *node) {
			n.group.Run(3 * time.Second) // in which the last check is logged
			n.host.Disk.Corrupt(n.activeSegment(), n.host.Disk.Size(n.activeSegment())-1)
		},
		"the log is removed": func(n *node) {
			for _, name := range n.files(storage.SegmentSuffix) {
				n.host.Disk.FS().Remove(name)
			}
		},
		"the manifest is removed": func(n *node) { n.host.Disk.FS().Remove(storage.ManifestName) },
	} {
		t.Run(name, func(t *testing.T) {
			g := foundGroup(t, 1, Limits{})
			g.start(g.nodes...)
			g.Run(5 * time.Second)
			g.idle = true
			for _, n := range g.nodes {
				harm(n)
				n.host.Disk.FS().Sync()
				for range 300 {
					g.Run(time.Second)
					g.start(n) // as systemd would, if it has stopped
				}
				g.require(n.votes() && !n.Report().Damaged, "%s is not well again", n)
			}
			g.restart(g.nodes...)
			g.idle = false
			g.awaitProgress(time.Minute)
		})
	}
}

// The log is so short that it ends before the peers can confirm a checkpoint.
func TestAnOutvotedReplicaWithAShortLogIsRepaired(t *testing.T) {
	g := foundGroup(t, 1, Limits{LogBytes: 4 << 10, ChunkBytes: 1 << 10})
	g.start(g.nodes...)
	g.Run(2 * time.Second)
	g.crash(g.d, g.e)
	g.c.host.Do(func() { g.c.Condemn(errors.New("a sum is wrong")) })
	g.Run(8 * time.Second)
	g.start(g.d, g.e)
	g.await(2*time.Minute, "c to be repaired", g.c.Sound)
}

// A replica whose syncs take about half a second keeps up with the log. It must go on saving checkpoints, or the log fills its disk.
func TestAReplicaWithSlowSyncsStillSavesCheckpoints(t *testing.T) {
	for seed := range uint64(3) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			g := foundGroup(t, seed, Limits{CheckpointBytes: 64 << 10})
			g.start(g.nodes...)
			g.Run(2 * time.Second)
			g.e.host.Disk.SyncTime = time.Second
			saved := map[*node]map[storage.Blob]bool{g.b: {}, g.e: {}}
			for range 180 {
				g.Run(time.Second)
				for n, heads := range saved {
					heads[n.head()] = true
				}
			}
			t.Log("e saved", len(saved[g.e])-1, "checkpoints, and b", len(saved[g.b])-1)
			if len(saved[g.e]) < len(saved[g.b])/2 {
				t.Error("that is too few")
			}
		})
	}
}

// Two sites are away for longer than the log reaches. Meanwhile c's memory goes wrong, a and b outvote it, and
// it writes that down. Then a loses its disk, or vanishes while b restarts, and the two return.
// The only right state is b's, and the only other opinion is of a replica that knows itself to be wrong.
func TestAReplicaThatKnowsItIsWrongDisputesNoOtherState(t *testing.T) {
	for name, lose := range map[string]func(g *group){
		"a-is-wiped":                func(g *group) { g.wipe(g.a) },
		"a-vanishes-and-b-restarts": func(g *group) { g.crash(g.a); g.Run(time.Second); g.restart(g.b) },
	} {
		for _, verdict := range []string{"outvoted", "condemned"} {
			t.Run(name+"/"+verdict, func(t *testing.T) {
				g := newGroup(t)
				g.crash(g.d, g.e)
				g.Run(pastTheLog)
				g.c.toy.skew++
				g.await(3*checkInterval, "c to be outvoted", func() bool { return g.c.Report().Outvoted })
				if verdict == "condemned" {
					g.c.host.Do(func() { g.c.Condemn(errors.New("a sum is wrong")) })
				}
				g.Run(3 * checkInterval)
				lose(g)
				g.Run(3 * time.Second)
				g.start(g.d, g.e)
				g.awaitProgress(30 * time.Second)
				g.awaitHealth(30*time.Second, g.b, g.d, g.e)
				g.require(g.b.isRight() && g.d.isRight() && g.e.isRight(), "the wrong state was copied")
			})
		}
	}
}

// The empty segment holds nothing, so its loss must cost nothing, even at three running replicas.
func TestTheEmptySegmentMayBeRemovedFromThreeRunningReplicas(t *testing.T) {
	g := newGroup(t)
	for _, n := range g.nodes[:3] {
		segments := n.files(storage.SegmentSuffix)
		n.host.Disk.FS().Remove(segments[len(segments)-1])
	}
	g.Run(10 * time.Second) // in which each comes to need it
	g.start(g.nodes...)
	g.awaitProgress(10 * time.Second)
	g.awaitHealth(10*time.Second, g.nodes...)
}
