//go:build findings

package replica

import (
	"testing"
	"time"
)

// Bug 1463. The status counts on a replica that says it is ready, and rot shows only at the next scrub.
func TestAReplicaWhoseFileHasRottedIsNotCalledSound(t *testing.T) {
	limits := smallLimits
	limits.ScrubRest = time.Minute
	g := foundGroup(t, 1, limits)
	g.start(g.nodes...)
	g.Run(4 * time.Second)
	g.idle = true
	g.Run(5 * time.Second)
	blob := g.c.blobs()[0]
	g.c.host.Disk.Corrupt(blob.Name(), int(blob.Size)-1)
	g.await(10*time.Second, "the rot to be noticed", func() bool { return g.c.Report().Damaged || g.c.sound(blob) })
}
