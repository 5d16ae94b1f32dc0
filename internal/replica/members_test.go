package replica

import (
	"testing"
	"time"

	"kestrel.example/kestrel/internal/replica/storage"
)

func (g *group) wipe(nodes ...*node) {
	for _, n := range nodes {
		g.narrate("%s is wiped", n)
		n.host.Disk.Wipe()
	}
	g.start(nodes...)
}

// requireSeated requires that the group is whole again, and can do without the spare nodes.
func (g *group) requireSeated(spare ...*node) {
	g.t.Helper()
	g.awaitHealth(3*time.Second, g.nodes...)
	g.Run(300 * time.Millisecond)
	var want members
	for site, n := range g.nodes {
		want.voters[site] = n.manifest.id
	}
	g.require(g.a.members == want, "the members are %v, not %v", g.a.members, want)
	g.crash(spare...)
	g.Run(200 * time.Millisecond)
	g.awaitProgress(time.Second)
}

func TestTwoWipedSitesTakeNewIdentities(t *testing.T) {
	g := newGroup(t)
	g.wipe(g.a, g.b)
	g.require(g.a.manifest.id != foundingID(0) && g.a.is("joining"), "a came back as its old self")
	g.requireSeated(g.c, g.d)
}

func TestAnEmptyDiskDoesNotVote(t *testing.T) {
	g := forgetfulC(t)
	g.wipe(g.c)
	g.requireStall(3 * pollTime)
	g.start(g.a)
	g.awaitHealth(5*time.Second, g.a, g.c, g.d, g.e)
}

func TestWipedAgainAtEachStepOfJoining(t *testing.T) {
	g := newGroup(t)
	g.wipe(g.e)
	g.await(time.Second, "e to be a learner", func() bool { return g.a.members.learners.has(g.e.manifest.id) })
	g.wipe(g.e)
	g.await(2*time.Second, "the swap to begin", func() bool { return g.a.members.joint() })
	g.wipe(g.e)
	g.requireSeated(g.a, g.b)
}

func TestTheLeaderDiesInMidSwap(t *testing.T) {
	g := newGroup(t)
	g.wipe(g.e)
	g.await(2*time.Second, "the swap to begin", func() bool { return g.e.members.joint() })
	g.restart(g.a)
	g.requireSeated(g.b, g.c)
}

// Three replicas have recovered, but one of them has no seat among the old members.
func TestASwapNeedsThePollOfARestartedLeader(t *testing.T) {
	g := newGroup(t)
	g.crash(g.d)
	g.wipe(g.e)
	g.drop(func(from, _ *node, m message) bool {
		_, isEntries := m.(*entries)
		return isEntries && from.members.joint()
	})
	g.await(2*time.Second, "the swap to begin", func() bool {
		return g.b.members.joint() && g.c.members.joint() && g.e.members.joint()
	})
	g.restart(g.a)
	g.Filter = nil
	g.awaitHealth(3*pollTime, g.a, g.e)
}

func TestOnlyOneSurvivorKnowsThatTheSwapIsComplete(t *testing.T) {
	g := newGroup(t)
	g.idle = true
	g.Run(2 * time.Second)
	g.wipe(g.e)
	g.await(2*time.Second, "the swap to begin", func() bool { return g.a.members.joint() })
	g.drop(func(from, to *node, _ message) bool {
		return from == g.a && !g.a.members.joint() && (to == g.c || to == g.d)
	})
	g.awaitHealth(time.Second, g.e)
	g.require(g.c.members.joint() && g.d.members.joint(), "c and d should not know")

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
	g.requireSeated(g.a, g.b)
}

func TestADamagedDiskTakesANewIdentity(t *testing.T) {
	for _, part := range []string{"manifest", "log", "head", "sealed"} {
		t.Run(part, func(t *testing.T) {
			g := newGroup(t)
			g.Run(2 * time.Second)
			g.crash(g.c)
			names := map[string]string{
				"manifest": storage.ManifestName, "log": g.c.files(storage.SegmentSuffix)[0],
				"head": g.c.manifest.head().Name(), "sealed": g.c.manifest.blobs[0].Name(),
			}
			g.c.host.Disk.Corrupt(names[part], 1)
			g.start(g.c)
			g.Run(100 * time.Millisecond)
			g.require(g.c.manifest.id != foundingID(2), "c kept its identity")
			g.require(len(g.c.files(damagedSuffix)) > 0, "the damaged files were not kept")
			g.requireSeated(g.a, g.b)

			g.Run(10 * time.Second)
			g.require(len(g.c.files(damagedSuffix)) == 0, "the damaged files still take room")
		})
	}
}

func TestADivergedReplicaRebuildsItself(t *testing.T) {
	g := newGroup(t)
	g.require(!g.a.Report().Diverged, "a false alarm")
	wrong := g.a.toy
	wrong.digest++
	g.await(checkInterval+500*time.Millisecond, "a to stop answering", func() bool { return wrong.closed })
	g.require(g.a.Report().Diverged && g.b.Report().Diverged, "no alarm")
	g.require(wrong.next.Term == 0, "the machine was closed while it led")
	g.requireSeated(g.b, g.c)
	g.require(g.d.manifest.id == foundingID(3), "a sound replica was rebuilt too")
}

func TestTwoAgainstOneIsOnlyAnAlarm(t *testing.T) {
	g := newGroup(t)
	g.crash(g.d, g.e)
	g.c.toy.digest++
	g.Run(3 * checkInterval)
	g.require(g.c.Report().Diverged && g.c.votes(), "c should raise the alarm and carry on")
}
