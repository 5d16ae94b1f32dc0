package story

import (
	"testing"
	"time"

	"kestrel.example/kestrel/internal/protocol"
)

func TestAnAuditEndsThoughRoundTripsTakeSeconds(t *testing.T) {
	r := newCluster(t)
	r.Latency = func(from, to protocol.Node) time.Duration {
		if from.Site == to.Site {
			return time.Millisecond
		}
		return 1900 * time.Millisecond
	}
	r.World.Run(20 * time.Second)
	if !r.balanced() {
		t.Fatal("the audit did not balance")
	}
}
