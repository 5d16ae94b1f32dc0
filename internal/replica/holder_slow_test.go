//go:build long || tooling

package replica

import (
	"fmt"
	"testing"
	"time"

	"kestrel.example/kestrel/internal/lab/world"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/replica/peers"
)

// Each of these faults leaves b's heartbeats alone, and lets no offer of its log through in three seconds.
func TestAGroupWaitsForAHolderThatCannotPassItsLogOn(t *testing.T) {
	for name, fault := range map[string]func(g *group, from world.Links){
		"lane":  func(g *group, from world.Links) { g.loseLane(from, protocol.Ordered) },
		"large": func(g *group, from world.Links) { g.DropLarge(from, 1800) },
		"late": func(g *group, from world.Links) {
			g.loseLane(from, protocol.Ordered)
			g.Delay(from, 700*time.Millisecond)
		},
		"thin": func(g *group, from world.Links) { g.Limit(from, 128<<10).DropsStale = true },
	} {
		for _, loadTime := range []time.Duration{0, time.Hour} {
			t.Run(fmt.Sprint(name, loadTime), func(t *testing.T) {
				g := foundGroup(t, 1, Limits{})
				holder{group: g, burstBytes: 300 << 10, entryBytes: 300 << 10}.lose()
				fault(g, world.From(g.b.host.Node))
				g.b.loadTime = loadTime
				g.start(g.b, g.c)
				g.awaitWithA(10 * time.Second)
			})
		}
	}
}

// Bug 123. The holder's link is up half of the time, and never down for more than a twentieth of a second.
// But it flaps in step with the heartbeats, so that all of those may meet it down. The rig fails if an entry is lost.
func TestAGroupWaitsForAHolderWhoseLinkFlapsInStepWithItsHeartbeats(t *testing.T) {
	for phase := time.Duration(0); phase < peers.HeartbeatInterval; phase += 5 * time.Millisecond {
		t.Run(fmt.Sprint(phase), func(t *testing.T) {
			g := foundGroup(t, 1, Limits{})
			holder{group: g, burstBytes: 100, entryBytes: 100}.lose()
			g.flap(g.b, peers.HeartbeatInterval/2)
			g.Run(phase)
			g.start(g.b, g.c)
			g.awaitWithA(10 * time.Second)
		})
	}
}

// b is sound apart from the length of its links. The rig fails if an entry is lost.
func TestAGroupWaitsForAHolderWhoseRoundTripsTakeSeconds(t *testing.T) {
	for _, roundTrip := range []time.Duration{2200 * time.Millisecond, 3 * time.Second, 3600 * time.Millisecond} {
		t.Run(fmt.Sprint(roundTrip), func(t *testing.T) {
			g := foundGroup(t, 1, Limits{})
			holder{group: g, burstBytes: 4 << 10, entryBytes: 1 << 10}.lose()
			g.Delay(world.From(g.b.host.Node).BothWays(), roundTrip/2)
			g.restart(g.d, g.e) // or their first heartbeats would have been on their way before the delay
			g.start(g.b, g.c)
			g.awaitWithA(5 * roundTrip)
		})
	}
}

// Bug 127. Only c and d are faulty: they are cut off from a and b, and d's disk has gone back. Site e is sound, and is still catching up.
// It hears a and b, learns of a later term by way of c, and then hears nothing of d.
func TestASiteThatLagsHelpsNoRevertedReplicaToElect(t *testing.T) {
	for seed := range uint64(10) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			g := foundGroup(t, seed, Limits{})
			g.start(g.nodes...)
			g.await(time.Second, "the first leader", g.a.leads)
			g.idle = true
			g.Run(time.Second)
			heal := g.isolate(g.e)
			for range 200 {
				g.a.host.Do(func() { g.a.toy.propose(32 << 10) })
				g.Run(10 * time.Millisecond)
			}
			g.Run(time.Second)
			image, before := g.d.host.Disk.Image(), len(g.history)
			healC := g.isolate(g.c)
			g.a.host.Do(func() { g.a.toy.propose(10) })
			g.await(time.Second, "the commit", func() bool { return len(g.history) > before })
			g.d.host.Disk.RollBack(image)
			g.Cut(world.From(g.d.host.Node, g.c.host.Node).Towards(0, 1))
			g.Cut(world.From(g.a.host.Node, g.b.host.Node).Towards(2, 3))
			g.Limit(world.To(g.e.host.Node), 1<<20)
			healC()
			heal()
			g.Run(100 * time.Millisecond)
			g.start(g.d)
			g.Run(2500 * time.Millisecond)

			g.Cut(world.From(g.d.host.Node).Towards(4))
			g.a.host.Pause()
			g.After(time.Second, g.a.host.Resume)
			g.Run(time.Second)
			g.idle = false
			g.awaitProgress(30 * time.Second)
			g.Run(3 * time.Second)
		})
	}
}
