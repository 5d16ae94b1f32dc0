//go:build findings

package replica

import (
	"strings"
	"testing"
	"time"

	"kestrel.example/kestrel/internal/replica/storage"
)

func TestAGroupGoesOnThoughThreeSitesHaveLostBothMarks(t *testing.T) {
	g := newGroup(t)
	g.crash(g.c, g.d, g.e)
	for _, n := range g.nodes[2:] {
		storage.RemoveFiles(n.host.Disk.FS(), func(name string) bool { return strings.HasPrefix(name, storage.MarkPrefix) })
	}
	g.start(g.c, g.d, g.e)
	g.require(g.progresses(30*time.Second), "the group commits nothing")
}
