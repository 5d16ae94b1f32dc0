//go:build findings

package replica

import (
	"testing"
	"time"
)

// Two sites are down, and two of the other three have had to copy a checkpoint that nobody has confirmed.
func TestThreeSitesHaveAWitnessThoughTwoHaveCopiedTheThird(t *testing.T) {
	g := newGroup(t)
	g.crash(g.d, g.e)
	g.Run(pastTheLog)
	g.crash(g.a, g.b)
	g.c.host.Do(g.c.SaveSoon)
	g.start(g.d)
	g.start(g.e)
	g.awaitWitnesses(30 * time.Second)
}

func TestTheLogOfThreeCopiesOfOneStateHasABound(t *testing.T) {
	// The three must commit, for the log to grow.
	withDurableAnchors(t)
	g := newGroup(t)
	g.crash(g.d, g.e)
	g.Run(pastTheLog)
	g.crash(g.a, g.b)
	g.c.host.Do(g.c.SaveSoon)
	g.start(g.d, g.e)
	g.requireBoundedLog(g.c)
}

// No checkpoint reaches it, while entries do.
func TestTheLogOfAnOutvotedReplicaHasABound(t *testing.T) {
	g := outvoteC(t)
	g.drop(func(_, _ *node, m message) bool { return isOffer(m) })
	g.requireBoundedLog(g.c)
}

func (g *group) requireBoundedLog(n *node) {
	g.t.Helper()
	g.Run(10 * pastTheLog)
	g.require(n.bytesIn(".wal") <= 9*g.limits.LogBytes, "%s has %d bytes of log", n, n.bytesIn(".wal"))
}
