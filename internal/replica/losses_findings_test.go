//go:build findings

package replica

import (
	"slices"
	"strings"
	"testing"
	"time"

	"kestrel.example/kestrel/internal/replica/storage"
)

// This is the case of [TestLimitAWrongStateStandsOnceNoOtherCanBeBuilt], judged by the promise.
func TestAWrongStateNeverBecomesTheOnlyOne(t *testing.T) {
	g := newGroup(t)
	g.crash(g.a, g.b)
	g.Run(2 * pastTheLog)
	for _, n := range []*node{g.d, g.e} {
		g.crash(n)
		storage.RemoveFiles(n.host.Disk.FS(), func(name string) bool { return strings.HasSuffix(name, storage.BlobSuffix) })
	}
	g.c.toy.skew++
	g.c.host.Do(g.c.SaveSoon)
	g.Run(time.Second)
	g.start(g.nodes...)
	g.Run(time.Minute)
	if slices.ContainsFunc(g.nodes, func(n *node) bool { return n.Sound() && !n.isRight() }) {
		t.Error("a replica with a wrong state counts as sound")
	}
}
