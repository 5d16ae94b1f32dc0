//go:build long && timed

package transport

import (
	"testing"
	"time"
)

// A thousand strangers wait ahead of the link, each for a tick of the port's clock. A process that waits for a core misses ticks.
func TestANewLinkWaitsLittleBehindStrangers(t *testing.T) {
	amongStrangers(t, func(from, to *peer, frame []byte) {
		start := time.Now()
		from.Send(shardB, frame)
		to.expect(shardA, frame)
		if took := time.Since(start); took >= handshakeTimeout/2 {
			t.Errorf("a new link waited %v behind strangers", took)
		}
	})
}
