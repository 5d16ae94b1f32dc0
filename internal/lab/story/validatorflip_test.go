package story

import (
	"testing"

	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/validator/dispatch"
	"kestrel.example/kestrel/internal/witness/guard"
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
