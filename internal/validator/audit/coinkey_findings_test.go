//go:build findings

package audit

import (
	"testing"

	"kestrel.example/kestrel/internal/protocol"
)

// A request for a tally does not say which versions of the coin key are in use.
func TestAValidatorWhoseKeysAndMapAreBothOldTalliesNothing(t *testing.T) {
	r, topology, tallied := newRig(t), layout.Topology(), false
	r.part, topology.CoinKeys = r.part[:protocol.HashBytes], protocol.CoinKeys{"new"}
	for _, node := range layout.Nodes(protocol.Validator) {
		a := r.Host(node).Process().(validator)
		if count := a.Tally; node.Site == 2 {
			a.Tally = func(hashes []byte) protocol.Tally { tallied = true; return count(hashes) }
		} else {
			a.SetTopology(&topology)
			a.CoinKeys = topology.CoinKeys
		}
	}
	if r.audit(caller); tallied {
		t.Error("it tallies hashes that it cannot read")
	}
}
