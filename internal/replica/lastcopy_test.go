package replica

import (
	"errors"
	"testing"
	"time"
)

// Sites d and e are away, and c's memory is wrong, so c's log is the third copy of all that commits. It must not drop that.
func TestAnOutvotedReplicaKeepsTheThirdCopyOfTheLog(t *testing.T) {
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
