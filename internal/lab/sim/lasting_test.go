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
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/replica"
)

var anOperator = clustermap.Caller{Role: protocol.Operator, Name: "operator", Serial: "1"}

// A drama is a small cluster on the reference network, with the real map and 20 payments a second.
// It has no faults but those that its test makes. With an even seed it has no durable anchors. Set SIM_TRACE to see it.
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
	if seed%2 == 0 {
		p.memoryAnchors = everySite
	}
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
