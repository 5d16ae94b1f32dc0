package replica

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"kestrel.example/kestrel/internal/lab/world"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/replica/consensus"
)

// keepDurableAnchors gives every site of a running group durable anchors. Site a leads again afterwards.
func (g *group) keepDurableAnchors() {
	for _, n := range g.nodes {
		n.host.Disk.DurableAnchors = true
	}
	g.killAndStart(g.nodes...)
	g.awaitHealth(2*time.Second, g.nodes...)
}

// keepEntriesFrom loses all that would add to a node's log.
func (g *group) keepEntriesFrom(n *node) {
	g.drop(func(_, to *node, m message) bool { return to == n && (isEntries(m) || is[*consensus.LogOffer](m)) })
}

func TestThreeSitesComeBackInTimeWhileTwoAreAway(t *testing.T) {
	faults := map[string]func(g *group, n *node) (undo func()){
		"kill":   func(g *group, n *node) func() { n.host.Kill(); return func() { g.start(n) } },
		"pause":  func(g *group, n *node) func() { n.host.Pause(); return n.host.Resume },
		"part":   func(g *group, n *node) func() { return g.isolate(n) },
		"reboot": func(g *group, n *node) func() { g.crash(n); return func() { g.start(n) } },
	}
	for name, fault := range faults {
		for _, durable := range []bool{false, true} {
			if name == "reboot" && !durable { // which waits
				continue
			}
			t.Run(fmt.Sprint(name, "/durable=", durable), func(t *testing.T) {
				g := newGroup(t)
				if durable {
					g.keepDurableAnchors()
				}
				g.crash(g.d, g.e)
				for struck := 1; struck < 1<<3; struck++ { // every set of the three
					for i, n := range g.nodes[:3] {
						if struck>>i&1 == 1 {
							g.After(g.Between(time.Second, 3*time.Second), fault(g, n))
						}
					}
					g.Run(3 * time.Second)
					t.Log("it took", g.awaitProgress(3*time.Second))
				}
			})
		}
	}
}

// Each boot adds to the incarnations that the replica claims, and the anchor has room for only so many.
func TestADurableAnchorOutlastsAnyNumberOfBoots(t *testing.T) {
	g := newGroup(t)
	g.keepDurableAnchors()
	g.crash(g.d, g.e)
	incarnations := map[uint64]bool{}
	for boots := range 40 {
		g.restart(g.c)
		g.Run(g.Between(10*time.Millisecond, 1500*time.Millisecond))
		incarnations[g.c.anchored.Incarnation] = true
		g.require(len(incarnations) == boots+1, "a boot began no new incarnation")
	}
	g.awaitProgress(3 * time.Second)
}

// The clone first reaches only a and b, so it falls back on its anchor. It must still log a nonce once d and e are back.
func TestACloneThatHasUsedItsDurableAnchorStillFencesItsOriginal(t *testing.T) {
	g := newGroup(t)
	g.keepDurableAnchors()
	g.crash(g.c)
	image, anchors := g.c.host.Disk.Image(), g.c.host.Disk.SaveDurableAnchors()
	heal := g.isolate(g.d, g.e)
	g.Run(5 * time.Second)
	g.start(g.c) // which plays the clone
	g.awaitProgress(3 * time.Second)
	heal()
	g.Run(2 * time.Second)

	g.d.host.Kill() // so that they do not remember the clone's progress
	g.e.host.Kill()
	g.Run(time.Second)
	g.isolate(g.a, g.b)
	g.c.host.Disk.RollBack(image)
	g.c.host.Disk.RestoreDurableAnchors(anchors)
	g.Run(time.Second)
	g.start(g.c, g.d, g.e)
	g.requireStall(10 * time.Second)
}

// The durable anchor is on the data's own disk, and goes back with it. The machine runs on.
func TestTheAnchorInMemoryShowsThatADurableOneHasGoneBack(t *testing.T) {
	g := newGroup(t)
	g.keepDurableAnchors()
	image, anchors := g.c.host.Disk.Image(), g.c.host.Disk.SaveDurableAnchors()
	g.Run(time.Second)
	g.isolate(g.c)
	g.c.revertVolume(image)
	g.c.host.Disk.RestoreDurableAnchors(anchors)
	for range 2 {
		g.start(g.c)
		g.require(g.c.Report().Barred != "" && g.c.Report().Unproven, "c is not barred")
		g.crash(g.c)
	}
}

// Bug 234. Three sites reboot, and start on old copies because their disks are not mounted. The disks are then mounted, with no reboot.
func TestBarredDirectoriesLeaveNoEvidenceAgainstTheRightOnes(t *testing.T) {
	g := newGroup(t)
	old, right := map[*node]world.Image{}, map[*node]world.Image{}
	for _, n := range g.nodes[:3] {
		old[n] = n.host.Disk.Image()
	}
	g.Run(time.Second)
	g.crash(g.nodes...)
	for _, n := range g.nodes[:3] {
		right[n] = n.host.Disk.Image()
		n.host.Disk.Restore(old[n])
	}
	g.start(g.nodes...)
	g.requireStall(5 * time.Second)
	for _, n := range g.nodes[:3] {
		n.revertVolume(right[n])
	}
	g.start(g.nodes...)
	g.awaitProgress(5 * time.Second)
}

func TestAPowerCutAndALostDiskNeedTheWordOrDurableAnchors(t *testing.T) {
	for name, lose := range map[string]func(*node){
		"empty":   func(n *node) { n.host.Disk.Wipe() },
		"damaged": func(n *node) { n.host.Disk.BreakSector(n.activeSegment(), n.host.Disk.Size(n.activeSegment())-1) },
	} {
		for i := range 2 * protocol.Sites {
			site, durable := i/2, i%2 == 1
			t.Run(fmt.Sprint(name, site, "/durable=", durable), func(t *testing.T) {
				g := newSeededGroup(t, uint64(site))
				if durable {
					g.keepDurableAnchors()
				}
				g.crash(g.nodes...)
				lose(g.nodes[site])
				g.start(g.nodes...)
				if !durable {
					g.requireStall(5 * time.Second)
					g.vouch(g.nodes[(site+1)%5], g.nodes[(site+2)%5], g.nodes[(site+3)%5])
				}
				g.awaitProgress(5 * time.Second)
				g.awaitHealth(10*time.Second, g.nodes...)
			})
		}
	}
}

// Five have elected a leader, and e never gets the nonces.
func TestFourSitesCommitNothingAfterFiveHaveElected(t *testing.T) {
	g := newGroup(t)
	g.crash(g.nodes...)
	g.start(g.nodes...)
	g.await(2*time.Second, "an election", func() bool { return slices.ContainsFunc(g.nodes[:4], func(n *node) bool { return n.own().Leads }) })
	g.keepEntriesFrom(g.e)
	g.requireStall(10 * time.Second)
	g.require(g.a.rejoin.Recovering(), "four sites have committed a nonce")
	g.Filter = nil
	g.awaitHealth(10*time.Second, g.nodes...)
}

// The volume goes back by one record, at the moment when c has acknowledged it.
func TestTheAnchorCoversAnAcknowledgementAsSoonAsThatLeaves(t *testing.T) {
	g := newGroup(t)
	g.idle = true
	g.Run(3 * time.Second)
	image, last, acknowledged := g.c.host.Disk.Image(), g.c.own().Last, false
	g.drop(func(from, _ *node, m message) bool {
		s, ok := m.(*consensus.Signal)
		acknowledged = acknowledged || ok && from == g.c && s.Type == pb.MsgAppResp && s.At.Index > last.Index
		return false
	})
	g.a.host.Do(func() { g.a.toy.propose(0) })
	g.await(time.Second, "the acknowledgement", func() bool { return acknowledged })
	g.c.revertVolume(image)
	g.start(g.c)
	g.require(g.c.rejoin.Barred(), "c has forgotten a promise without noticing")
}

// Like those of earlier releases, these directories have no anchor, and their checkpoints no list of nonces. So has a snapshot from before an upgrade.
func TestDirectoriesInTheOldFormatAreUnproven(t *testing.T) {
	g := foundGroup(t, 1, smallLimits)
	g.crash(g.nodes...)
	g.start(g.nodes[:4]...)
	g.requireStall(10 * time.Second)
	g.start(g.e)
	g.awaitProgress(3 * time.Second)
}

// The snapshot holds the committed nonce of the incarnation that was running.
func TestNoIncarnationComesBackWithASnapshot(t *testing.T) {
	g := newGroup(t)
	g.restart(g.c)
	g.awaitHealth(time.Second, g.c)
	g.Run(time.Second)
	g.isolate(g.c)
	g.Run(time.Second)
	g.c.host.Disk.RollBack(g.c.host.Disk.Image())
	g.start(g.c)
	g.Run(5 * time.Second)
	g.require(g.c.rejoin.Recovering(), "an old nonce has proven c")
}

// d and e have rebooted, and back c. Only a, b and c are proven, and c's log is the oldest of those, so it cannot win.
func TestUnprovenPreVotesRaiseNoTerm(t *testing.T) {
	g := newGroup(t)
	g.drop(func(from, to *node, m message) bool {
		return isEntries(m) && to != g.b || isElection(m) && (from == g.a || from == g.b)
	})
	g.restart(g.d, g.e)
	g.Run(5 * time.Second)
	term := g.e.own().Term
	g.Run(10 * time.Second)
	g.require(g.e.own().Term == term, "the term has risen from %d to %d", term, g.e.own().Term)
}

// The commit index is saved only with entries, so c's disk lacks the last.
func TestAKilledFollowerOfAQuietGroupLearnsTheLastCommit(t *testing.T) {
	g := newGroup(t)
	g.idle = true
	g.Run(10 * time.Second)
	g.drop(func(from, to *node, m message) bool { return to == g.c && (from != g.a || isEntries(m)) })
	g.Run(time.Second)
	commit := g.a.own().Commit
	g.killAndStart(g.c)
	g.require(g.c.own().Commit.Before(commit), "c had saved the last commit")
	g.await(time.Second, "the last commit", func() bool { return g.c.own().Applied >= commit.Index })
}

func TestAProvenReplicaIsReadyOnlyOnceItHasCaughtUp(t *testing.T) {
	g := newGroup(t)
	g.c.host.Kill()
	g.Run(2 * time.Second)
	missed, heal := len(g.history), g.isolate(g.c)
	g.Run(time.Second)
	g.start(g.c)
	g.After(2*time.Second, heal)
	g.require(!g.c.rejoin.Recovering(), "a kill has cost c its proof")
	g.await(5*time.Second, "c to be ready", g.c.votes)
	g.require(len(g.c.toy.marks) >= missed, "c is ready with %d of %d entries", len(g.c.toy.marks), missed)
}

// The nonce that a and b hold is that of c's boot before this one, and has never reached c.
func TestOneWordOutranksTheNonceOfAnEarlierBoot(t *testing.T) {
	g := newGroup(t)
	g.crash(g.d, g.e)
	g.keepEntriesFrom(g.c)
	for range 2 {
		g.restart(g.c)
		g.requireStall(5 * time.Second)
	}
	g.require(g.a.raft.Quorum.LastNonce(g.c.id()) != g.c.raft.Quorum.LastNonce(g.c.id()), "a holds no nonce that c lacks")
	g.vouch(g.c)
	g.Filter = nil
	g.awaitProgress(3 * time.Second)
}

// The volumes of a, b and c have gone back by a record that promised nothing to anybody, and d and e are lost.
func TestTheWordForADirectoryLiftsItsBarAndProvesIt(t *testing.T) {
	g := newGroup(t)
	g.idle = true
	g.Run(3 * time.Second)
	g.crash(g.d, g.e)
	g.Run(2 * time.Second)
	for _, n := range g.nodes[:3] {
		image := n.host.Disk.Image()
		n.host.Do(n.raft.RepeatPromises)
		g.Run(100 * time.Millisecond)
		n.revertVolume(image)
	}
	g.idle = false
	g.start(g.nodes[:3]...)
	g.vouch(g.nodes...)
	g.requireStall(5 * time.Second)
	for _, n := range g.nodes[:3] {
		n.host.Kill()
		g.require(Vouch(n.host.Disk.FS()) == nil, "vouching for %s failed", n)
	}
	g.start(g.nodes[:3]...)
	g.awaitProgress(3 * time.Second)
}

// Bug 223. The copy has the old host's identity.
func TestANewHostRefusesACopyOfTheOldHostsDirectory(t *testing.T) {
	for name, copyDisk := range map[string]func(*world.Disk, world.Image){"files": (*world.Disk).Restore, "blocks": (*world.Disk).RollBack} {
		for _, site := range []protocol.Site{0, 2} { // the leader, and a follower
			t.Run(fmt.Sprint(name, "/", site), func(t *testing.T) {
				m := newMove(t, 1, site)
				g := m.g
				m.to.host.Failed = func(err error) { m.to.failed = err }
				copyDisk(m.to.host.Disk, m.from.host.Disk.Image())
				done := m.begin()
				g.Run(3 * time.Second)
				g.require(errors.Is(m.to.failed, errCopyOfOldHost), "the new host ended with %v", m.to.failed)
				g.require(len(g.terms) == 1 && !m.from.hasSaid("a later nonce"), "the copy has disturbed the group")
				m.to.host.Disk.Wipe()
				g.start(m.to)
				g.await(5*time.Second, "the move", done)
			})
		}
	}
}

// A host that the map has just retired is out of service too, and may still think that it votes. Its node stops it, with no error.
func TestARetiredHostIsNotTakenForACopy(t *testing.T) {
	g := newGroup(t)
	g.c.host.Do(func() { g.c.SetArriving(true) })
	g.Run(time.Second)
	g.require(g.c.failed == nil, "c ended with %v", g.c.failed)
}

// Bug 223. The library panics if a leader is made to send itself entries.
func TestALeaderIgnoresHeartbeatsWithItsOwnIdentity(t *testing.T) {
	g := newGroup(t)
	otherHost, h := g.a.host.Node, g.b.self
	otherHost.OtherHost, h.ID = true, g.a.id()
	for range 10 {
		g.a.host.Do(func() {
			g.a.toy.propose(0)
			g.require(g.a.Receive(otherHost, encode(&h)) == nil, "a refused the frame")
		})
		g.Run(100 * time.Millisecond)
	}
	for p := range g.a.table.Hosts {
		g.require(p.ID != g.a.id(), "a takes itself for a peer")
	}
}
