package router_test

import (
	"runtime"
	"slices"
	"testing"
	"time"

	"kestrel.example/kestrel/internal/env"
	"kestrel.example/kestrel/internal/lab/world"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/router"
	"kestrel.example/kestrel/internal/storage"
)

// start runs a router whose coordinators never answer by themselves.
func start(t *testing.T, coordinators int) (w *world.World, host *world.Host, r *router.Router) {
	w = world.New(1)
	t.Cleanup(w.Close)
	config := router.Config{Self: protocol.Node{Role: protocol.Validator}, Layout: protocol.Layout{Validators: 1, Coordinators: coordinators, Shards: 1}}
	host = w.Add(config.Self, func(e env.Env, _ storage.FS) (env.Process, error) {
		r = router.New(e, config)
		return r, nil
	})
	if err := host.Start(); err != nil {
		t.Fatal(err)
	}
	return w, host, r
}

func TestWordOfOverloadHoldsForOneGroupAndLapses(t *testing.T) {
	w, host, r := start(t, 2)
	host.Do(func() {
		if err := r.Receive(protocol.Node{Role: protocol.Coordinator, Group: 1}, protocol.Encode(&protocol.Answers{ShedPercent: 50})); err != nil {
			t.Error(err)
		}
	})
	if r.Shed(0) != 0 || r.Shed(1) != 0.5 {
		t.Errorf("the groups are spared %v and %v", r.Shed(0), r.Shed(1))
	}
	if w.Run(time.Second); r.Shed(1) != 0 {
		t.Errorf("a silent group is still spared %v", r.Shed(1))
	}
}

// One provider could otherwise stop a validator's loop, by sending one payment
// and one question about it many times over.
func TestCopiesOfOnePaymentCostNoMoreThanOthers(t *testing.T) {
	const copies, allocationsEach = 2000, 10
	_, host, r := start(t, 1)
	swap := protocol.Swap{Ref: protocol.Ref{Tag: protocol.Tag{1}}, Inputs: []protocol.Hash{{2}}}
	heard := map[protocol.Answer]int{}
	hear := func(_ int, a protocol.Answer) { heard[a]++ }
	answer := func(a protocol.Answer) {
		frame := protocol.Encode(&protocol.Answers{Replies: slices.Repeat([]protocol.Reply{{Tag: swap.Tag, Answer: a}}, copies)})
		if err := r.Receive(protocol.Node{Role: protocol.Coordinator}, frame); err != nil {
			t.Error(err)
		}
	}

	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	host.Do(func() {
		r.Submit(slices.Repeat([]protocol.Swap{swap}, copies), hear)
		r.Ask(slices.Repeat([]protocol.Ref{swap.Ref}, copies), hear)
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
