package replica

import (
	"testing"
	"time"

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
	g := newGroup(t)
	g.crash(g.d, g.e)
	g.Run(pastTheLog)
	g.drop(func(from, to *node, _ message) bool { return from == g.c && to == g.b || from == g.b && to == g.c })
	g.b.toy.skew++
	g.c.toy.skew += 2
	g.Run(2 * checkInterval)
	g.start(g.d)
	g.Run(5 * time.Second)
	g.require(!g.d.hasSaid("fetched"), "d took a state that is in dispute")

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
