package story

import (
	"testing"
	"time"

	"kestrel.example/kestrel/internal/node/roles"
	"kestrel.example/kestrel/internal/protocol"
)

// The stories in this file are about leaders whose logs commit on time, and who yet keep payments waiting.

// successorSite leads after leadingSite.
const successorSite protocol.Site = 1

func newGatheredCluster(t *testing.T) *cluster {
	return newClusterWith(t, roles.Config{Ranking: [protocol.Sites]protocol.Site{leadingSite, successorSite, 3, 0, 4}})
}

func (r *cluster) requirePayment(outputs int, limit time.Duration) {
	r.Helper()
	var made coins
	for range outputs {
		made = append(made, r.coin(100/uint64(outputs)))
	}
	if answer, took := r.insist(r.coins[1:2], made, limit); answer != protocol.Confirmed || took > limit {
		r.Fatalf("after %v the answer is %d", took, answer)
	}
}

func TestTheLeadPassesOverAFollowerThatReachesShardsOnlyWithSmallFrames(t *testing.T) {
	r := newGatheredCluster(t)
	r.DropLarge(func(from, to protocol.Node) bool {
		return from.Role == protocol.Coordinator && to.Role == protocol.Shard && (from.Site == leadingSite || from.Site == successorSite)
	}, 300)
	r.requirePayment(50, 2*time.Second)
}

// No change of the coordinator's leader can help, and the shard's followers see nothing wrong.
func TestAShardsLeaderThatGetsNoOrdersMakesWay(t *testing.T) {
	for name, lost := range map[string]func(from protocol.Node, kind protocol.Kind) bool{
		"it still gets probes": func(_ protocol.Node, kind protocol.Kind) bool {
			return kind == protocol.KindOrders || kind == protocol.KindRelay
		},
		"it hears only its followers' heartbeats": func(from protocol.Node, kind protocol.Kind) bool {
			return from.Role == protocol.Coordinator || kind == protocol.KindRelay
		},
	} {
		t.Run(name, func(t *testing.T) {
			r := newGatheredCluster(t)
			r.Filter = func(from, to protocol.Node, frame []byte) bool {
				faulty := to.Role == protocol.Shard && (to.Site == leadingSite || to.Site == successorSite)
				return !faulty || !lost(from, protocol.KindOf(frame))
			}
			r.requirePayment(1, 10*time.Second)
		})
	}
}

// It would otherwise blame the shards, whose leaders have done nothing wrong.
func TestANewLeaderThatLacksAShardWhichItsPredecessorHadMakesWayAtOnce(t *testing.T) {
	r := newGatheredCluster(t)
	r.Cut(func(from, to protocol.Node) bool {
		return from.Role == protocol.Coordinator && from.Site == successorSite && to.Role == protocol.Shard
	})
	for _, node := range layout.Nodes(protocol.Coordinator) {
		if node.Site == leadingSite {
			r.Host(node).Kill()
		}
	}
	r.World.Run(time.Second)
	r.requirePayment(1, 1300*time.Millisecond)
}

// Its votes come on time, so only the coins that stay locked show that anything is wrong.
func TestAShardsLeaderThatGetsNoResolvesMakesWay(t *testing.T) {
	r := newGatheredCluster(t)
	r.Filter = func(_, to protocol.Node, frame []byte) bool {
		message, _ := protocol.Decode(frame)
		if relay, ok := message.(*protocol.Relay); ok {
			message, _ = protocol.Decode(relay.Frame)
		}
		orders, ok := message.(*protocol.Orders)
		return !ok || to.Site != leadingSite || len(orders.Resolves) == 0
	}
	if answer := r.pay(r.coins[1:], coins{r.coin(500), r.coin(500)}); answer != protocol.Confirmed {
		t.Fatalf("the answer is %d", answer)
	}
	r.World.Run(8 * time.Second)
	for _, node := range layout.Nodes(protocol.Coordinator) {
		if open := r.member(node).Report().Coordinator.OpenBatches; open > 0 {
			t.Errorf("%s has %d open batches", node, open)
		}
	}
}

func TestRangesMoveThoughTheLeadingSiteCannotReachTheirDestination(t *testing.T) {
	r := newGatheredCluster(t)
	r.Cut(func(from, to protocol.Node) bool {
		return from.Role == to.Role && from.Group != to.Group && (from.Site == leadingSite || to.Site == leadingSite)
	})
	topology := layout.Topology()
	topology.Goal.Number, topology.Goal.Shards = 1, []uint16{left, third}
	for _, node := range layout.Nodes(protocol.Coordinator) {
		r.Host(node).Do(func() { r.member(node).SetTopology(&topology) })
	}
	r.World.Run(30 * time.Second)
	for group := range uint16(layout.Coordinators) {
		leader := protocol.Node{Role: protocol.Coordinator, Group: group, Site: leadingSite}
		if progress := r.member(leader).Report().Coordinator.Progress; progress.Goal != 1 || progress.Left > 0 {
			t.Errorf("the progress of %s is %+v", leader, progress)
		}
	}
}
