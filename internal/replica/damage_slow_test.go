//go:build long || tooling

package replica

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/replica/storage"
)

// For a minute after a blackout, nothing of one kind can be read at three sites, or at all five.
func TestReadErrorsThatLastAMinuteCostNothing(t *testing.T) {
	for _, suffix := range []string{storage.ManifestName, storage.SegmentSuffix, storage.BlobSuffix} {
		for _, sites := range []protocol.Site{3, 5} {
			t.Run(fmt.Sprint(suffix, sites), func(t *testing.T) {
				g := stoppedGroup(t)
				until := g.Now() + time.Minute
				wrapFS = func(n *node, dir storage.FS) storage.FS {
					return flaky{dir, func(name string) bool {
						return n.host.Node.Site < sites && g.Now() < until && strings.HasSuffix(name, suffix)
					}}
				}
				defer func() { wrapFS = nil }()
				g.start(g.nodes...)
				g.Run(time.Minute)
				g.awaitProgress(10 * time.Second)
				g.requireIdentitiesKept(5 * time.Second)
			})
		}
	}
}
