package dispatch_test

import (
	"slices"
	"testing"
	"time"

	"kestrel.example/kestrel/internal/base/timing"
	"kestrel.example/kestrel/internal/protocol"
)

// The validator has sent nothing before, and what it holds came in any order.
func TestANewLeaderIsSentAWholeBacklogOldestFirst(t *testing.T) {
	b := newBench(t)
	for i, age := range []time.Duration{0, time.Second, time.Second / 2} {
		swaps := slices.Repeat([]protocol.Swap{swap}, 1000)
		for j := range swaps {
			swaps[j].Tag[4], swaps[j].Tag[5], swaps[j].Tag[6] = byte(i), byte(j), byte(j>>8)
		}
		b.host.Do(func() { b.d.SubmitOld(swaps, age, func(int, protocol.Answer) {}, nil) })
	}
	b.Run(timing.Tick)
	var ages []time.Duration
	b.Filter = func(_, to protocol.Node, frame []byte) bool {
		if m, _ := protocol.Decode(frame); m.Kind() == protocol.KindSubmit {
			ages = append(ages, slices.Repeat([]time.Duration{-m.(*protocol.Submit).Age}, len(m.(*protocol.Submit).Swaps))...)
		}
		return to == b.host.Node
	}
	b.hear(protocol.Node{Role: protocol.Coordinator, Site: 1}, &protocol.Leading{Site: 1, Term: 2})
	if b.Run(timing.Tick); len(ages) != 3000 || !slices.IsSorted(ages) || -ages[0] < time.Second {
		t.Errorf("%d payments were sent, with the ages %v", len(ages), slices.Compact(ages))
	}
}

func TestALookUpIsNotRepeatedWhileItsShardAnswersEarlierOnes(t *testing.T) {
	const lookups = 10
	b, shard := newBench(t), protocol.Node{Role: protocol.Shard}
	var ids []uint64
	filter := b.Filter
	b.Filter = func(from, to protocol.Node, frame []byte) bool {
		if m, _ := protocol.Decode(frame); m.Kind() == protocol.KindLookup && !isTrial(frame) {
			ids = append(ids, m.(*protocol.Lookup).ID)
		}
		return filter(from, to, frame)
	}
	b.lookUp()
	for range lookups - 1 {
		b.host.Do(func() { b.d.Lookup(swap.Inputs, func(int, protocol.CoinState) { b.replies++ }) })
	}
	for i := range lookups {
		b.Run(timing.Repeat)
		b.hear(shard, &protocol.Coins{ID: ids[i], States: []protocol.CoinState{protocol.CoinUnspent}})
	}
	if b.Run(timing.RoundTrip); len(ids) != lookups || b.replies != lookups {
		t.Errorf("%d look-ups took %d frames, and had %d replies", lookups, len(ids), b.replies)
	}
}

// Bug 3000. The leader has answered once, and then takes seconds over the next payment.
func TestASlowLeaderIsSentOneCallAgainInASecond(t *testing.T) {
	const calls = 20
	b, copies := newBench(t), 0
	filter := b.Filter
	b.Filter = func(from, to protocol.Node, frame []byte) bool {
		if m, _ := protocol.Decode(frame); m.Kind() == protocol.KindSubmit && !isTrial(frame) {
			copies += len(m.(*protocol.Submit).Swaps)
		}
		return filter(from, to, frame)
	}
	b.submit()
	for i := range calls {
		next := swap
		next.Tag[4] = byte(i + 1)
		b.host.Do(func() { b.d.Submit([]protocol.Swap{next}, func(int, protocol.Answer) {}, nil) })
		b.Run(timing.Tick / 5)
	}
	b.hear(protocol.Node{Role: protocol.Coordinator}, &protocol.Answers{Replies: []protocol.Reply{swap.Reply(protocol.Confirmed)}})
	if b.Run(timing.Settle); copies > 1+calls+2 {
		t.Errorf("%d payments were sent %d times", 1+calls, copies)
	}
}
