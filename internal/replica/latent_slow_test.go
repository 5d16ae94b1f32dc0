//go:build long || tooling

package replica

import (
	"fmt"
	"testing"
	"time"

	"kestrel.example/kestrel/internal/replica/storage"
)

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
