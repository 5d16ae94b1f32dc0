//go:build long || tooling

package story

import (
	"testing"
	"time"

	"kestrel.example/kestrel/internal/protocol"
)

func TestABlockedPortCostsLittleMoreThanAFailover(t *testing.T) {
	r, load := newLoadedCluster(t)
	r.Cut(func(from, to protocol.Node) bool {
		return from.Role == protocol.Coordinator && from.Site == leadingSite && to.Role == protocol.Shard && to.Group == 0
	})
	r.World.Run(2500 * time.Millisecond)
	load.expect(t, 1500*time.Millisecond, 0, 1, 2, 3, 4)
}

// The fault is at all five sites, so no change of leader can help.
func TestTheLeadGoesRoundSlowlyWhileNoShardGetsOrders(t *testing.T) {
	r := newGatheredCluster(t)
	r.Filter = func(_, _ protocol.Node, frame []byte) bool { return protocol.KindOf(frame) != protocol.KindOrders }
	swap := r.swap(r.coins[1:2], coins{r.coin(100)})
	terms := func() (sum uint64) {
		for _, node := range layout.Nodes(protocol.Coordinator) {
			if node.Site == leadingSite {
				sum += r.member(node).ReplicaReport().Term
			}
		}
		return sum
	}
	r.submit(swap)
	r.World.Run(time.Minute)
	shard := r.member(protocol.Node{Role: protocol.Shard, Group: layout.ShardOf(&r.coins[1])})
	before, shardBefore := terms(), shard.ReplicaReport().Term
	if r.World.Run(time.Minute); terms()-before > 12 {
		t.Errorf("the leader changed %d times in the second minute", terms()-before)
	}
	if changes := shard.ReplicaReport().Term - shardBefore; changes > 12 {
		t.Errorf("the shard's leader changed %d times in the second minute", changes)
	}
	r.Filter = nil
	r.World.Run(2 * time.Second)
	if answer := r.submit(swap); answer != protocol.Confirmed {
		t.Errorf("once the fault had ended the answer was %d", answer)
	}
}

// Neither stop is long enough to count, but the second hides the votes that end the first.
func TestALeaderDoesNotAddItsOwnStallToAShardsSilence(t *testing.T) {
	const stop = 240 * time.Millisecond
	r, _ := newLoadedCluster(t)
	leader := protocol.Node{Role: protocol.Coordinator, Site: leadingSite}
	term := r.member(leader).ReplicaReport().Term
	for range 10 {
		for _, node := range []protocol.Node{{Role: protocol.Shard, Site: leadingSite}, leader} {
			r.Host(node).Pause()
			r.After(stop, r.Host(node).Resume)
			r.World.Run(stop * 3 / 4)
		}
		r.World.Run(400 * time.Millisecond)
	}
	if r.member(leader).ReplicaReport().Term != term {
		t.Error("the coordinator's leader made way")
	}
}
