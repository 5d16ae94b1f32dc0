package dispatch

import (
	"testing"

	"kestrel.example/kestrel/internal/lab/world"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/protocol/env"
	"kestrel.example/kestrel/internal/replica/storage"
	"kestrel.example/kestrel/internal/replica/witness/guard"
)

// expectStop runs f on a dispatcher that has no peers, and demands that a guard stops it.
func expectStop(t *testing.T, f func(d *Dispatcher)) {
	w := world.New(1)
	defer w.Close()
	config := Config{Self: protocol.Node{Role: protocol.Validator}, Layout: protocol.Layout{Validators: 1, Coordinators: 1, Shards: 1}}
	host := w.Add(config.Self, func(e env.Env, _ storage.FS) (env.Process, error) { return New(e, config), nil })
	if err := host.Start(); err != nil {
		t.Fatal(err)
	}
	defer func() {
		if cause := recover(); cause != guard.ErrChanged {
			t.Errorf("the validator stopped with %v", cause)
		}
	}()
	f(host.Process().(*Dispatcher))
}

func TestAFlippedBitGivesNoPaymentItsNeighboursAnswer(t *testing.T) {
	expectStop(t, func(d *Dispatcher) {
		swaps := []protocol.Swap{{Ref: protocol.Ref{Tag: protocol.Tag{1}}}, {Ref: protocol.Ref{Tag: protocol.Tag{2}}}}
		d.Submit(swaps, func(i int, _ protocol.Answer) { t.Errorf("payment %d has the answer to payment 0", i) }, nil)
		w, _ := d.submitting.Get(swaps[0].Tag.Key())
		w.index ^= 1
		d.submitting.Put(swaps[0].Tag.Key(), w)
		d.takeAnswers(0, &protocol.Answers{Replies: []protocol.Reply{{Tag: swaps[0].Tag, Answer: protocol.Confirmed}}})
	})
}

func TestAFlippedBitGivesNoLookUpAnothersAnswer(t *testing.T) {
	expectStop(t, func(d *Dispatcher) {
		d.Lookup([]protocol.Hash{{1}}, func(int, protocol.CoinState) { t.Error("a look-up has the answer to another") })
		d.lookups[0].ID ^= 1
		_ = d.takeCoins(0, &protocol.Coins{ID: d.lookups[0].ID, States: []protocol.CoinState{protocol.CoinAbsent}})
	})
}
