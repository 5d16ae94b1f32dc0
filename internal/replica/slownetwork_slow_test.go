//go:build long || tooling

package replica

import (
	"fmt"
	"testing"
	"time"

	"kestrel.example/kestrel/internal/protocol"
)

// Bug 120. Every round trip is long, and no site is faulty apart from those that are lost. c must come to vote, in a group that commits.
func TestReplicasReturnThoughEveryRoundTripIsLong(t *testing.T) {
	withDurableAnchors(t)
	for name, fault := range map[string]func(g *group){
		"five return":  func(g *group) { g.restart(g.nodes...) },
		"three return": func(g *group) { g.crash(g.nodes...); g.start(g.b, g.c, g.d) },
		"a third":      func(g *group) { g.crash(g.a, g.e); g.restart(g.c) },
		"wiped":        func(g *group) { g.wipe(g.c) },
		"far behind":   func(g *group) { g.crash(g.c); g.Run(90 * time.Second); g.crash(g.a, g.e); g.start(g.c) },
	} {
		for _, roundTrip := range []time.Duration{800 * time.Millisecond, 1400 * time.Millisecond, 3800 * time.Millisecond} {
			t.Run(fmt.Sprint(name, " ", roundTrip), func(t *testing.T) {
				g := foundGroup(t, 1, Limits{LogBytes: 256 << 10})
				g.start(g.nodes...)
				g.Run(time.Second)
				g.Latency = func(_, _ protocol.Node) time.Duration { return roundTrip * 3 / 8 }
				g.Conditions.Jitter = roundTrip / 8
				g.Run(20 * time.Second)
				fault(g)
				before := len(g.history)
				t.Log("it took", g.await(25*roundTrip, "c to vote", func() bool { return g.c.votes() && len(g.c.toy.marks) > before+5 }))
			})
		}
	}
}
