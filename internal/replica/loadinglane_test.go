package replica

import (
	"fmt"
	"testing"
	"time"

	"kestrel.example/kestrel/internal/lab/world"
	"kestrel.example/kestrel/internal/protocol"
)

// The leader's site loses the log's lane, and a second site is faulty too. The three sound sites restart. The first has
// the newest log after each election that it wins, if only by the entry that begins its term. It must not win them all.
func TestALeaderWithoutTheLogsLaneDoesNotWinEveryElection(t *testing.T) {
	withDurableAnchors(t)
	for name, second := range map[string]func(*group){
		"down":             func(g *group) { g.crash(g.b) },
		"loading":          func(g *group) { g.b.loadTime = time.Hour; g.restart(g.b) },
		"hung in its load": func(g *group) { g.b.loadTime = time.Hour; g.restart(g.b); g.b.host.HangDisk() },
	} {
		for seed := range uint64(4) {
			t.Run(fmt.Sprint(name, "/", seed), func(t *testing.T) {
				g := newSeededGroup(t, seed)
				g.loseLane(world.From(g.a.host.Node).BothWays(), protocol.Ordered)
				g.Run(g.Between(0, 200*time.Millisecond))
				second(g)
				g.restart(g.c, g.d, g.e)
				g.awaitProgress(15 * time.Second)
			})
		}
	}
}
