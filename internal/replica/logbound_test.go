//go:build long || tooling

package replica

import (
	"testing"
	"time"
)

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
	g.crash(g.c, g.d, g.e) // a leader that is elected with a full log must have states compared too
	g.start(g.c, g.d, g.e)
	g.requireBoundedLog(g.c)
	g.start(g.a)
	g.awaitWitnesses(30 * time.Second)
	g.awaitProgress(10 * time.Second)
}

// No checkpoint reaches it, while entries do.
func TestTheLogOfAnOutvotedReplicaHasABound(t *testing.T) {
	g := outvoteC(t)
	g.drop(func(_, _ *node, m message) bool { return isOffer(m) })
	g.requireBoundedLog(g.c)
	g.Filter = nil
	g.awaitProgress(10 * time.Second)
	g.await(10*time.Second, "c to be a right witness", func() bool { return g.c.isRight() && g.c.Sound() })
}

func (g *group) requireBoundedLog(n *node) {
	g.t.Helper()
	g.Run(10 * pastTheLog)
	g.require(n.bytesIn(".wal") <= 9*g.limits.LogBytes, "%s has %d bytes of log", n, n.bytesIn(".wal"))
}

// The two that outvoted c are lost, and the two that return are too far behind to give it a state.
func TestAnOutvotedReplicaGoesBackToItsCheckpointBesideTwoPeers(t *testing.T) {
	withDurableAnchors(t)
	g := newGroup(t)
	g.crash(g.d, g.e)
	g.Run(2 * pastTheLog)
	g.c.toy.skew++
	g.await(2*checkInterval, "c to be outvoted", func() bool { return g.c.Report().Outvoted })
	g.crash(g.a, g.b)
	g.start(g.d, g.e)
	g.awaitWitnesses(30 * time.Second)
	g.awaitProgress(10 * time.Second)
	g.await(10*time.Second, "three right states", func() bool { return g.c.isRight() && g.d.isRight() && g.e.isRight() })
}
