//go:build long || tooling

package transport

import (
	"context"
	"sync"
	"testing"
	"time"

	"kestrel.example/kestrel/internal/protocol"
)

// An admin port admits 256 callers.
func TestManyCallersShareTheirPings(t *testing.T) {
	b := newTestbed(t)
	coordinator := b.start(coordinatorA)
	b.start(shardA)
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
	defer cancel()
	var callers sync.WaitGroup
	for range 256 {
		callers.Go(func() {
			for ctx.Err() == nil {
				coordinator.Unreached(ctx, []protocol.Node{shardA})
			}
		})
	}
	callers.Wait()
	if pings := coordinator.sender(route{shardA, protocol.Loose}).pongs.Load(); pings > 50 {
		t.Errorf("one peer was pinged %d times in two seconds", pings)
	}
}

func TestLargePingsDoNotPileUpForAPeerThatIsHeldUp(t *testing.T) {
	wantNoPileOfPings(t, newTestbed(t))
}
