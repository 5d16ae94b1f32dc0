package replica

import (
	"slices"
	"testing"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"kestrel.example/kestrel/internal/lab/world"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/replica/consensus"
	"kestrel.example/kestrel/internal/replica/peers"
)

func TestTheBestRankedSurvivorTakesOver(t *testing.T) {
	var took []time.Duration
	for seed := range uint64(40) {
		g := foundGroup(t, seed, smallLimits)
		g.start(g.nodes...)
		g.Run(g.Between(time.Second, 2*time.Second))
		g.require(g.a.leads(), "the first leader is not the best ranked")
		g.crash(g.a, g.b)
		took = append(took, g.await(800*time.Millisecond, "c to lead", g.c.leads))
		g.require(g.terms[1] == g.terms[0]+1, "it took more than one vote")
	}
	slices.Sort(took)
	t.Log("least, median and most:", took[0], took[len(took)/2], took[len(took)-1])
}

func TestAStartingGroupWaitsALittleForItsBestRanked(t *testing.T) {
	for loadTime, want := range map[time.Duration]protocol.Site{time.Second: 0, time.Minute: 1} {
		for seed := range uint64(30) {
			g := foundGroup(t, seed, smallLimits)
			g.a.loadTime = loadTime
			g.start(g.nodes...)
			g.await(2500*time.Millisecond, want.String()+" to lead", g.nodes[want].leads)
		}
	}
}

// b is first in turn, and lacks entries. If the others can pass those on, it may win after all.
func TestASuccessorWithAShortLogIsPassedOver(t *testing.T) {
	for seed := range uint64(10) {
		for _, offersArrive := range []bool{false, true} {
			g := newSeededGroup(t, seed)
			g.drop(func(_, to *node, m message) bool {
				return to == g.b && (isEntries(m) || !offersArrive && is[*consensus.LogOffer](m))
			})
			g.Run(300 * time.Millisecond)
			g.crash(g.a, g.c)
			g.await(800*time.Millisecond, "d to win, or b with d's log", func() bool { return g.d.own().Leads || offersArrive && g.b.own().Leads })
		}
	}
}

func TestALateCandidateDoesNotSplitTheVote(t *testing.T) {
	g := newGroup(t)
	g.crash(g.a, g.e)
	g.drop(func(_, to *node, m message) bool { return isElection(m) && to == g.b })
	g.Run(electionTimeout + turnInterval) // b is still standing when c's turn comes
	g.Filter = nil
	g.await(400*time.Millisecond, "b to lead", g.b.leads)
	g.require(g.terms[1] == g.terms[0]+1, "it took more than one vote")
}

func TestACandidateThatCannotWinIsNotAwaitedForEver(t *testing.T) {
	g := newGroup(t)
	g.crash(g.a, g.e)
	g.drop(func(_, to *node, m message) bool {
		s, ok := m.(*consensus.Signal)
		return ok && to == g.b && s.Type == pb.MsgPreVoteResp
	})
	g.await(electionTimeout+maxYield+400*time.Millisecond, "c to lead", g.c.leads)
}

func TestALostVoteCostsNoRound(t *testing.T) {
	g := newGroup(t)
	term, lost := g.a.own().Term, false
	g.drop(func(_, _ *node, m message) bool {
		s, ok := m.(*consensus.Signal)
		first := ok && !lost && s.Type == pb.MsgVoteResp
		lost = lost || first
		return first
	})
	g.crash(g.a, g.b)
	g.await(3*time.Second, "a leader", func() bool { return g.c.leads() || g.d.leads() || g.e.leads() })
	g.require(lost && g.c.own().Term == term+1, "lost a vote: %v; went from term %d to %d", lost, term, g.c.own().Term)
}

func TestReplicasDoNotBlameOthersForTheirOwnStall(t *testing.T) {
	g := newGroup(t)
	for range 20 { // as when all five share one starved machine
		stall := g.Between(500*time.Millisecond, 2*time.Second)
		for _, n := range g.nodes {
			n.host.Pause()
			g.After(stall+g.Between(0, 200*time.Millisecond), n.host.Resume)
		}
		g.Run(stall + time.Second)
	}
	g.require(len(g.terms) == 1, "there were %d elections", len(g.terms)-1)
}

func TestAReplicaThatHearsNoLeaderDisturbsNobody(t *testing.T) {
	g := newGroup(t)
	g.idle = true // so that b's log is good enough to win
	g.Run(2 * time.Second)
	g.drop(func(from, to *node, _ message) bool { return from == g.a && to == g.b })
	g.Run(5 * time.Second)
	g.Filter = nil
	g.awaitHealth(time.Second, g.b)
	g.require(g.a.leads() && len(g.terms) == 1, "there was an election")
}

func TestALeaderThatHearsNobodyStepsDown(t *testing.T) {
	g := newGroup(t)
	g.drop(func(_, to *node, _ message) bool { return to == g.a })
	t.Log("b led after", g.await(1500*time.Millisecond, "b to lead", g.b.leads))
	_, _, known := g.a.Leader()
	g.require(!g.a.leads() && !known, "a still believes in itself")
}

func TestALeaderWithAStuckDiskHandsOver(t *testing.T) {
	g := newGroup(t)
	g.a.host.Disk.SyncTime = time.Hour
	t.Log("b led after", g.await(time.Second, "b to lead", g.b.leads))
	g.Run(3 * steadyTime)
	g.require(g.b.leads() && len(g.terms) == 2, "the leadership went back to the stuck disk")
}

// Its own entries are small, so it commits on time. The requests that it cannot get are not.
func TestALeaderThatLosesLargePacketsIsReplaced(t *testing.T) {
	for _, links := range []func(...protocol.Node) world.Links{world.From, world.To} {
		g := foundGroup(t, 1, Limits{})
		g.start(g.nodes...)
		g.Run(2 * time.Second)
		g.DropLarge(links(g.a.host.Node), 1400)
		g.await(2*time.Second, "another leader", g.ledWithout(g.a))
		g.Run(time.Minute)
		g.require(len(g.terms) == 2, "the terms were %v", g.terms)
	}
}

func TestASourceWhoseLinkKeepsDroppingIsGivenUp(t *testing.T) {
	g := newGroup(t)
	g.archiveBytes = 4 << 10 // or the whole checkpoint may slip through before the link's losses can be known
	g.crash(g.e)
	g.Run(20 * time.Second)
	g.start(g.e)
	g.await(time.Second, "e to choose a source", func() bool { return g.e.said["fetching a checkpoint"] > 0 })
	source := g.nodes[g.e.source].host.Node
	g.Cut(g.Periodically(world.From(source).Towards(g.e.host.Node.Site), 110*time.Millisecond, 220*time.Millisecond))
	g.Limit(world.From(source).Towards(g.e.host.Node.Site), 20_000)
	g.await(3*time.Second, "e to catch up", g.e.votes)
	g.require(g.nodes[g.e.source].host.Node != source, "e kept to its source")
}

func TestALeaderThatCannotReachAFollowerMakesWayForOneThatCan(t *testing.T) {
	g := newGroup(t)
	g.Cut(world.From(g.a.host.Node).Towards(g.e.host.Node.Site))
	g.await(steadyTime+3*time.Second, "another leader", g.ledWithout(g.a))
	g.Run(time.Minute)
	g.require(len(g.terms) == 2 && len(g.e.toy.marks) > len(g.history)-10, "the terms were %v, and e has %d entries", g.terms, len(g.e.toy.marks))
}

func TestSlowDisksEverywhereStillElect(t *testing.T) {
	g := newGroup(t)
	g.crash(g.a, g.b)
	for _, n := range g.nodes {
		n.host.Disk.SyncTime = 1500 * time.Millisecond
	}
	g.Run(time.Second)
	g.awaitProgress(15 * time.Second)
}

func TestLeadershipDriftsBack(t *testing.T) {
	g := newGroup(t)
	g.restart(g.a)
	g.await(time.Second, "b to lead", g.b.leads)
	held := g.await(steadyTime+time.Second, "b to hand over", func() bool { return !g.b.leads() })
	g.require(held > steadyTime-time.Second, "b handed over after only %v", held)
	t.Log("nobody led for", g.await(200*time.Millisecond, "a to lead", g.a.leads))
}

func TestAFlappingSiteWaitsLongerEachTime(t *testing.T) {
	g := newGroup(t)
	var waited time.Duration
	for range 3 {
		heal := g.isolate(g.a)
		g.await(2*time.Second, "a to be replaced", func() bool { return g.b.leads() && !g.a.leads() })
		heal()
		wait := g.await(time.Minute, "a to lead again", g.a.leads)
		g.require(wait > waited*3/2, "a waited %v, after %v the time before", wait, waited)
		waited = wait
	}
}

func TestAFailedHandOverEndsTheTerm(t *testing.T) {
	g := newGroup(t)
	g.crash(g.b) // too lately for a to know
	g.a.host.Do(g.a.HandOver)
	g.await(1200*time.Millisecond, "c to lead", g.c.leads)
}

func TestHandOverIsForGood(t *testing.T) {
	g := newGroup(t)
	g.a.host.Do(g.a.HandOver)
	t.Log("nobody led for", g.await(200*time.Millisecond, "b to lead", g.b.leads))
	g.Run(2 * steadyTime)
	g.crash(g.b)
	g.await(time.Second, "c to lead", g.c.leads)
	site, term, known := g.e.Leader()
	g.require(known && site == 2 && term == g.terms[2], "e takes %s for the leader of term %d", site, term)
}

func TestAnEntryCostsOneFrameEachWay(t *testing.T) {
	g := newGroup(t)
	frames, before := 0, g.a.own().Last.Index
	g.drop(func(_, _ *node, m message) bool {
		if !is[*peers.Heartbeat](m) {
			frames++
		}
		return false
	})
	g.Run(10 * time.Second)
	perEntry := float64(frames) / float64(g.a.own().Last.Index-before) / (protocol.Sites - 1)
	g.require(perEntry < 2.05, "an entry costs %.2f frames for each follower", perEntry)
}

func TestTwoWrongClocksDoNotMoveTheAgreedTime(t *testing.T) {
	g := newGroup(t)
	truth := g.c.env.Wall
	g.a.host.ClockError, g.b.host.ClockError = time.Hour, 2*time.Hour
	for _, dead := range [][]*node{nil, {g.d, g.e}} {
		g.crash(dead...)
		g.Run(clockTimeout + time.Second)
		agreed, ok := g.a.AgreedTime()
		g.require(ok && !agreed.After(truth()) && truth().Sub(agreed) < 200*time.Millisecond, "agreed on %v at %v", agreed, truth())
	}
	g.crash(g.c)
	g.Run(clockTimeout + 100*time.Millisecond)
	_, ok := g.a.AgreedTime()
	g.require(!ok, "two clocks were enough")
}
