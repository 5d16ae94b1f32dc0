//go:build findings

package replica

import (
	"testing"
	"time"

	"kestrel.example/kestrel/internal/lab/world"
)

// Bug 118. The leader logs entries that nobody else gets, and its link then turns bad. One site is lost, and the three sound ones restart.
// They cannot tell that those entries were never committed, so they wait for them.
func TestThreeSoundSitesDoNotWaitLongForAFaultyHoldersLog(t *testing.T) {
	for name, spoil := range map[string]func(g *group, links world.Links){
		"thin": func(g *group, links world.Links) { g.Limit(links, 48<<10).DropsStale = true },
		"flapping": func(g *group, links world.Links) {
			g.Delay(links.BothWays(), 225*time.Millisecond)
			var flap func()
			flap = func() {
				g.After(time.Second, g.Cut(links))
				g.After(1200*time.Millisecond, flap)
			}
			flap()
		},
	} {
		t.Run(name, func(t *testing.T) {
			for seed := range uint64(8) { // which of them fail changes with the code
				g := newSeededGroup(t, seed)
				g.idle = true
				g.crash(g.b, g.c, g.d, g.e)
				g.a.host.Do(func() {
					for range 250 {
						g.a.toy.propose(4 << 10)
					}
				})
				g.Run(g.Between(time.Second, 2*time.Second))
				spoil(g, world.From(g.a.host.Node))
				g.idle = false
				g.start(g.c, g.d, g.e)
				began := g.Now()
				if g.progresses(5 * time.Minute); g.Now()-began > 10*time.Second {
					t.Fatalf("with seed %d nothing committed for %v", seed, (g.Now() - began).Round(time.Second))
				}
			}
		})
	}
}
