//go:build long || tooling

package replica

import (
	"testing"
	"time"
)

// Two sites are away, a third fails, and the two return with states that take half a minute to load.
func TestAMajorityCommitsWhileItsStatesAreStillLoading(t *testing.T) {
	withDurableAnchors(t)
	g := missLog(t, 100<<20, func(g *group) []*node { return []*node{g.d, g.e} })
	missed := len(g.history)
	g.crash(g.c)
	g.Run(5 * time.Second)
	g.d.loadTime, g.e.loadTime = 30*time.Second, 30*time.Second
	g.start(g.d, g.e)
	g.awaitProgress(5 * time.Second)
	g.require(g.d.is("loading") && g.e.is("loading"), "the states have been loaded already")
	g.await(30*time.Second, "d to follow", g.d.votes)
	g.require(len(g.d.toy.marks) > missed-100, "d says that it follows, with %d of %d entries applied", len(g.d.toy.marks), missed)
	g.awaitHealth(5*time.Second, g.d, g.e)
}
