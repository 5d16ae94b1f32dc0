package story

import (
	"slices"
	"testing"
	"time"

	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/validator/dispatch"
)

// The validator learns of the move only from this look-up, whose coins are at several shards.
func TestEachCoinOfALookUpKeepsItsOwnAnswerAfterAMove(t *testing.T) {
	r := newCluster(t)
	topology := layout.Topology()
	topology.Goal.Number, topology.Goal.Shards = 1, []uint16{left, third}
	for _, node := range layout.Nodes(protocol.Coordinator) {
		r.Host(node).Do(func() { r.member(node).SetTopology(&topology) })
	}
	r.World.Run(10 * time.Second)
	var hashes coins
	var want []protocol.CoinState
	for _, h := range r.coins {
		hashes, want = append(hashes, h, r.coin(1)), append(want, protocol.CoinUnspent, protocol.CoinAbsent)
	}
	got, unanswered := make([]protocol.CoinState, len(hashes)), len(hashes)
	r.call(func(v *dispatch.Dispatcher, done func()) {
		v.Lookup(hashes, func(i int, state protocol.CoinState) {
			if got[i], unanswered = state, unanswered-1; unanswered == 0 {
				done()
			}
		})
	})
	if !slices.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}
