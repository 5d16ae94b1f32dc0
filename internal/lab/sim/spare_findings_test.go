//go:build findings

package sim

import (
	"slices"
	"testing"
	"time"

	"kestrel.example/kestrel/internal/lab/world"
	"kestrel.example/kestrel/internal/protocol"
)

// A firewall parts all coordinators from the shard's replicas at the three sites that do not lead.
func TestNoSiteIsSparedIfOnlyItsShardsCanBeReached(t *testing.T) {
	loseWhatCanBeSpared(t, func(d drama, _ protocol.Site) {
		leading := d.injector.sitesByLeaders()[:2]
		d.Cut(world.Links(func(from, to protocol.Node) bool {
			return from.Role == protocol.Coordinator && to.Role == protocol.Shard && !slices.Contains(leading, int(to.Site))
		}).BothWays())
	})
}

// Bug 51. The status calls such a replica stuck, but /readyz and the metrics go by this field alone.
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
