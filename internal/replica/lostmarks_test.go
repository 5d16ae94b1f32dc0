package replica

import (
	"strings"
	"testing"
	"time"

	"kestrel.example/kestrel/internal/replica/storage"
)

func TestBothMarksMayBeLostInTwoRebootsOrInAnyNumberOfKills(t *testing.T) {
	g := newGroup(t)
	startWithoutMarks := func(nodes ...*node) {
		for _, n := range nodes {
			storage.RemoveFiles(n.host.Disk.FS(), func(name string) bool { return strings.HasPrefix(name, storage.MarkPrefix) })
		}
		g.start(nodes...)
		g.require(g.progresses(9*time.Second), "the group commits nothing")
		g.awaitHealth(10*time.Second, g.nodes...)
	}
	for _, n := range g.nodes {
		n.host.Kill()
	}
	startWithoutMarks(g.nodes...)
	g.crash(g.d, g.e)
	startWithoutMarks(g.d, g.e)
}
