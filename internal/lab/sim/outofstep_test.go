//go:build long

package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"kestrel.example/kestrel/internal/lab/workload"
	"kestrel.example/kestrel/internal/protocol"
)

// Bug 685. Two sites lose the shards' votes, and a payment settles only while none of five groups is led from either.
func TestGroupsThatBlameOneAnotherMeetAtASoundSite(t *testing.T) {
	for seed := range uint64(40) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			d := newDrama(t, seed, func(p *plan) { p.layout.Coordinators, p.layout.Shards, p.gathered = 2, 3, seed%3 == 0 })
			leader := d.cluster.groups[0][slices.IndexFunc(d.cluster.groups[0], (*node).leads)].Node.Site
			faulty := protocol.SetOf(leader, (leader+1+protocol.Site(d.Rand.IntN(protocol.Sites-1)))%protocol.Sites)
			d.cluster.intercept(func(from, to protocol.Node, frame []byte) bool {
				return protocol.KindOf(frame) == protocol.KindVotes && (faulty.Has(from.Site) || faulty.Has(to.Site))
			})
			left := 10
			for range left {
				d.traffic.generator.Start(workload.Pay(5, 5), time.Time{}, func(*workload.Action) { left-- })
			}
			d.expect("settle ten payments", doubtLimit, func() bool { return left == 0 })
		})
	}
}
