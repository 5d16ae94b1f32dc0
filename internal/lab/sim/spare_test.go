//go:build long || tooling

package sim

import (
	"slices"
	"testing"
	"time"

	"kestrel.example/kestrel/internal/lab/check"
	"kestrel.example/kestrel/internal/lab/workload"
	"kestrel.example/kestrel/internal/lab/world"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/protocol/health"
)

func loseWhatCanBeSpared(t *testing.T, strike func(d drama, site protocol.Site)) drama {
	d := newDrama(t, 1, nil)
	sites := d.injector.sitesByLeaders()
	strike(d, protocol.Site(sites[3]))
	strike(d, protocol.Site(sites[4]))
	d.World.Run(10 * time.Second)
	var reports []health.Report
	for _, n := range d.cluster.nodes {
		reports = append(reports, n.report())
	}
	for i, r := range reports { // as "kestrel status" has the nodes ping each other
		reports[i].Unreached = slices.DeleteFunc(r.MayNeed(reports), func(n protocol.Node) bool { return d.cluster.nodes[i].Pings(n, protocol.PingBytes(r.Node, n)) })
	}
	status := d.keeper.latest.Diagnose(reports)
	t.Log(sites, status.Level, status.SitesToSpare, status.Summary, status.Problems)
	d.vanish(sites[:status.SitesToSpare]...)
	d.expectService(patience)
	return d
}

// The status calls such a replica stuck, but /readyz and the metrics go by this field alone.
func TestAReplicaWhoseDiskHangsIsNotReady(t *testing.T) {
	d := newDrama(t, 1, nil)
	struck := d.cluster.at(d.injector.sitesByLeaders()[4:])
	hungDisk.inject(d.injector, struck)
	d.World.Run(10 * time.Second)
	for _, n := range struck {
		if r := n.report(); r.Ready && r.Replica != nil && r.Replica.Stuck {
			t.Errorf("%s says that it is ready", r.Node)
		}
	}
}

// A firewall parts all coordinators from the shard's replicas at the three sites that do not lead.
func TestNoSiteIsSparedIfOnlyItsShardsCanBeReached(t *testing.T) {
	loseWhatCanBeSpared(t, func(d drama, _ protocol.Site) {
		leading := d.injector.sitesByLeaders()[:2]
		d.Cut(world.Links(func(from, to protocol.Node) bool {
			return from.Role == protocol.Coordinator && to.Role == protocol.Shard && !slices.Contains(leading, int(to.Site))
		}).BothWays())
	})
}

func TestNoSiteIsSparedIfOnlyItsCoordinatorsCanBeReached(t *testing.T) {
	loseWhatCanBeSpared(t, func(d drama, _ protocol.Site) {
		leading := d.injector.sitesByLeaders()[:2]
		d.Cut(world.Links(func(from, to protocol.Node) bool {
			return from.Role == protocol.Validator && to.Role == protocol.Coordinator && !slices.Contains(leading, int(to.Site))
		}).BothWays())
	})
}

// The paths among the three sites that lead nothing lose jumbo packets, and so carry no large payment.
func TestNoSiteIsSparedIfTheOthersLoseJumboPacketsAmongThemselves(t *testing.T) {
	d := loseWhatCanBeSpared(t, func(d drama, _ protocol.Site) {
		leading := d.injector.sitesByLeaders()[:2]
		d.DropLarge(func(from, to protocol.Node) bool {
			return from.Site != to.Site && !slices.Contains(leading, int(from.Site)) && !slices.Contains(leading, int(to.Site))
		}, 2000)
	})
	confirmed := false
	d.traffic.generator.Start(workload.Pay(1, 300), time.Time{}, func(a *workload.Action) { confirmed = a.Payments[0].Outcome == check.Confirmed })
	d.expect("confirm a large payment", patience, func() bool { return confirmed })
}
