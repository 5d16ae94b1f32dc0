package story

import (
	"reflect"
	"testing"

	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/replica/witness/guard"
	"kestrel.example/kestrel/internal/validator/dispatch"
)

// A bit flips in the hash of an output, while the verified payment waits at its validator for the next batch.
func TestAFlippedBitAtAValidatorLosesNoCoin(t *testing.T) {
	r := newCluster(t)
	paid := r.coin(100)
	swap := r.swap(r.coins[1:2], coins{paid})
	var answer protocol.Answer
	defer func() { // the validator may stop, before it has sent anything
		if cause := recover(); cause != nil && cause != guard.ErrChanged {
			panic(cause)
		}
	}()
	r.call(func(v *dispatch.Dispatcher, done func()) {
		v.Submit([]protocol.Swap{swap}, func(_ int, a protocol.Answer) { answer = a; done() }, nil)
		swap.Outputs[0][20] ^= 1
	})
	if answer == protocol.Confirmed && r.pay(coins{paid}, coins{r.coin(100)}) != protocol.Confirmed {
		t.Error("the payment was confirmed, and its payee cannot spend the coin")
	}
}

// mayStop lets a test end because the validator has stopped. Defer it.
func mayStop() {
	if cause := recover(); cause != nil && cause != guard.ErrChanged {
		panic(cause)
	}
}

// loseFirst drops the first frame of a kind, so that its request waits to be repeated.
func (r *cluster) loseFirst(kind protocol.Kind) {
	lost := false
	r.Filter = func(_, _ protocol.Node, frame []byte) bool {
		first := !lost && protocol.KindOf(frame) == kind
		lost = lost || first
		return !first
	}
}

// A bit flips in the hash of a coin, while the look-up waits at its validator to be repeated.
func TestAFlippedBitInAWaitingLookUpCallsNoCoinAbsent(t *testing.T) {
	r := newCluster(t)
	r.loseFirst(protocol.KindLookup)
	defer mayStop()
	var state protocol.CoinState
	r.call(func(v *dispatch.Dispatcher, done func()) {
		v.Lookup(r.coins[1:2], func(_ int, s protocol.CoinState) { state = s; done() })
		invert(valueAt(reflect.ValueOf(v), "lookups.0.Lookup.Hashes.0.20"), 0)
	})
	if state == protocol.CoinAbsent {
		t.Error("an unspent coin is called absent")
	}
}

// The flip takes the expiry decades back.
func TestAFlippedBitInAWaitingQuestionCallsNoPaymentExpired(t *testing.T) {
	r := newCluster(t)
	ref := r.swap(r.coins[1:2], coins{r.coin(100)}).Ref
	r.loseFirst(protocol.KindAsk)
	defer mayStop()
	r.call(func(v *dispatch.Dispatcher, done func()) {
		v.Ask([]protocol.Ref{ref}, func(_ int, a protocol.Answer) {
			if done(); a != protocol.Undecided && a != protocol.Unavailable {
				t.Errorf("a payment that can still settle has the answer %d", a)
			}
		})
		invert(valueAt(reflect.ValueOf(v), "calls.0.swaps.0.Ref.Expiry"), 30)
	})
}
