package story

import (
	"fmt"
	"testing"

	"kestrel.example/kestrel/internal/base/timing"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/protocol/release"
	"kestrel.example/kestrel/internal/validator/dispatch"
)

// Bug 1170. The faulty sites get every first trial, since those have at most 9 KiB.
func TestALargePaymentSettlesThoughItsLeaderLosesOnlyFramesLargerThanATrial(t *testing.T) {
	for _, faulty := range []protocol.SiteSet{protocol.SetOf(leadingSite), protocol.SetOf(leadingSite, successorSite)} {
		t.Run(fmt.Sprint(faulty.Len(), " sites"), func(t *testing.T) {
			r, topology := newGatheredCluster(t), layout.Topology()
			topology.Level = release.Guards
			for _, node := range layout.Nodes(protocol.Validator) {
				r.Host(node).Process().(*dispatch.Dispatcher).SetTopology(&topology)
			}
			r.World.Run(timing.Recover) // a level is not used at once
			r.Filter = func(_, to protocol.Node, frame []byte) bool { return !faulty.Has(to.Site) || len(frame) < 10<<10 }
			r.keepAsking()
			r.requirePayment(500, timing.Recover)
		})
	}
}
