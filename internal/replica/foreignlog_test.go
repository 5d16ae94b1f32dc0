package replica

import (
	"strings"
	"testing"
	"time"

	"kestrel.example/kestrel/internal/replica/storage"
)

// While c is down, the files of another log are copied over its own. They are longer, and c's manifest and marks stay.
func TestAnotherLogsFilesAreDamage(t *testing.T) {
	withDurableAnchors(t)
	g := foundGroup(t, 1, Limits{})
	g.start(g.nodes...)
	g.Run(2 * time.Second)
	g.crash(g.c)
	g.Run(time.Second)
	g.crash(g.nodes...)
	for name, content := range g.b.backUp().files {
		if strings.HasSuffix(name, storage.SegmentSuffix) {
			storage.WriteFile(g.c.host.Disk.FS(), name, content)
		}
	}
	g.start(g.c, g.d, g.e)
	g.requireStall(3 * restartTime)
	g.require(g.c.Report().Damaged, "c has taken b's log, and b's votes, for its own")
	g.start(g.a, g.b)
	g.awaitHealth(20*time.Second, g.nodes...)
}
