package replica

import (
	"errors"
	"slices"
	"testing"
	"time"

	"kestrel.example/kestrel/internal/lab/world"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/replica/peers"
)

// isRight reports whether the node's state is what its entries should have made it.
func (n *node) isRight() bool { return n.host.Up() && n.toy != nil && n.toy.skew == 0 }

func TestADivergedReplicaRebuildsItself(t *testing.T) {
	g := newGroup(t)
	g.require(!g.a.Report().Diverged, "a false alarm")
	wrong := g.a.toy
	wrong.skew++
	g.await(checkInterval+500*time.Millisecond, "a to stop answering", func() bool { return wrong.closed })
	g.require(g.a.Report().Diverged && g.b.Report().Diverged, "no alarm")
	g.require(wrong.next.Term == 0, "the machine was closed while it led")
	g.requireVoting(g.b, g.c)
	g.require(g.a.isRight() && g.a.id() == peers.FoundingID(0), "a is still wrong, or has lost its identity")
	g.require(g.d.id() == peers.FoundingID(3) && !g.d.hasSaid("fetching"), "a sound replica was rebuilt too")
}

func TestTwoAgainstOneIsOnlyAnAlarm(t *testing.T) {
	g := newGroup(t)
	g.crash(g.d, g.e)
	g.c.toy.skew++
	g.Run(3 * checkInterval)
	g.require(g.c.Report().Diverged && g.c.votes(), "c should raise the alarm and carry on")
}

func TestALeaderThatIsOutvotedTwoToOneHandsOver(t *testing.T) {
	g := newGroup(t)
	g.crash(g.d, g.e)
	g.a.toy.skew++
	g.await(2*checkInterval, "b to lead", g.b.leads)
	g.require(!g.RunUntil(time.Minute, g.a.leads), "a took the leadership back")
	g.awaitProgress(time.Second)
}

func TestInATieNobodyIsASourceUntilOneIsWiped(t *testing.T) {
	withDurableAnchors(t)
	g := newGroup(t)
	g.crash(g.d, g.e)
	g.Run(pastTheLog)
	g.drop(func(from, to *node, _ message) bool { return from == g.c && to == g.b || from == g.b && to == g.c })
	g.b.toy.skew++
	g.c.toy.skew += 2
	for _, n := range []*node{g.a, g.b, g.c} {
		n.host.Do(n.SaveSoon) // so that none has a confirmed checkpoint to go back to
	}
	g.Run(2 * checkInterval)
	g.start(g.d)
	g.Run(5 * time.Second)
	g.require(!g.d.hasSaid("fetched"), "d took a state that is in dispute")
	g.require(!g.a.hasSaid("no replica has a state to give"), "a went back to a checkpoint that was never confirmed")

	g.Filter = nil
	g.wipe(g.b, g.c)
	g.start(g.e)
	g.awaitHealth(10*time.Second, g.nodes...)
}

// c's state is copied twice before anyone can have noticed that it is wrong.
func TestCopiesOfAWrongStateDoNotOutvoteTheRightOne(t *testing.T) {
	g := newGroup(t)
	g.crash(g.d, g.e)
	g.Run(pastTheLog)
	g.idle = true
	g.Run(2 * checkInterval)
	g.c.toy.skew++
	g.c.host.Do(g.c.SaveSoon)
	g.drop(func(from, _ *node, m message) bool { return isOffer(m) && (from == g.a || from == g.b) })
	g.start(g.d, g.e)
	g.awaitHealth(20*time.Second, g.d, g.e)
	g.require(!g.d.isRight() && !g.e.isRight(), "d and e should have copied c")

	g.Filter, g.idle = nil, false
	g.await(10*time.Second, "all to be right", func() bool {
		g.require(g.a.isRight() && g.b.isRight(), "a right state was given up")
		return g.c.isRight() && g.d.isRight() && g.e.isRight()
	})
	g.requireIdentitiesKept(2 * time.Second)
}

// outvoteC leaves a, b and c up, and c outvoted.
func outvoteC(t *testing.T) *group { return outvoteCIn(newGroup(t)) }

func outvoteCIn(g *group) *group {
	g.crash(g.d, g.e)
	g.c.toy.skew++
	g.await(2*checkInterval, "c to be outvoted", func() bool { return g.c.Report().Outvoted })
	g.Run(100 * time.Millisecond)
	return g
}

// c's log has room for all of this test. With a full one it would build its state again, which does end a verdict.
func TestAVerdictOutlivesEqualDigestsAndARestart(t *testing.T) {
	withDurableAnchors(t)
	g := newGroup(t)
	g.limits = smallLimits.orDefaults()
	g.limits.LogBytes *= 8
	g.restart(g.c)
	g.await(5*time.Second, "c to be a witness", g.c.Sound)
	outvoteCIn(g)
	g.c.toy.skew-- // the damage no longer shows
	g.Run(2 * keptChecks * checkInterval)
	g.require(g.c.votes() && !g.c.Sound(), "equal digests have cleared c, or it does not vote")
	g.restart(g.c)
	g.awaitHealth(10*time.Second, g.c)
	g.Run(2 * checkInterval)
	g.require(!g.c.Sound() && g.a.Sound() && g.b.Sound(), "a and b should be the witnesses")

	g.start(g.d, g.e)
	g.await(10*time.Second, "c's state to be replaced", func() bool {
		g.require(g.d.source != 2 && g.e.source != 2, "c is a source")
		return g.c.Sound()
	})
	g.require(g.c.hasSaid("fetched"), "c was cleared with the same state")
	g.restart(g.c)
	g.await(2*time.Second, "c to be a witness again", g.c.Sound)
}

const keptChecks = 8

func TestAReplicaThatCondemnsItselfStopsLeadingAtOnceAndIsRepaired(t *testing.T) {
	g := newGroup(t)
	g.a.host.Do(func() { g.a.Condemn(errors.New("a sum is wrong")) })
	g.require(!g.a.leads() && !g.a.Sound(), "a still leads, or is a witness")
	g.awaitProgress(500 * time.Millisecond)
	g.await(5*time.Second, "a to be repaired", g.a.Sound)
	g.require(g.a.hasSaid("fetched"), "a was cleared with the same state")
}

// A bug could do this.
func TestAGroupInWhichAllAreCondemnedGoesBackToAConfirmedCheckpoint(t *testing.T) {
	g := newGroup(t)
	g.Run(5 * time.Second)
	for _, n := range g.nodes {
		n.toy.skew++
		n.host.Do(func() { n.Condemn(errors.New("a sum is wrong")) })
		n.host.Do(n.Replica.SaveSoon)
	}
	g.await(10*time.Second, "five right witnesses", func() bool {
		return !slices.ContainsFunc(g.nodes, func(n *node) bool { return !n.isRight() || !n.Sound() })
	})
	g.awaitProgress(time.Second)
}

// Each of the three right replicas may hear the two wrong ones first.
func TestTwoReplicasThatGoWrongAlikeOutvoteNobodyForGood(t *testing.T) {
	for first := range protocol.Sites {
		for second := range first {
			g := newGroup(t)
			g.nodes[first].toy.skew++
			g.nodes[second].toy.skew++
			g.await(15*time.Second, "five right witnesses", func() bool {
				return !slices.ContainsFunc(g.nodes, func(n *node) bool { return !n.isRight() || !n.Sound() })
			})
		}
	}
}

func TestAnUnconfirmedCopyIsNoWitness(t *testing.T) {
	withDurableAnchors(t)
	g := newGroup(t)
	g.crash(g.d, g.e)
	g.Run(pastTheLog)
	g.crash(g.a, g.b)
	g.c.host.Do(g.c.SaveSoon) // which does not wait to be confirmed
	g.start(g.d)
	g.start(g.e)
	g.awaitHealth(10*time.Second, g.d, g.e)
	g.restart(g.d)
	g.require(!g.RunUntil(20*time.Second, func() bool { return g.d.Sound() || g.e.Sound() }), "one state counts as two")
	g.require(g.c.leads(), "a copy leads, though the original could")

	g.idle = true
	g.wipe(g.a)
	g.require(!g.RunUntil(5*time.Second, g.d.Sound), "b may yet return with a state of its own")
	g.wipe(g.b)
	g.await(5*time.Second, "the only state to stand", func() bool { return g.d.Sound() && g.e.Sound() })
}

// e's log is damaged beyond the others' checkpoints, so it asks c for a newer one just when nothing can commit.
func TestAPeersRequestCostsNoConfirmedCheckpointThatOthersCanUse(t *testing.T) {
	withDurableAnchors(t)
	g := foundGroup(t, 1, Limits{LogBytes: 8 << 10, ChunkBytes: 1 << 10})
	g.start(g.nodes...)
	g.Run(2 * time.Second)
	g.crash(g.a, g.b)
	g.Run(6 * time.Second)
	g.crash(g.d, g.e)
	g.Run(time.Second)
	segments := g.e.files(".wal")
	recent := segments[len(segments)-4] // two before the one that is being written
	g.e.host.Disk.Corrupt(recent, g.e.host.Disk.Size(recent)-1)
	g.loseLane(world.To(g.e.host.Node), protocol.Bulk) // so that it is never a witness itself
	g.start(g.a, g.b)
	g.Run(500 * time.Millisecond)
	g.start(g.e)
	g.await(10*time.Second, "two witnesses", func() bool { return g.a.Sound() && g.b.Sound() && g.a.hasSaid("fetched") })
}

// One checkpoint could not wait. The next ones, which come faster than checks do, must wait again.
func TestCheckpointsAreConfirmedAgainAfterOneThatCouldNotWait(t *testing.T) {
	withDurableAnchors(t)
	g := foundGroup(t, 1, Limits{LogBytes: 8 << 10, CheckpointBytes: 100, ChunkBytes: 1 << 10})
	g.start(g.nodes...)
	g.Run(2 * time.Second)
	g.crash(g.d, g.e)
	g.a.host.Do(g.a.SaveSoon) // the leader, which is the last to hear another's digest
	g.Run(3500 * time.Millisecond)
	g.crash(g.b, g.c)
	g.start(g.d, g.e)
	g.await(10*time.Second, "two witnesses", func() bool { return g.d.Sound() && g.e.Sound() && g.d.hasSaid("fetched") })
}

func TestADisputeIsReportedOnlyWhileItLasts(t *testing.T) {
	g := newGroup(t)
	g.crash(g.d, g.e)
	g.b.toy.skew++
	g.c.toy.skew += 2
	g.Run(3 * checkInterval)
	g.require(g.a.Report().Disputed && g.b.Report().Disputed && g.c.Report().Disputed, "three different states are not reported as a dispute")

	g = newGroup(t)
	g.c.toy.skew++
	g.Run(5 * checkInterval)
	g.require(g.c.isRight(), "c has not been repaired")
	for _, n := range []*node{g.a, g.b, g.c, g.d, g.e} {
		report := n.Report()
		g.require(report.Diverged && !report.Disputed && !report.Outvoted, "a replica has forgotten the difference, or says that it lasts")
	}
}
