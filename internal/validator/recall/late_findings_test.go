//go:build findings

package recall

import (
	"testing"

	"kestrel.example/kestrel/internal/base/timing"
	"kestrel.example/kestrel/internal/protocol"
)

// Bug 1601.
func TestACheckThatWaitsForAShardOrAnArchiveHoldsUpNoOtherPayment(t *testing.T) {
	r := newSlowRig()
	answerAll(&r.others, protocol.Undecided)
	if r.wait(timing.Failover / 2); r.heard != protocol.Confirmed {
		t.Errorf("got %v", r.heard)
	}
}
