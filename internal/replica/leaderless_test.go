package replica

import (
	"errors"
	"slices"
	"testing"
	"time"

	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/replica/peers"
)

func TestWhatWaitsForAStateToLoadIsBounded(t *testing.T) {
	withDurableAnchors(t)
	g := newGroup(t)
	g.crash(g.c, g.d, g.e)
	g.e.loadTime = time.Hour
	g.start(g.e)
	g.awaitProgress(5 * time.Second)
	g.Run(time.Minute)
	g.requireStall(5 * time.Second)
	g.require(g.e.own().Last.Index < 1000, "e holds %d entries that it cannot apply", g.e.own().Last.Index)
}

// The simulator's seed 102209 at 6cd69ac. Every site is cut off from some other, so no leader would be better.
func TestARestartedReplicaThatCannotReachTheLeaderRecoversThroughItsPeers(t *testing.T) {
	g := newGroup(t)
	g.Cut(func(from, to protocol.Node) bool {
		ends := protocol.SetOf(from.Site, to.Site)
		return ends == protocol.SetOf(0, 2) || ends == protocol.SetOf(1, 3) || ends == protocol.SetOf(1, 4)
	})
	g.crash(g.c)
	g.Run(pastTheLog)
	g.start(g.c)
	g.awaitHealth(5*time.Second, g.c)
	g.Run(pastTheLog)
	g.awaitHealth(time.Second, g.c)
	g.require(len(g.terms) == 1, "it cost an election")
}

// The simulator's seed 107056 at 6cd69ac. The only hosts with the newest log are the two of a replica that
// moves. The old one has lost its vote, and the map has yet to put the new one in service, so neither may lead.
func TestALogThatOnlyAMovingReplicaHoldsIsPassedOn(t *testing.T) {
	withDurableAnchors(t)
	for _, away := range []time.Duration{3 * time.Second, pastTheLog} {
		m := newMove(t, 1, 3)
		g := m.g
		g.crash(g.b, g.e)
		g.Run(away)
		g.nodes = append(g.nodes, m.to)
		g.start(m.to)
		g.await(10*time.Second, "the copy", m.copied)
		for _, n := range g.nodes {
			m.knows[n] = swapping
		}
		g.await(5*time.Second, "the swap", m.to.votes)
		g.crash(g.a, g.c)
		g.restart(m.from, m.to)
		g.start(g.b, g.e)
		g.awaitProgress(8 * time.Second)
	}
}

// The simulator's seed 1095633 at f4573d5. Only e has the leader's last entries, and it cannot lead, since it is still loading.
// It has heard the leader step down, and the other two have not.
func TestEntriesThatOnlyALoadingReplicaHoldsArePassedOn(t *testing.T) {
	withDurableAnchors(t)
	g := newGroup(t)
	g.crash(g.b, g.d, g.e)
	g.e.loadTime = time.Hour
	g.start(g.e)
	g.awaitProgress(5 * time.Second) // so e has recovered
	g.start(g.d)
	g.awaitHealth(5*time.Second, g.d)
	leader := g.nodes[slices.IndexFunc(g.nodes, (*node).leads)]
	g.require(!g.e.rejoin.Recovering(), "e does not vote")
	g.Cut(func(from, to protocol.Node) bool { return from == leader.host.Node && to != g.e.host.Node })
	g.Run(150 * time.Millisecond)
	leader.host.Do(leader.Resign)
	g.Run(100 * time.Millisecond)
	g.crash(leader)
	g.awaitProgress(3 * time.Second)
}

// The simulator's seeds 1098491, 1012055, 1028562 and 1053888 at f4573d5. c's log is damaged while the majority needs it.
// If a or b gave up its confirmed checkpoint for c's sake, the copies that d and e take afterwards would be no witnesses.
func TestADamagedReplicaThatTheMajorityNeedsCostsNoConfirmedCheckpoint(t *testing.T) {
	withDurableAnchors(t)
	for lead := range time.Duration(12) {
		g := foundGroup(t, 1, Limits{LogBytes: 8 << 10, ChunkBytes: 1 << 10})
		g.start(g.nodes...)
		g.Run(2 * time.Second)
		g.crash(g.d, g.e)
		g.Run(6 * time.Second)
		g.crash(g.c)
		g.Run(time.Second)
		segments := g.c.files(".wal")
		recent := segments[len(segments)-4]
		g.c.host.Disk.Corrupt(recent, g.c.host.Disk.Size(recent)-1)
		g.start(g.c)
		g.Run(lead * 300 * time.Millisecond)
		g.crash(g.c, g.nodes[lead%2])
		g.start(g.d, g.e)
		g.await(10*time.Second, "two more witnesses", func() bool { return g.d.Sound() && g.e.Sound() })
	}
}

// The simulator's seed 107541 at 6cd69ac. b and c outvote a, and then b loses its disk. d and e need a checkpoint.
func TestAnOutvotedStateDisputesNoOther(t *testing.T) {
	withDurableAnchors(t)
	for _, condemned := range []bool{false, true} {
		g := newGroup(t)
		g.crash(g.d, g.e)
		g.Run(pastTheLog)
		g.a.toy.skew++
		g.await(2*checkInterval, "a to be outvoted", func() bool { return g.a.Report().Outvoted })
		if condemned {
			g.a.host.Do(func() { g.a.Condemn(errors.New("a sum is wrong")) })
		}
		g.Run(checkInterval)
		g.wipe(g.b)
		g.start(g.d, g.e)
		g.await(10*time.Second, "two more witnesses", func() bool {
			g.require(g.c.Sound(), "c is no witness")
			return g.d.Sound() && g.e.Sound()
		})
		g.awaitHealth(10*time.Second, g.nodes...)
	}
}

// As above, but b's disk is lost before it has given an opinion.
func TestATieEndsByGoingBackToConfirmedCheckpoints(t *testing.T) {
	withDurableAnchors(t)
	g := newGroup(t)
	g.crash(g.d, g.e)
	g.Run(pastTheLog)
	g.b.loadTime = time.Hour // it keeps the log, and has no opinion
	g.restart(g.b)
	g.a.toy.skew++
	g.await(5*time.Second, "a tie", func() bool { return g.a.Report().Disputed && g.c.Report().Disputed })
	g.crash(g.b)
	g.start(g.d, g.e)
	g.await(8*time.Second, "four right witnesses", func() bool {
		return !slices.ContainsFunc([]*node{g.a, g.c, g.d, g.e}, func(n *node) bool { return !n.isRight() || !n.Sound() })
	})
	g.awaitProgress(2 * time.Second)
}

// c hears only b, whose log ends with entries that a majority does not hold.
func TestOnlyCommittedEntriesArePulledWithoutALeader(t *testing.T) {
	g := newGroup(t)
	g.crash(g.c)
	g.Run(time.Second)
	g.crash(g.d, g.e)
	g.Run(time.Second)
	g.crash(g.a)
	g.start(g.c)
	g.Run(2 * time.Second)
	b, c := g.b.own(), g.c.own()
	g.require(b.Commit.Index < b.Last.Index && c.Last == b.Commit, "b has %+v, and c has %+v", b, c)
}

// c has dropped its checkpoint to fetch a newer one, when it finds that e has all the log that it missed. Were it
// to acknowledge that, what came before would be on only two of the three disks that commit, with no disk lost.
func TestAReplicaThatHasDroppedItsCheckpointAcknowledgesNothing(t *testing.T) {
	withDurableAnchors(t) // or c would not count in any case
	g := newGroup(t)
	g.limits.LogBytes = 64 << 20
	g.restart(g.e)
	g.limits = smallLimits
	g.crash(g.c)
	g.Run(pastTheLog)
	g.drop(func(_, _ *node, m message) bool {
		_, isPiece := asPiece(m)
		return isPiece
	})
	heal := g.Cut(func(from, to protocol.Node) bool { return from == g.e.host.Node && to == g.c.host.Node })
	g.limits.LogBytes = 64 << 20 // so that c has room for all of it
	g.start(g.c)
	g.await(5*time.Second, "c to drop its checkpoint", func() bool { return len(g.c.blobs()) == 0 })
	heal()
	g.crash(g.b, g.d)
	g.requireStall(10 * time.Second)
	g.Filter = nil
	g.awaitProgress(10 * time.Second)
}

// The simulator's seed 309 at 80376ef. The source's link becomes so thin that its heartbeats come too late to count, while
// the pieces that were asked for keep arriving.
func TestASourceWhosePiecesOnlyTrickleInIsLeft(t *testing.T) {
	withDurableAnchors(t)
	g := foundGroup(t, 1, Limits{LogBytes: 64 << 10, ChunkBytes: 2 << 10})
	g.archiveBytes = 40 << 10
	g.start(g.nodes...)
	g.Run(time.Second)
	g.crash(g.d, g.e)
	g.Run(2 * pastTheLog)
	g.crash(g.c)
	g.start(g.d, g.e)
	g.await(5*time.Second, "a source", func() bool { return g.e.hasSaid("fetching") })
	thin := g.e.source
	g.Limit(func(from, to protocol.Node) bool { return from.Site == thin && to == g.e.host.Node }, 5<<10)
	g.drop(func(from, to *node, m message) bool {
		return from == g.nodes[thin] && to == g.e && is[*peers.Heartbeat](m)
	})
	took := g.await(4*time.Second, "another source", func() bool { return g.e.source != thin })
	t.Log("it took", took)
	g.awaitProgress(8 * time.Second)
}

// Bug 65. The only replica that is up to date may not lead, and its log no longer reaches the other two.
func TestACheckpointIsFetchedFromAPeerThatMayNotLead(t *testing.T) {
	withDurableAnchors(t)
	g := newGroup(t)
	g.crash(g.d, g.e)
	g.Run(3 * pastTheLog)
	g.c.host.Do(g.c.HandOver)
	g.crash(g.a, g.b)
	g.Run(time.Second) // in which the last heartbeats arrive
	g.start(g.d, g.e)
	g.require(g.d.own().Last.Index < g.c.own().Base.Index, "the log still reaches d")
	g.awaitProgress(10 * time.Second)
}
