//go:build findings

package story

import (
	"testing"

	"kestrel.example/kestrel/internal/base/timing"
	"kestrel.example/kestrel/internal/protocol"
)

// The leader gets every trial, since those have at most 9 KiB.
func TestALargePaymentSettlesThoughItsLeaderLosesOnlyFramesLargerThanATrial(t *testing.T) {
	r := newGatheredCluster(t)
	r.Filter = func(_, to protocol.Node, frame []byte) bool { return to.Site != leadingSite || len(frame) < 10<<10 }
	r.keepAsking()
	r.requirePayment(500, 3*timing.Recover)
}
