//go:build long && findings

package story

import (
	"testing"
	"time"
)

// Bug 1341. A frame costs 400 times what it should, so heartbeats alone take two thirds of a leader's time.
func TestProcessorsThatHeartbeatsNearlyFillGoOnSettling(t *testing.T) {
	r := newDistantCluster(t)
	for _, host := range r.Hosts() {
		host.Processor.PerFrame = 4 * time.Millisecond
	}
	r.requirePaymentsInTurn(10, 30*time.Second)
}

// Bug 1342.
func TestDoubtEndsInTimeThoughEverySyncTakesManySeconds(t *testing.T) {
	loseTwoSitesOnSlowDisks(t, 8*time.Second)
}
