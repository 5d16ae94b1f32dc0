package checker

import (
	"slices"
	"testing"
	"time"

	"kestrel.example/kestrel/internal/protocol"
)

var manyCheckers = protocol.Layout{Validators: 1, Checkers: 10, Coordinators: 1, Shards: 1}

func TestAValidatorUsesAnyCheckerThatIsLeft(t *testing.T) {
	r, last := newRigOf(t, manyCheckers), protocol.Node{Role: protocol.Checker, Group: 9, Site: 4}
	r.Cut(func(_, to protocol.Node) bool { return to.Role == protocol.Checker && to != last })
	r.Run(2 * quietPings)
	if _, given := r.load(time.Second); by(given) != last || !slices.Equal(r.client.Answering(), []protocol.Node{last}) {
		t.Errorf("it uses %s, and says that %v answer", by(given), r.client.Answering())
	}
}

func TestNoPaymentFailsWhenAHostWithManyCheckersVanishes(t *testing.T) {
	r := newRigOf(t, manyCheckers)
	r.Cut(func(_, to protocol.Node) bool { return to.Role == protocol.Checker && to.Site == validator.Site })
	if waits, _ := r.load(10 * time.Second); slices.Max(waits) > 300*time.Millisecond {
		t.Errorf("the longest wait is %v", slices.Max(waits))
	}
}

func TestNoPaymentFailsWhileOneCheckerHasTheCoinKey(t *testing.T) {
	r, later := newRig(t), layout.Topology()
	later.CoinKeys = make(protocol.CoinKeys, 1)
	for _, node := range layout.Nodes(protocol.Checker) {
		c := r.Host(node).Process().(*Checker)
		if c.SetTopology(&later); node == second.At(4) {
			c.coinKeys = later.CoinKeys
		} else {
			c.idle[0].verify = func(_, _ [][]byte, _ int) ([]protocol.Swap, []bool) { return nil, nil }
		}
	}
	r.Run(2 * quietPings)
	if _, given := r.load(20 * time.Second); by(given) != second.At(4) {
		t.Errorf("it uses %s", by(given))
	}
}
