package sim

import (
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"kestrel.example/kestrel/internal/clustermap"
	"kestrel.example/kestrel/internal/coordinator"
	"kestrel.example/kestrel/internal/lab/check"
	"kestrel.example/kestrel/internal/lab/workload"
	"kestrel.example/kestrel/internal/lab/world"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/replica"
)

var anOperator = clustermap.Caller{Role: protocol.Operator, Name: "operator", Serial: "1"}

// A drama is a small cluster on the reference network, with the real map and 20 payments a second.
// It has no faults but those that its test makes. Set SIM_TRACE to see it.
type drama struct {
	*testing.T
	*run
	keeper *keeper
}

func newDrama(t *testing.T, seed uint64, change func(*plan)) drama {
	p := timedPlan(false)
	p.layout, p.coins, p.realMap = protocol.Layout{Validators: 1, Coordinators: 1, Shards: 1, PartBits: 2}, 2000, true
	p.changes = 1 // the nodes' maps may differ
	p.conditions.Straggling, p.ratedRate, p.coordinator = 0, 0, coordinator.Limits{}
	// As at the peak, a second of entries is more than a replica keeps in memory, and its disk keeps far more.
	p.replica = replica.Limits{TailBytes: 2 << 10}
	if change != nil {
		change(&p)
	}
	r := newRun(seed, Options{})
	if os.Getenv("SIM_TRACE") != "" {
		r.Trace = os.Stdout
	}
	t.Cleanup(r.Close)
	r.found(p, patience)
	r.traffic.connect(newProvider(r), rememberedPayments)
	d := drama{t, r, r.changer.(*operator).keeper}
	d.keeper.start(func(_, _ protocol.Goal) {})
	r.cluster.start()
	r.Run(3 * time.Second)
	r.every(50*time.Millisecond, func() bool {
		if r.traffic.generator.Active() < 50 && !r.traffic.stopped {
			r.traffic.do(workload.Pay(1, 1))
		}
		return !r.traffic.stopped
	})
	r.Run(time.Second)
	return d
}

func (d drama) expect(duty string, limit time.Duration, done func() bool) {
	d.Helper()
	if !d.RunUntil(limit, done) {
		d.violate("the cluster did not %s within %v:\n%s%s", duty, limit, d.changer, d.cluster)
	}
	if len(d.result.Violations) > 0 {
		d.Fatal(strings.Join(d.result.Violations, "\n"))
	}
}

// expectService requires that ten payments which are made now are all confirmed in time.
func (d drama) expectService(limit time.Duration) {
	d.Helper()
	left := 10
	for range left {
		d.traffic.generator.Start(workload.Pay(1, 1), time.Time{}, func(a *workload.Action) {
			if a.Payments[0].Outcome == check.Confirmed {
				left--
			}
		})
	}
	d.expect("confirm ten new payments", limit, func() bool { return left == 0 })
}

func (d drama) replica(role protocol.Role, site protocol.Site) *node {
	return d.cluster.byName[protocol.Node{Role: role, Site: site}]
}

// vanish cuts the power of whole sites.
func (d drama) vanish(sites ...int) (giveBack func()) {
	return powerCut.inject(d.injector, d.cluster.at(sites))
}

// Sites b and e vanish while a replica at d moves, so a, c and the new host complete the swap and go on.
// Before the map has put the new host in service, a and c vanish, and b and e return. Site d restarts, or the map stays without a majority.
func TestThreeSitesGoOnIfAMovedReplicaHasTheOnlyNewLog(t *testing.T) {
	for name, role := range map[string]protocol.Role{"coordinator": protocol.Coordinator, "shard": protocol.Shard, "without-the-map": protocol.Shard} {
		t.Run(name, func(t *testing.T) {
			d := newDrama(t, 1, nil)
			old := d.replica(role, 3)
			d.changer.(*operator).send(clustermap.Command{
				Verb: clustermap.Move, Token: "move", Caller: anOperator,
				Endpoints: map[protocol.Node]clustermap.Endpoint{old.Node: endpointOf(old.Node, "new")},
			})
			d.expect("begin the swap", patience, func() bool {
				return slices.ContainsFunc(d.keeper.latest.UnderWay(), func(j *clustermap.Job) bool { return j.Step == clustermap.Swapping })
			})
			arriving, resumeMap := d.replica(role, 3), freeze(d.replica(protocol.Map, 0)) // which holds the map up for a moment
			giveBack := d.vanish(1, 4)
			d.expect("give the new host its vote", patience, func() bool { return arriving.inspect().Replica.Votes() })
			d.World.Run(2 * time.Second)

			d.vanish(0, 2)
			resumeMap()
			if name == "without-the-map" {
				d.replica(protocol.Map, 3).Crash()
			} else {
				d.vanish(3)()
			}
			giveBack()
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
