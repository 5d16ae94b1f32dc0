package replica

import (
	"testing"
	"time"

	"kestrel.example/kestrel/internal/replica/consensus"
	"kestrel.example/kestrel/internal/replica/peers"
)

func (g *group) wipe(nodes ...*node) {
	for _, n := range nodes {
		g.narrate("%s is wiped", n)
		n.host.Disk.Wipe()
	}
	g.start(nodes...)
}

// requireVoting requires that the group is whole again, and can do without the spare nodes.
func (g *group) requireVoting(spare ...*node) {
	g.t.Helper()
	g.awaitHealth(3*time.Second, g.nodes...)
	g.Run(300 * time.Millisecond)
	var want peers.Members
	for site, n := range g.nodes {
		want.Voters[site] = n.id()
	}
	g.require(g.a.members() == want, "the members are %v, not %v", g.a.members(), want)
	g.crash(spare...)
	g.Run(200 * time.Millisecond)
	g.awaitProgress(time.Second)
}

func TestTwoWipedSitesTakeNewIdentities(t *testing.T) {
	g := newGroup(t)
	g.wipe(g.a, g.b)
	g.require(g.a.id() != peers.FoundingID(0) && g.a.is("joining"), "a came back as its old self")
	g.requireVoting(g.c, g.d)
}

func TestAnEmptyDiskDoesNotVote(t *testing.T) {
	withDurableAnchors(t)
	g := forgetfulC(t)
	g.wipe(g.c)
	g.requireStall(3 * restartTime)
	g.start(g.a)
	g.awaitHealth(5*time.Second, g.a, g.c, g.d, g.e)
}

func TestWipedAgainAtEachStepOfJoining(t *testing.T) {
	g := newGroup(t)
	g.wipe(g.e)
	g.await(time.Second, "e to be a learner", func() bool { return g.a.members().Learners.Has(g.e.id()) })
	g.wipe(g.e)
	g.await(2*time.Second, "the swap to begin", func() bool { return g.a.members().Joint() })
	g.wipe(g.e)
	g.requireVoting(g.a, g.b)
}

func TestTheLeaderDiesInMidSwap(t *testing.T) {
	g := newGroup(t)
	g.wipe(g.e)
	g.await(2*time.Second, "the swap to begin", func() bool { return g.e.members().Joint() })
	g.restart(g.a)
	g.requireVoting(g.b, g.c)
}

// Three replicas have recovered, but one of them is no voter among the old members.
func TestASwapNeedsTheVoteOfARestartedLeader(t *testing.T) {
	withDurableAnchors(t)
	g := newGroup(t)
	g.crash(g.d)
	g.wipe(g.e)
	g.drop(func(from, _ *node, m message) bool {
		_, isEntries := m.(*consensus.Entries)
		return isEntries && from.members().Joint()
	})
	g.await(2*time.Second, "the swap to begin", func() bool {
		return g.b.members().Joint() && g.c.members().Joint() && g.e.members().Joint()
	})
	g.restart(g.a)
	g.Filter = nil
	g.awaitHealth(3*restartTime, g.a, g.e)
}

func TestOnlyOneSurvivorKnowsThatTheSwapIsComplete(t *testing.T) {
	withDurableAnchors(t)
	g := newGroup(t)
	g.idle = true
	g.Run(2 * time.Second)
	g.wipe(g.e)
	g.await(2*time.Second, "the swap to begin", func() bool { return g.a.members().Joint() })
	g.drop(func(from, to *node, _ message) bool {
		return from == g.a && !g.a.members().Joint() && (to == g.c || to == g.d)
	})
	g.awaitHealth(time.Second, g.e)
	g.require(g.c.members().Joint() && g.d.members().Joint(), "c and d should not know")

	// Without a and b, the old members have no majority, and e does not stand.
	g.crash(g.a, g.b)
	g.restart(g.e)
	g.e.host.Do(g.e.HandOver)
	g.idle = false
	g.awaitProgress(4 * time.Second)
}

func TestTheDiskOfAReplacedIdentityComesBack(t *testing.T) {
	g := newGroup(t)
	image := g.e.host.Disk.Image()
	g.wipe(g.e)
	g.awaitHealth(2*time.Second, g.e)
	g.e.host.Disk.Restore(image)
	g.start(g.e)
	g.Run(time.Second)
	g.requireVoting(g.a, g.b)
}
