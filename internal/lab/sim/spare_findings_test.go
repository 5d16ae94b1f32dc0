//go:build findings

package sim

import (
	"slices"
	"testing"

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
