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

// newBlamingDrama has five groups. A large payment settles only while none of them is led from a faulty site.
func newBlamingDrama(t *testing.T, seed uint64, faulty *protocol.SiteSet) drama {
	d := newDrama(t, seed, func(p *plan) { p.layout.Coordinators, p.layout.Shards, p.gathered = 2, 3, seed%3 == 0 })
	d.cluster.intercept(func(from, to protocol.Node, frame []byte) bool {
		return protocol.KindOf(frame) == protocol.KindVotes && (faulty.Has(from.Site) || faulty.Has(to.Site))
	})
	return d
}

// twoSites gives each of the ten pairs to one of ten seeds.
func twoSites(seed uint64) protocol.SiteSet {
	return protocol.SetOf(protocol.Site(seed%protocol.Sites), protocol.Site((seed+1+seed/protocol.Sites%2)%protocol.Sites))
}

func (d drama) expectLargePayments() {
	left, began := 10, d.Now()
	for range left {
		d.traffic.generator.Start(workload.Pay(5, 5), time.Time{}, func(*workload.Action) { left-- })
	}
	d.expect("settle ten payments", doubtLimit, func() bool { return left == 0 })
	d.Log("they took", d.Now()-began)
}

// Bug 750. While all sites are faulty, each group also loses a leader, so that their terms no longer begin together.
func TestGroupsMeetHoweverLongTheyHaveBlamedOneAnother(t *testing.T) {
	for seed := range uint64(10) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			var faulty protocol.SiteSet
			d := newBlamingDrama(t, seed, &faulty)
			faulty = everySite
			d.World.Run(40 * time.Second)
			for _, group := range d.cluster.groups {
				if at := slices.IndexFunc(group, (*node).leads); at >= 0 {
					resume := pause.inject(d.injector, group[at:at+1])
					d.World.Run(d.Between(time.Second, 3*time.Second))
					resume()
				}
			}
			faulty = twoSites(seed)
			d.expectLargePayments()
		})
	}
}
