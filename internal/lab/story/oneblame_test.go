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
