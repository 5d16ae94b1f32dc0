//go:build long && findings

package story

import (
	"testing"

	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/timing"
)

// Bug 94. The coordinator and the shards leave the two faulty sites one after the other, at two or three seconds a step.
// Which seeds pass ten changes with the code, so this looks for the first.
func TestALargePaymentSettlesInTimeBesideTwoSitesThatLoseDifferentSizes(t *testing.T) {
	defer func() { clusterSeed = 1 }()
	for clusterSeed = 1; clusterSeed <= 100; clusterSeed++ {
		if answer, took := payBesideTwoSizes(t); answer != protocol.Confirmed || took > timing.Recover {
			t.Fatalf("seed %d: after %v the payment has the answer %d", clusterSeed, took, answer)
		}
	}
}
