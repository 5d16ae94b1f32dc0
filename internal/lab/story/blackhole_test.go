package story

import (
	"testing"
	"time"

	"kestrel.example/kestrel/internal/base/timing"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/validator/dispatch"
)

// Bug 4400. A site that loses only large frames follows well, and leads well while nobody pays.

// leadsAnyGroup reports whether a coordinator or a shard is led from a site.
func (r *cluster) leadsAnyGroup(site protocol.Site) bool {
	for _, node := range layout.Nodes(protocol.Coordinator, protocol.Shard) {
		if node.Site == site && r.member(node).Leads() {
			return true
		}
	}
	return false
}

func (r *cluster) dropLargeFramesFrom(site protocol.Site) {
	r.DropLarge(func(from, to protocol.Node) bool { return from.Site == site && to.Site != site }, 2000) // a padded heartbeat still passes
}

func TestASiteWhoseOwnRequestsAreLostDoesNotDrawTheLeadToItself(t *testing.T) {
	r := newGatheredCluster(t)
	r.dropLargeFramesFrom(successorSite)
	var outputs coins
	for range 500 {
		outputs = append(outputs, r.coin(0))
	}
	host := r.Host(validator.At(successorSite))
	for range 10 {
		swap := r.swap(coins{r.coin(0)}, outputs)
		host.Do(func() {
			host.Process().(*dispatch.Dispatcher).Submit([]protocol.Swap{swap}, func(int, protocol.Answer) {}, nil)
		})
		if r.RunUntil(timing.Settle, func() bool { return r.leadsAnyGroup(successorSite) }) {
			t.Fatal("the faulty site leads")
		}
	}
}

func TestASiteThatHasFailedStandsLastUntilItsLargeFramesArrive(t *testing.T) {
	r := newGatheredCluster(t)
	r.dropLargeFramesFrom(leadingSite)
	r.requirePayment(500, timing.Recover)
	r.World.Run(time.Minute)
	var failed []protocol.Node
	for _, node := range layout.Nodes(protocol.Coordinator, protocol.Shard) {
		if node.Site != leadingSite && r.member(node).Leads() {
			failed = append(failed, node.At(leadingSite))
			r.Host(node).Kill()
		}
	}
	r.World.Run(timing.Settle)
	if len(failed) == 0 {
		t.Fatal("no group has left the faulty site")
	}
	for _, node := range failed {
		if r.member(node).Leads() {
			t.Errorf("%s leads again", node)
		}
	}
}
