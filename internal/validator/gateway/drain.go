package gateway

import (
	"sync/atomic"
	"time"

	"kestrel.example/kestrel/internal/base/timing"
)

// drainLimit is how long a stopping validator waits for its answers. Clients have sent any older payment elsewhere.
const drainLimit = timing.Failover

// A drain lets a gateway stop without dropping the payments that it has taken.
type drain struct {
	begun atomic.Bool
	taken atomic.Uint64 // payments, each of which gets one answer
}

// Drain tells callers to take all new requests elsewhere, and returns once the payments in hand have been answered, or after a second.
func (g *Gateway) Drain() {
	g.drain.begun.Store(true)
	if !g.owesAnswers() {
		return
	}
	for deadline := time.Now().Add(drainLimit); g.owesAnswers() && time.Now().Before(deadline); {
		time.Sleep(timing.Tick / 5)
	}
	time.Sleep(timing.RoundTrip) // a connection that is closed may lose what it has yet to deliver
}

func (g *Gateway) owesAnswers() bool {
	var answered uint64
	for i := range g.counters.answers {
		answered += g.counters.answers[i].Load()
	}
	return answered < g.drain.taken.Load()
}
