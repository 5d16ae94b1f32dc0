package replica

import (
	"slices"
	"strings"
	"testing"
	"time"

	"kestrel.example/kestrel/internal/replica/storage"
)

// This is [TestLimitAWrongStateStandsOnceNoOtherCanBeBuilt] with right memory. Only two disks are damaged, so the group must not wait.
func TestTheOnlyStateThatIsLeftServesIfItIsRight(t *testing.T) {
	g := newGroup(t)
	g.crash(g.a, g.b)
	g.Run(2 * pastTheLog)
	g.crash(g.d, g.e)
	for _, n := range []*node{g.d, g.e} {
		storage.RemoveFiles(n.host.Disk.FS(), func(name string) bool { return strings.HasSuffix(name, storage.BlobSuffix) })
	}
	g.c.host.Do(g.c.SaveSoon)
	g.Run(time.Second)
	g.start(g.nodes...)
	g.await(time.Minute, "five right witnesses", func() bool {
		return !slices.ContainsFunc(g.nodes, func(n *node) bool { return !n.isRight() || !n.Sound() })
	})
}
