//go:build long

package story

import (
	"testing"
	"time"

	"kestrel.example/kestrel/internal/protocol"
)

func TestUnderLoadAShardThatGetsNoOrdersTakesNoOtherAlong(t *testing.T) {
	r, _ := newLoadedCluster(t)
	r.World.Run(time.Second)
	deaf := protocol.Node{Role: protocol.Shard, Site: leadingSite}
	before := r.termOf(protocol.Shard, 0)
	r.Filter = func(_, to protocol.Node, frame []byte) bool {
		kind := protocol.KindOf(frame)
		return to != deaf || kind != protocol.KindOrders && kind != protocol.KindRelay
	}
	r.expectNoElection([]protocol.Node{{Role: protocol.Shard, Group: 1}}, func() { r.World.Run(3 * time.Second) })
	if r.termOf(protocol.Shard, 0) == before {
		t.Error("the shard that gets no orders has kept its leader")
	}
}

// Bug 3100. That replica says that its group has no leader, which would excuse the source.
func TestASourceThatLosesItsChunksMakesWayThoughAReplicaOfTheDestinationIsCutOff(t *testing.T) {
	r, cutOff := newGatheredCluster(t), shardNumber(third).At(0)
	r.Filter = func(from, to protocol.Node, frame []byte) bool {
		kind := protocol.KindOf(frame)
		if kind.IsRaft() {
			return from != cutOff && to != cutOff
		}
		return from != shardNumber(right).At(leadingSite) || to.Role != protocol.Shard || kind == protocol.KindProbe
	}
	r.World.Run(time.Second)
	before := r.termOf(protocol.Shard, right)
	r.beginDrain()
	if !r.RunUntil(20*time.Second, func() bool { return r.termOf(protocol.Shard, right) > before }) {
		t.Error("the source has kept its leader")
	}
}
