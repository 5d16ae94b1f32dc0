package replica

import (
	"slices"
	"testing"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"kestrel.example/kestrel/internal/lab/world"
	"kestrel.example/kestrel/internal/replica/consensus"
	"kestrel.example/kestrel/internal/replica/peers"
	"kestrel.example/kestrel/internal/replica/storage"
)

// The traps are those of the design for failover; see journal/one-verdict.md.

// The leader's frames begin to arrive again just as the followers have granted their pre-votes.
func TestFailoverTrap9AFollowerThatBacksACandidateKeepsItsLog(t *testing.T) {
	for seed := range uint64(10) {
		g := newSeededGroup(t, seed)
		granted := map[*node]bool{}
		g.drop(func(from, to *node, m message) bool {
			if s, ok := m.(*consensus.Signal); ok && s.Type == pb.MsgPreVoteResp && !s.Reject {
				granted[from] = true
			}
			return from == g.a && !granted[to] || to == g.a && !is[*peers.Heartbeat](m)
		})
		before, began := g.a.own().Term, g.a.own().Last.Index
		g.await(time.Second, "pre-votes", func() bool { return granted[g.c] && granted[g.d] })
		for _, n := range []*node{g.c, g.d, g.e} { // as the entries would that had been held up
			last := n.own().Last
			late := &consensus.Entries{Leader: g.a.id(), Term: before, Commit: began}
			late.Run.After, late.Run.Entries = last, append(late.Run.Entries, storage.Entry{Term: before, Kind: uint8(consensus.Check)})
			if granted[n] {
				g.Deliver(g.a.host.Node, n.host.Node, encode(late))
			}
		}
		g.await(200*time.Millisecond, "b to lead", g.b.leads)
		g.require(g.b.own().Term == before+1, "it took more than one vote")
	}
}

// Only b hears the others' complaints. It must not be left alone without a leader.
func TestFailoverTrap14AFollowerThatAloneCountsThreeComplaintsEndsTheTerm(t *testing.T) {
	g := newGroup(t)
	before := g.a.own().Term
	g.Delay(world.From(g.a.host.Node), 200*time.Millisecond)
	g.drop(func(from, to *node, m message) bool {
		h, ok := m.(*peers.Heartbeat)
		return ok && h.Complaint != 0 && h.Term == before && to != g.b
	})
	g.await(3*time.Second, "another to lead", g.ledWithout(g.a))
	g.awaitHealth(time.Second, g.b)
}

// Package rejoin enforces its rules in the pre-vote, so only a named successor may go without one.
func TestFailoverTrap16AnEvictionIsFollowedByAPreVote(t *testing.T) {
	g := newGroup(t)
	g.Delay(world.From(g.a.host.Node), 300*time.Millisecond)
	g.drop(func(_, _ *node, m message) bool {
		s, ok := m.(*consensus.Signal)
		if ok && s.Type == pb.MsgVote {
			g.failf("votes were asked for, though no pre-vote was granted")
		}
		return ok && s.Type == pb.MsgPreVoteResp
	})
	g.Run(3 * time.Second)
	g.require(g.b.hasSaid(EvictingMessage) || g.c.hasSaid(EvictingMessage), "nobody evicted the leader")
}

// A blackout of 250 ms can be a silence of 350. The pre-vote's round trip is that margin.
func TestFailoverTrap11NoPhaseOfABlackoutCausesAnElection(t *testing.T) {
	for phase := time.Duration(0); phase < peers.HeartbeatInterval; phase += 5 * time.Millisecond {
		g := newGroup(t)
		g.idle = true
		g.Run(2*time.Second + phase)
		heal := g.Isolate(g.a.host.Node)
		g.Run(250 * time.Millisecond)
		heal()
		g.Run(time.Second)
		g.require(g.a.leads() && len(g.terms) == 1, "at phase %v there was an election", phase)
	}
}

// Their debts for it have lapsed, and the other two are too few.
func TestFollowersThatHaveLongNotHeardTheLeaderComplain(t *testing.T) {
	g := newGroup(t)
	out := world.From(g.a.host.Node)
	g.Cut(out.Towards(g.d.host.Node.Site, g.e.host.Node.Site))
	g.Run(3 * time.Second)
	g.Delay(out, 200*time.Millisecond)
	g.await(2*time.Second, "another to lead", g.ledWithout(g.a))
}

// Patience excuses it a debt, so its entries must not count as word from it.
func TestAThirdLeaderWhoseHeartbeatsStopIsReplacedToo(t *testing.T) {
	g := newGroup(t)
	leader := g.a
	for range 2 {
		heal := g.Isolate(leader.host.Node)
		g.await(3*time.Second, "another to lead", g.ledWithout(leader))
		heal()
		g.Run(300 * time.Millisecond)
		leader = g.nodes[slices.IndexFunc(g.nodes, (*node).leads)]
	}
	g.drop(func(from, _ *node, m message) bool { return from == leader && is[*peers.Heartbeat](m) })
	g.await(3*time.Second, "another to lead", g.ledWithout(leader))
}
