package replica

import (
	"testing"
	"time"
)

// Bug 120. Each process is stopped for 600 ms at a time, at its own moments, so no two answers stay under a second old for long.
func TestARestartEndsThoughEveryProcessKeepsBeingStopped(t *testing.T) {
	withDurableAnchors(t)
	for seed := range uint64(6) {
		g := newSeededGroup(t, seed)
		for _, n := range g.nodes {
			g.After(g.Between(0, time.Second), func() { n.host.Stutter(600*time.Millisecond, 1500*time.Millisecond) })
		}
		g.Run(10 * time.Second)
		g.crash(g.a, g.e)
		g.restart(g.c)
		g.Run(time.Second)
		t.Log("it took", g.awaitProgress(30*time.Second))
	}
}
