package story

import (
	"slices"
	"testing"
	"time"

	"kestrel.example/kestrel/internal/protocol"
)

// The stories in this file are about what a stall may cost the other payments.

// A successor cannot tell from a shard's count of held shares whether its own
// Resolve has arrived, because its predecessor may have resolved others.
func TestSuccessorRepeatsALostResolveWhileAnotherShardIsStalled(t *testing.T) {
	s := newStage(t)
	ins := coins{s.coinAt(left), s.coinAt(left)}
	a := s.open(ins...)
	stuck, free := a.payment(ins[:1], coins{s.coinAt(third)}), a.payment(ins[1:], coins{s.coinAt(right)})
	a.submit(stuck, free)
	a.commit()
	a.talk(left, third, left) // one of the two is confirmed, and swapped on the left
	a.tell(right)

	b := a.successor()
	b.talk(left, right)
	b.intercept(left) // the other's Resolve
	s.run([]int{left, right}, b)

	if state := s.lookUp(ins[1]); state != protocol.CoinAbsent {
		t.Fatalf("a confirmed payment's input has state %d while another shard is stalled", state)
	}
	s.settle(b)
}

// The shard answers all but the Prepare, as when its backlog is full or its link drops frames.
func TestLostPrepareIsRepeatedWithoutBackingOffWhileTheShardAnswers(t *testing.T) {
	s := newStage(t)
	in := s.coinAt(left)
	a := s.open(in)
	swap := a.payment(coins{in}, coins{s.coinAt(left)})
	a.submit(swap)
	lost := 0
	for until := s.now + 5*time.Second; s.now < until; {
		a.commit()
		a.outbox[left] = slices.DeleteFunc(a.outbox[left], func(m protocol.Message) bool {
			prepares := len(m.(*protocol.Orders).Prepares)
			lost += prepares
			return prepares > 0
		})
		a.talk(left)
	}
	if lost < 8 {
		t.Errorf("the Prepare was sent only %d times in five seconds", lost)
	}
	s.settle(a)
	s.expect(swap, protocol.Confirmed)
}

func TestLargePaymentsInFlightAreBoundedInBytes(t *testing.T) {
	s := newStage(t)
	s.coordinatorLimits.LargeBytes = 100 * protocol.HashBytes
	in := s.coinAt(left)
	a := s.open(in)
	large := func() protocol.Swap {
		var inputs coins
		for range 60 {
			inputs = append(inputs, s.coinAt(third))
		}
		return a.payment(inputs, nil)
	}
	first, second, excess, small := large(), large(), large(), a.payment(coins{in}, coins{s.coinAt(right)})

	a.submit(first, second, excess, small)
	s.expect(excess, protocol.Overloaded)
	s.settle(a)
	s.expect(small, protocol.Confirmed)

	a.submit(excess)
	s.settle(a)
	s.expect(excess, protocol.InputAbsent)
}

// A payment in doubt keeps its own bucket, and every later one, from being sealed.
func TestLongStallDoesNotFillMemoryWithOutcomes(t *testing.T) {
	const limit = 5
	s := newStage(t)
	s.coordinatorLimits.UnsealedOutcomes = limit
	a := s.open()
	pay := func(shards ...int) protocol.Swap {
		p := a.payment(coins{s.coinAt(left)}, nil)
		a.submit(p)
		s.run(shards, a)
		return p
	}
	a.submit(a.payment(coins{s.coinAt(third)}, nil))
	for range 2 * limit { // the limit is nothing to a young stall
		s.expect(pay(left, right), protocol.InputAbsent)
	}

	s.agreed += 2 * windowSeconds
	s.run([]int{left, right}, a)
	s.expect(pay(left, right), protocol.Overloaded)

	a.intercept(third) // a minute of repeats, which the story would spend all its time delivering
	s.settle(a)
	s.agreed++
	s.settle(a)
	s.expect(pay(left, right, third), protocol.InputAbsent)
}

func TestLongStallRefusesNothingWhileOutcomesAreFew(t *testing.T) {
	s := newStage(t)
	a := s.open()
	a.submit(a.payment(coins{s.coinAt(third)}, nil))
	s.run([]int{left, right}, a)
	s.agreed += 2 * windowSeconds
	s.run([]int{left, right}, a)

	p := a.payment(coins{s.coinAt(left)}, nil)
	a.submit(p)
	s.run([]int{left, right}, a)
	s.expect(p, protocol.InputAbsent)
}

func TestABusyLeaderWaitsOnlySoLongForAValidatorThatHasStopped(t *testing.T) {
	for atWork, wantTicks := range map[int]int{1: 1, 60: 2, 4000: 3, 40_000: 3} {
		s := newStage(t)
		a := s.open()
		s.settle(a)
		stuck := make([]protocol.Swap, atWork)
		for i := range stuck {
			stuck[i] = a.payment(coins{s.coinAt(third)}, nil)
		}
		a.submit(stuck...)
		a.intercept(left)

		ticks := 1
		another := &protocol.Submit{Swaps: []protocol.Swap{a.payment(coins{s.coinAt(left)}, nil)}}
		for a.take(validator.At(farSite), another); len(a.outbox[left]) == 0; ticks++ {
			a.step()
		}
		if ticks != wantTicks {
			t.Errorf("with %d payments at work, another was sent after %d ticks, want %d", atWork, ticks, wantTicks)
		}
	}
}

// Bug 93. The shard votes steadily, but late. That is to be expected of a new leader, and is no reason for the coordinator's to make way.
func TestAShardsNewLeaderMayBeBehindWithItsVotesAtFirst(t *testing.T) {
	s := newStage(t)
	a := s.open()
	a.Resend(left)
	var queue [][]protocol.Message
	// Payments come every tenth of a second, and the shard gets the orders for each 1.7 s later.
	overdueAfter := func(tenths int) bool {
		for range tenths {
			next := s.now + 100*time.Millisecond
			a.submit(a.payment(coins{s.coinAt(left)}, nil))
			a.commit()
			if queue = append(queue, a.intercept(left)); len(queue) > 17 {
				for _, votes := range a.deliver(left, queue[0]) {
					s.must(a.Receive(s.now, protocol.Node{Role: protocol.Shard, Group: left}, votes))
				}
				queue = queue[1:]
			}
			s.now = max(s.now, next)
		}
		return a.Overdue(0)&protocol.ShardSetOf(left) != 0
	}
	if overdueAfter(28) {
		t.Error("it is overdue while it works off its first backlog")
	}
	if !overdueAfter(30) {
		t.Error("it is excused for good")
	}
}
