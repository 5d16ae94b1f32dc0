//go:build long || tooling

package sim

import (
	"slices"
	"testing"
	"time"

	"kestrel.example/kestrel/internal/lab/workload"
	"kestrel.example/kestrel/internal/lab/world"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/replica"
)

// One faulty site, which leads a shard and no coordinator. Its heartbeats pass, so its log commits.
// The other four sites are well, and must not wait for it.
func TestAShardsLeaderThatCannotServeIsReplaced(t *testing.T) {
	for name, lost := range map[string]func(frame []byte) bool{
		"large-frames": func(frame []byte) bool { return len(frame) > 2000 }, // a path that carries a padded heartbeat, and no jumbo packet
		"testimonies":  func(frame []byte) bool { return protocol.KindOf(frame) == protocol.KindTestimony },
	} {
		t.Run(name, func(t *testing.T) {
			d := newDrama(t, 1, func(p *plan) {
				p.gathered, p.leaders, p.coins, p.replica = false, []int{2, 1}, 20_000, replica.Limits{}
			})
			shard := d.cluster.groups[1]
			site := shard[slices.IndexFunc(shard, (*node).leads)].Node.Site
			if d.replica(protocol.Coordinator, site).leads() {
				t.Fatalf("site %s leads both groups, though they prefer different ones", site)
			}
			inward := world.FromSite(site).Reversed()
			d.cluster.intercept(func(from, to protocol.Node, frame []byte) bool { return inward(from, to) && lost(frame) })
			d.every(200*time.Millisecond, func() bool {
				for i := 0; i < 200 && d.traffic.generator.Active() < 1000; i++ {
					d.traffic.do(workload.Pay(1, 1))
				}
				return true
			})
			d.World.Run(20 * time.Second)
			d.expectService(patience)
		})
	}
}

// Two faulty sites: e is dead, and the site that leads has lost its link to a third, whose replicas then restart.
// A queue grows on the way out of the leading site, until it holds six seconds.
func TestPaymentsGoOnBesideALateLeaderAndARestartedSite(t *testing.T) {
	for name, restart := range map[string]bool{"running": false, "restarted": true} {
		t.Run(name, func(t *testing.T) {
			d := newDrama(t, 1, nil)
			sites := d.injector.sitesByLeaders()
			late := world.FromSite(protocol.Site(sites[0]))
			d.vanish(sites[4])
			d.Cut(late.Towards(protocol.Site(sites[3])).BothWays())
			if restart {
				d.vanish(sites[3])()
			}
			for range 60 {
				d.Delay(late, 100*time.Millisecond)
				d.World.Run(300 * time.Millisecond)
			}
			d.World.Run(time.Minute)
			d.expectService(waitLimit)
		})
	}
}
