//go:build findings

package transport

import (
	"testing"

	"kestrel.example/kestrel/internal/protocol/release"
)

// Bug 2400. The programs of earlier releases answer no knock.
func TestPingsDoNotPileUpBelowLevel2(t *testing.T) {
	b := newTestbed(t)
	m := b.cluster.Map().Next()
	m.Topology.Level = release.Stamps
	b.cluster.Adopt(m)
	wantNoPileOfPings(t, b)
}
