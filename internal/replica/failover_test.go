package replica

import (
	"fmt"
	"testing"
	"time"

	"kestrel.example/kestrel/internal/lab/world"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/replica/peers"
)

// Otherwise groups would fail over to different sites, by the luck of their last packets.
func TestTheFirstInTurnIsHandedWhatItLacks(t *testing.T) {
	for _, evicted := range []bool{false, true} {
		t.Run(fmt.Sprint("evicted ", evicted), func(t *testing.T) {
			g := newGroup(t)
			if evicted {
				g.a.host.Disk.SyncTime = time.Hour
				g.await(time.Second, "a to be late", func() bool { return g.a.own().Delay > 500*time.Millisecond })
			}
			g.drop(func(from, to *node, m message) bool { return from == g.a && to == g.b && isEntries(m) })
			if g.Run(100 * time.Millisecond); !evicted {
				g.crash(g.a)
			}
			g.await(1200*time.Millisecond, "another leader", g.ledWithout(g.a))
			g.require(g.b.leads(), "b was passed over")
		})
	}
}

// d and e return after a long absence, just when c has failed. Nothing can commit until one of them has caught up.
func TestTrap40ALeaderWaitsForTheFollowersThatItNeeds(t *testing.T) {
	for name, limits := range map[string]Limits{"from the log": {ChunkBytes: 4 << 10}, "from a checkpoint": {LogBytes: 256 << 10, ChunkBytes: 4 << 10}} {
		t.Run(name, func(t *testing.T) {
			g := foundGroup(t, 1, limits)
			g.archiveBytes = 64 << 10
			g.start(g.nodes...)
			g.Run(2 * time.Second)
			g.crash(g.d, g.e)
			for range 1000 {
				g.a.host.Do(func() { g.a.toy.propose(1000) })
				g.Run(20 * time.Millisecond)
			}
			g.crash(g.c)
			g.Limit(world.To(g.d.host.Node), 100_000)
			g.Limit(world.To(g.e.host.Node), 100_000)
			g.start(g.d, g.e)
			g.await(5*time.Second, "an election", func() bool { return g.a.own().Term > g.terms[0] && g.a.own().Leads || g.b.own().Leads })
			term := max(g.a.own().Term, g.b.own().Term)
			took := g.await(time.Minute, "a leader", func() bool { return len(g.terms) > 1 })
			g.require(took > 5*time.Second, "catching up took only %v", took)
			g.require(g.terms[1] == term, "the leader of term %d did not last", term)
		})
	}
}

func TestHealingAPartitionEvictsNobody(t *testing.T) {
	for seed := range uint64(20) {
		g := foundGroup(t, seed, Limits{})
		g.start(g.nodes...)
		g.Run(3 * time.Second)
		for site := range protocol.Site(protocol.Sites) {
			g.Limit(world.FromSite(site), 200_000)
		}
		heal := g.isolate(g.d, g.e)
		g.Run(g.Between(time.Second, 20*time.Second))
		heal()
		g.awaitHealth(10*time.Second, g.d, g.e)
		g.Run(5 * time.Second)
		g.require(len(g.terms) == 1, "there was an election")
	}
}

// The leader stops applying in the middle of a run of entries, of which the Raft library learns only at its end.
func TestALeaderWithASlowProcessorChangesItsMembers(t *testing.T) {
	g, slow := newTimedGroup(t)
	g.openLoop = false
	for _, n := range g.nodes[:4] {
		slow[n], n.host.Disk.SyncTime = 55*time.Millisecond, 200*time.Millisecond // so entries are committed in runs
	}
	for range 5 {
		g.wipe(g.e)
		g.awaitHealth(time.Minute, g.e)
	}
}

// Its heartbeats pass, so only leading would otherwise show that it cannot deliver entries.
func TestThePreferredSiteMustShowThatItCanDeliverEntries(t *testing.T) {
	for name, spoil := range map[string]func(*group){
		"its lane for entries is stuck": func(g *group) { g.loseLane(world.From(g.a.host.Node), protocol.Ordered) },
		"its jumbo packets are lost":    func(g *group) { g.DropLarge(world.From(g.a.host.Node), 8500) },
	} {
		t.Run(name, func(t *testing.T) {
			g := newGroup(t)
			spoil(g)
			g.restart(g.a)
			g.Run(3 * (demotionTime + steadyTime))
			g.require(g.b.leads() && len(g.terms) == 2, "the terms were %v", g.terms)
		})
	}
}

// As when a black hole has swallowed a padded heartbeat, and so blocks that connection, while small entries pass on theirs.
func TestALeaderWhoseHeartbeatsStopIsReplacedThoughItsEntriesArrive(t *testing.T) {
	g := newGroup(t)
	g.crash(g.e)
	g.drop(func(from, _ *node, m message) bool { return from == g.a && is[*peers.Heartbeat](m) })
	g.await(1200*time.Millisecond, "another leader", g.ledWithout(g.a))
}
