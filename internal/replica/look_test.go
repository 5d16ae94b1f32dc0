package replica

import (
	"testing"
	"time"

	"kestrel.example/kestrel/internal/replica/storage"
)

func TestALookFindsARemovedLogAtOnce(t *testing.T) {
	for _, asked := range []bool{false, true} {
		g := foundGroup(t, 1, Limits{})
		g.idle = true
		g.start(g.nodes...)
		g.Run(10 * time.Second)
		g.c.host.Do(g.c.LookForLosses) // so the next is not due for some seconds
		g.Run(time.Second)
		for _, name := range g.c.files(storage.SegmentSuffix) {
			g.c.host.Disk.FS().Remove(name)
		}
		if asked {
			g.c.host.Do(g.c.LookForLosses)
		}
		if g.Run(100 * time.Millisecond); g.c.host.Up() == asked {
			t.Errorf("asked is %t, and so is whether it runs on", asked)
		}
	}
}
