package audit

import (
	"testing"

	"kestrel.example/kestrel/internal/protocol"
)

func TestTrapC9AValidatorThatLacksAKeyVersionTalliesNothing(t *testing.T) {
	r, topology := newRig(t), layout.Topology()
	r.part, topology.CoinKeys = r.part[:protocol.HashBytes], protocol.CoinKeys{"new"}
	for _, node := range layout.Nodes(protocol.Validator) {
		a := r.Host(node).Process().(validator)
		if a.SetTopology(&topology); node.Site > 1 {
			a.CoinKeys = topology.CoinKeys
		} else {
			a.Tally = func([]byte) protocol.Tally { t.Error(node, "tallies"); return protocol.Tally{Unreadable: 1} }
		}
	}
	r.audit(caller)
}
