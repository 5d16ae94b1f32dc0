package dispatch_test

import (
	"runtime"
	"slices"
	"testing"
	"time"

	"kestrel.example/kestrel/internal/lab/world"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/protocol/env"
	"kestrel.example/kestrel/internal/replica/storage"
	"kestrel.example/kestrel/internal/validator/dispatch"
)

// start runs a dispatcher whose coordinators never answer by themselves.
func start(t *testing.T, coordinators int) (w *world.World, host *world.Host, d *dispatch.Dispatcher) {
	w = world.New(1)
	t.Cleanup(w.Close)
	config := dispatch.Config{Self: protocol.Node{Role: protocol.Validator}, Layout: protocol.Layout{Validators: 1, Coordinators: coordinators, Shards: 1}}
	host = w.Add(config.Self, func(e env.Env, _ storage.FS) (env.Process, error) {
		d = dispatch.New(e, config)
		return d, nil
	})
	w.Add(protocol.Node{Role: protocol.Coordinator}, nil) // never started
	if err := host.Start(); err != nil {
		t.Fatal(err)
	}
	return w, host, d
}

// One provider could otherwise stop a validator's loop, by sending one payment
// and one question about it many times over.
func TestCopiesOfOnePaymentCostNoMoreThanOthers(t *testing.T) {
	const copies, allocationsEach = 2000, 10
	w, host, d := start(t, 1)
	serial := watchAsks(w)
	swap := protocol.Swap{Ref: protocol.Ref{Tag: protocol.Tag{1}}, Inputs: []protocol.Hash{{2}}}
	heard := map[protocol.Answer]int{}
	hear := func(_ int, a protocol.Answer) { heard[a]++ }
	answer := func(a protocol.Answer) {
		frame := protocol.Encode(&protocol.Answers{Replies: slices.Repeat([]protocol.Reply{{Tag: swap.Tag, Answer: a}}, copies), Serial: *serial})
		if err := d.Receive(protocol.Node{Role: protocol.Coordinator}, frame); err != nil {
			t.Error(err)
		}
	}

	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	host.Do(func() {
		d.Submit(slices.Repeat([]protocol.Swap{swap}, copies), hear, nil)
		d.Ask(slices.Repeat([]protocol.Ref{swap.Ref}, copies), hear)
		d.Step()
		answer(protocol.Undecided)
		answer(protocol.Confirmed)
	})
	runtime.ReadMemStats(&after)

	if heard[protocol.Undecided] != copies || heard[protocol.Confirmed] != copies {
		t.Errorf("the answers were %v", heard)
	}
	if n := after.Mallocs - before.Mallocs; n > copies*allocationsEach {
		t.Errorf("%d copies took %d allocations", copies, n)
	}
}

// watchAsks keeps the serial of the last Ask that was sent.
func watchAsks(w *world.World) *uint64 {
	var serial uint64
	w.Filter = func(_, _ protocol.Node, frame []byte) bool {
		if m, err := protocol.Decode(frame); err == nil && m.Kind() == protocol.KindAsk {
			serial = m.(*protocol.Ask).Serial
		}
		return true
	}
	return &serial
}

func TestUndecidedAnswersNoLaterQuestion(t *testing.T) {
	w, host, d := start(t, 1)
	serial := watchAsks(w)
	var heard [3]protocol.Answer
	var serials [3]uint64
	for i := range heard {
		host.Do(func() { d.Ask([]protocol.Ref{{}}, func(_ int, a protocol.Answer) { heard[i] = a }) })
		w.Run(time.Millisecond)
		serials[i] = *serial
	}
	for _, m := range []*protocol.Answers{
		{Replies: []protocol.Reply{{Answer: protocol.Undecided}}, Serial: serials[1]},
		{Replies: []protocol.Reply{{Answer: protocol.Confirmed}}},
	} {
		w.Deliver(protocol.Node{Role: protocol.Coordinator}, host.Node, protocol.Encode(m))
		w.Run(50 * time.Millisecond)
	}
	if heard != [...]protocol.Answer{protocol.Undecided, protocol.Undecided, protocol.Confirmed} {
		t.Errorf("the answers were %v", heard)
	}
}
