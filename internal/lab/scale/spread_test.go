//go:build long

package scale

import (
	"testing"
	"time"

	"kestrel.example/kestrel/internal/ops/cluster"
	"kestrel.example/kestrel/internal/protocol"
)

// Bug 501. The shard's new leader was still reading its backlog, and its followers said that it was on time.
func TestOneSlowShardMovesNoOtherSpreadLeader(t *testing.T) {
	const rate, seconds = 50_000, 12
	r := newTrial(t, protocol.Layout{Validators: 1, Coordinators: 5, Shards: 5}, cluster.Spread, seconds*rate*coinsEach)
	r.startLoad(rate)
	r.Run(settling)
	slow := protocol.Node{Role: protocol.Shard}
	before := r.Host(slow).Processor.Bytes
	r.Run(time.Second)
	needed := r.Host(slow).Processor.Bytes - before
	for site := range protocol.Site(protocol.Sites) {
		r.Host(slow.At(site)).Processor.BytesPerSecond = needed / 2
	}
	led := map[protocol.Node]protocol.SiteSet{}
	r.Filter = func(from, to protocol.Node, frame []byte) bool {
		if kind := protocol.KindOf(frame); from.Role != to.Role && (kind == protocol.KindOrders || kind == protocol.KindVotes) {
			led[from.At(0)] |= protocol.SetOf(from.Site)
		}
		return true
	}
	confirmed := r.confirmed
	r.Run(8 * time.Second)
	perSecond := (r.confirmed - confirmed) / 8
	if t.Log(perSecond, "payments a second settled"); perSecond > rate*3/4 || perSecond < rate/5 {
		t.Error("the shard did not set the pace")
	}
	for group, sites := range led {
		if group != slow && sites.Len() > 1 {
			t.Errorf("the group of %s was led from %d sites", group, sites.Len())
		}
	}
}

func TestAShardThatGetsNoOrdersMovesNoneOfManyCoordinators(t *testing.T) {
	const rate, seconds = 2000, 10
	r := newTrial(t, protocol.Layout{Validators: 1, Coordinators: 5, Shards: 2}, cluster.Spread, seconds*rate*coinsEach)
	led := map[protocol.Node]protocol.SiteSet{}
	var deaf protocol.SiteSet // the replica of the first shard
	r.Filter = func(from, to protocol.Node, frame []byte) bool {
		kind := protocol.KindOf(frame)
		if from.Role != to.Role && (kind == protocol.KindOrders || kind == protocol.KindVotes) {
			led[from.At(0)] |= protocol.SetOf(from.Site)
		}
		return to.Role != protocol.Shard || to.Group != 0 || !deaf.Has(to.Site) || kind != protocol.KindOrders && kind != protocol.KindRelay
	}
	r.startLoad(rate)
	r.Run(settling)
	first := protocol.Node{Role: protocol.Shard}
	if deaf = led[first]; deaf.Len() != 1 {
		t.Fatalf("the shard was led from %d sites before the fault", deaf.Len())
	}
	r.Run(3 * time.Second)
	for group, sites := range led {
		if moved := sites.Len() > 1; moved != (group == first) {
			t.Errorf("the group of %s was led from %d sites", group, sites.Len())
		}
	}
}
