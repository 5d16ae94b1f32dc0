//go:build long || tooling

package replica

import (
	"fmt"
	"testing"
	"time"

	"kestrel.example/kestrel/internal/replica/peers"
)

// The link is never down for over 25 ms, but it goes up and down in step with the heartbeats.
func TestAllFiveRecoverThoughOneLinkFlapsInStepWithTheHeartbeats(t *testing.T) {
	for phase := time.Duration(0); phase < peers.HeartbeatInterval; phase += 5 * time.Millisecond {
		recoverAllFive(t, fmt.Sprint(phase, "/"), func(g *group, n *node) {
			g.flap(n, peers.HeartbeatInterval/2)
			g.Run(phase)
		})
	}
}
