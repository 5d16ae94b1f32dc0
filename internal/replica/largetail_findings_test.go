//go:build findings

package replica

import (
	"testing"
	"time"

	"kestrel.example/kestrel/internal/lab/world"
	"kestrel.example/kestrel/internal/protocol"
)

// Bug 117. A leader that was cut off holds 8 MB that nobody else has, and then all five restart. Every site is sound.
// A link carries those bytes to two followers in 14 s, which is added to the 30.
func TestAGroupCommitsInTimeThoughItsNewestLogTakesSecondsToSend(t *testing.T) {
	g := foundGroup(t, 1, Limits{})
	g.start(g.nodes...)
	g.await(time.Second, "the first leader", g.a.leads)
	g.Run(time.Second)
	heal := g.isolate(g.a)
	for range 60 {
		g.a.host.Do(func() { g.a.toy.propose(135_000) })
		g.Run(time.Millisecond)
	}
	g.Run(50 * time.Millisecond)
	g.crash(g.nodes...)
	heal()
	for _, n := range g.nodes {
		g.Limit(world.From(n.host.Node), 1_200_000)
	}
	sentBytes := 0
	g.Filter = func(from, _ protocol.Node, frame []byte) bool {
		if from == g.a.host.Node {
			sentBytes += len(frame)
		}
		return true
	}
	g.start(g.nodes...)
	if took := g.awaitProgress(5 * time.Minute); took > 45*time.Second {
		t.Errorf("nothing committed for %v, in which the holder sent %d MB and was at term %d", took, sentBytes/1e6, g.a.own().Term)
	}
}
