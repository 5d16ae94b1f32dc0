//go:build findings

package story

import (
	"reflect"
	"testing"

	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/validator/dispatch"
)

// Bug 99. A bit flips in the hash of a coin, while the look-up waits at its validator to be repeated.
func TestAFlippedBitInAWaitingLookUpCallsNoCoinAbsent(t *testing.T) {
	r := newCluster(t)
	lost := false
	r.Filter = func(_, _ protocol.Node, frame []byte) bool {
		first := !lost && protocol.KindOf(frame) == protocol.KindLookup
		lost = lost || first
		return !first
	}
	var state protocol.CoinState
	r.call(func(v *dispatch.Dispatcher, done func()) {
		v.Lookup(r.coins[1:2], func(_ int, s protocol.CoinState) { state = s; done() })
		invert(valueAt(reflect.ValueOf(v), "lookups.0.Lookup.Hashes.0.20"), 0)
	})
	if state == protocol.CoinAbsent {
		t.Error("an unspent coin is called absent")
	}
}
