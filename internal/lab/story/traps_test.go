package story

import (
	"path/filepath"
	"testing"
	"time"

	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/replica/storage"
)

func TestPaymentConfirmsInOneRound(t *testing.T) {
	s := newStage(t)
	in, out := s.coinAt(left), s.coinAt(right)
	a := s.open(in)
	p := a.payment(coins{in}, coins{out})

	a.submit(p)
	a.talk(left, right)
	s.expect(p) // every vote is yes, but the Admit is not committed
	a.commit()
	s.expect(p, protocol.Confirmed)

	s.settle(a)
	s.expectCoins(out)
	a.expectOutcome(p, protocol.Confirmed)
}

func TestShareThatFailsHalfwayChangesNothing(t *testing.T) {
	s := newStage(t)
	in, present := s.coinAt(left), s.coinAt(left)
	a := s.open(in, present)

	a.submit(
		a.payment(coins{in, s.coinAt(left)}, nil),
		a.payment(coins{in}, coins{s.coinAt(left), present}),
		a.payment(coins{in}, coins{in}),
	)
	a.talk(left)
	s.expectCoins(in, present)
}

func TestSwapInDoubtIsNotCountedAmongTheCoins(t *testing.T) {
	s := newStage(t)
	in := s.coinAt(left)
	a := s.open(in)

	a.submit(a.payment(coins{in}, coins{s.coinAt(left), s.coinAt(left), s.coinAt(right)}))
	a.tell(left)
	if report := describe(s.shards[left]).Shard; report.Coins != 1 || report.Held != 3 {
		t.Errorf("the shard reports %+v", report)
	}
}

func TestPaymentThatAwaitsItsCoinDoesNotBackOff(t *testing.T) {
	s := newStage(t)
	in, change := s.coinAt(left), s.coinAt(right)
	a, b := s.open(in), s.elect(1)
	a.submit(a.payment(coins{in}, coins{change}))
	a.talk(left, right) // the change stays staged for as long as a is left alone

	b.submit(b.payment(coins{change}, coins{s.coinAt(right)}))
	s.run([]int{right}, b)

	if tries := describe(b).Coordinator.Retries; tries < 40 {
		t.Errorf("only %d tries in five seconds: it rests as if it had rivals", tries)
	}
}

func TestTrap1RepeatedInputIsNotWorthTwice(t *testing.T) {
	s := newStage(t)
	in := s.coinAt(left)
	a := s.open(in)
	p := a.payment(coins{in, in}, coins{s.coinAt(right)})

	a.submit(p) // as if a validator had missed it
	s.settle(a)

	s.expect(p, protocol.InputAbsent)
	s.expectCoins(in)
}

func TestTrap2UnreadableSealedOutcomeIsNeverExpired(t *testing.T) {
	s := newStage(t)
	in := s.coinAt(left)
	a := s.open(in)
	p, never := a.payment(coins{in}, coins{s.coinAt(left)}), a.payment(coins{in}, nil)
	a.submit(p)
	s.settle(a)
	s.expect(p, protocol.Confirmed)

	s.agreed += 365 * 24 * 3600
	s.settle(a)
	a.checkpoint()
	a.expectOutcome(p, protocol.Confirmed)
	a.expectOutcome(never, protocol.Expired)

	b := a.successor()
	names, err := b.disk.List()
	s.must(err)
	for _, name := range names {
		if filepath.Ext(name) == storage.BlobSuffix {
			s.must(b.disk.Remove(name))
		}
	}
	b.expectOutcome(p, protocol.Unavailable)
}

func TestTrap2BucketWaitsForItsLastPayment(t *testing.T) {
	s := newStage(t)
	in := s.coinAt(left)
	a := s.open(in)
	p := a.payment(coins{in}, coins{s.coinAt(right)})
	a.submit(p)

	s.agreed += 2 * windowSeconds
	s.run([]int{left}, a) // the payment's expiry passes while the right shard is silent
	a.checkpoint()
	s.settle(a)
	s.expect(p, protocol.Confirmed)

	a.successor().expectOutcome(p, protocol.Confirmed)
}

func TestTrap3ExpiredComesOnlyFromCommittedTime(t *testing.T) {
	s := newStage(t)
	in := s.coinAt(left)
	a := s.open(in)
	s.settle(a)
	p := a.payment(coins{in}, coins{s.coinAt(right)})

	// The leader proposes a time past the expiry, which never commits.
	s.agreed = p.Expiry + 1
	for range 10 {
		a.step()
	}
	a.submit(p)
	s.expect(p)

	s.agreed = opening
	b := a.successor()
	b.submit(p)
	s.settle(b)
	s.expect(p, protocol.Confirmed)
}

func TestTrap3AdmitIsJudgedAtItsOwnPosition(t *testing.T) {
	s := newStage(t)
	in := s.coinAt(left)
	a := s.open(in)
	s.settle(a)
	p := a.payment(coins{in}, coins{s.coinAt(right)})

	s.agreed = p.Expiry + 1
	for range 10 {
		a.step()
	}
	a.submit(p) // behind that time in the log, though it is not committed yet
	a.talk(left, right)
	s.settle(a)

	s.expect(p, protocol.Expired)
	s.expectCoins(in)
}

func TestTrap4OutputStagedByALostAttemptIsBusy(t *testing.T) {
	s := newStage(t)
	in, out := s.coinAt(left), s.coinAt(right)
	a := s.open(in)
	other := s.elect(1)
	p := a.payment(coins{in}, coins{out})

	// Another attempt stages the same output, and never reaches its log.
	other.submit(other.payment(coins{s.coinAt(third)}, coins{out}))
	other.tell(right)

	a.submit(p)
	s.run([]int{left, right}, a)
	s.expect(p) // if this had staged it too, releasing the other would unstage it

	s.settle(other.successor(), a)
	s.expect(p, protocol.Confirmed)
	s.expectCoins(out)
}

func TestTrap4OutputAlreadyInTheSetIsNotStaged(t *testing.T) {
	s := newStage(t)
	in, out := s.coinAt(left), s.coinAt(right)
	a := s.open(in, out)
	p := a.payment(coins{in}, coins{out})

	a.submit(p)
	a.commit()
	a.talk(left, right)
	s.expect(p) // a swap would take the input, and add nothing
}

// A payment that waited for such an output to go would hold up sealing, and in the end
// stop its group. Only a forger can have one admitted.
func TestOutputAlreadyInTheSetKeepsNoPaymentInDoubt(t *testing.T) {
	s := newStage(t)
	in, out := s.coinAt(left), s.coinAt(right)
	a := s.open(in, out)
	p := a.payment(coins{in}, coins{out})

	a.submit(p)
	s.settle(a)
	s.expect(p, protocol.InputAbsent)
	s.expectCoins(in, out)
}

// An honest payment meets its own output only in an attempt that no Admit accepts.
func TestOutputAlreadyInTheSetIsNoReasonToReject(t *testing.T) {
	s := newStage(t)
	in, out := s.coinAt(left), s.coinAt(right)
	a := s.open(in)
	p := a.payment(coins{in}, coins{out})
	b := a.successor()
	b.submit(p)
	b.run([]int{left, right}, b)
	s.expect(p, protocol.Confirmed)

	a.submit(p)
	for range 100 {
		a.talk(left, right)
		a.step()
	}
	s.expect(p)
	b.expectOutcome(p, protocol.Confirmed)
	s.expectCoins(out)
}

func TestTrap5RefusalIsNotAVote(t *testing.T) {
	s := newStage(t)
	in, out := s.coinAt(left), s.coinAt(right)
	a := s.open(in)
	p := a.payment(coins{in}, coins{out})
	a.submit(p)
	a.commit()
	a.talk(left)

	// The deposed leader hears that the right shard will not deal with it.
	b := a.successor()
	batch := a.outbox[right][0].(*protocol.Orders).Horizon.Last
	a.tell(right) // its vote of yes is there for the successor to find
	batch.Sequence = 1
	a.take(protocol.Node{Role: protocol.Shard, Group: right}, &protocol.Votes{Receipts: []protocol.Receipt{{Batch: batch, Closed: true}}})
	b.talk(left)
	for range 100 {
		a.step()
	}
	a.tell(left) // had it released the input, its successor would now confirm half a payment

	s.settle(b)
	b.expectOutcome(p, protocol.Confirmed)
	s.expectCoins(out)
}

func TestTrap5SilenceIsNotAVote(t *testing.T) {
	s := newStage(t)
	in, out := s.coinAt(left), s.coinAt(right)
	a := s.open(in)
	p := a.payment(coins{in}, coins{out})
	a.submit(p)
	a.commit()
	a.talk(left)
	a.tell(right)

	for range 10 { // the leader waits long for the right shard's vote, and commits nothing more
		s.now += time.Minute
		a.step()
		a.tell(left)
	}

	b := a.successor()
	s.settle(b)
	b.expectOutcome(p, protocol.Confirmed)
	s.expectCoins(out)
}

func TestTrap6RejectionIsLoggedBeforeItIsTold(t *testing.T) {
	s := newStage(t)
	a := s.open()
	p := a.payment(coins{s.coinAt(left)}, coins{s.coinAt(right)})

	a.submit(p)
	a.talk(left, right)
	s.expect(p) // absent, but a successor might never see the Admit
	a.commit()
	s.expect(p) // nor the Decide
	a.commit()
	s.expect(p, protocol.InputAbsent)
}

func TestTrap6RejectedPaymentStaysRejected(t *testing.T) {
	s := newStage(t)
	in, middle := s.coinAt(left), s.coinAt(right)
	a := s.open(in)
	first, second := a.payment(coins{in}, coins{middle}), a.payment(coins{middle}, coins{s.coinAt(left)})
	a.submit(second)
	s.settle(a)
	s.expect(second, protocol.InputAbsent)

	a.submit(first) // now the input exists
	s.settle(a)

	a.successor().expectOutcome(second, protocol.InputAbsent)
	s.expectCoins(middle)
}

func TestTrap7LoserCannotFreeTheWinnersLock(t *testing.T) {
	s := newStage(t)
	in, won := s.coinAt(left), s.coinAt(right)
	a := s.open(in)
	other := s.elect(1)
	winner, loser := a.payment(coins{in}, coins{won}), other.payment(coins{in}, coins{s.coinAt(third)})

	a.submit(winner)
	a.talk(left)
	other.submit(loser)
	s.run([]int{left, third}, other) // tries, is released, and tries again
	s.expect(loser)                  // losing a race for a lock never rejects

	s.settle(a, other)
	s.expect(winner, protocol.Confirmed)
	s.expect(loser, protocol.InputAbsent)
	s.expectCoins(won)
}

func TestTrap8ClosedBatchNeverReopens(t *testing.T) {
	s := newStage(t)
	in, middle, out := s.coinAt(left), s.coinAt(right), s.coinAt(third)
	a := s.open(in)
	other := s.elect(1)
	a.submit(a.payment(coins{in}, coins{middle}))
	latePrepare := a.outbox[right]
	a.commit()
	a.talk(left, right)
	lateResolve := a.outbox[right]
	a.commit()
	a.talk(left, right)
	s.now += 1e9
	a.step()
	a.tell(left, right) // the batch is closed, but the log does not say so

	other.submit(other.payment(coins{middle}, coins{out}))
	s.settle(other)

	b := a.successor()
	b.talk(right) // lists the batch as open, and prepares it again
	b.deliver(right, append(latePrepare, lateResolve...))
	s.settle(b)
	s.expectCoins(out)
}

func TestTrap9PaymentBetweenAttemptsIsResumed(t *testing.T) {
	s := newStage(t)
	in, out := s.coinAt(left), s.coinAt(right)
	a := s.open(in)
	other := s.elect(1)
	other.submit(other.payment(coins{in}, nil))
	other.tell(left)

	p := a.payment(coins{in}, coins{out})
	a.submit(p)
	a.talk(left, right)
	a.commit()
	a.commit() // the decision to retry, and then the leader dies

	b := a.successor() // nobody submits the payment again
	s.settle(other.successor(), b)
	s.expectCoins(out)
	b.expectOutcome(p, protocol.Confirmed)
}

func TestTrap9PaymentInNoOpenBatchIsResumed(t *testing.T) {
	s := newStage(t)
	in, out := s.coinAt(left), s.coinAt(right)
	a := s.open(in)
	other := s.elect(1)
	other.submit(other.payment(coins{in}, nil))
	other.tell(left)

	// A short rest puts the next Admit in the same entry as the decision to retry,
	// so the leader lives until a rest is long enough to leave the log with no attempt.
	p := a.payment(coins{in}, coins{out})
	a.submit(p)
	a.commit()
	for deadline := s.now + time.Minute; describe(a).Coordinator.OpenBatches > 0; a.commit() {
		if a.talk(left, right); s.now > deadline {
			t.Fatal("the payment never rested")
		}
	}
	s.expect(p)

	b := a.successor() // nobody submits the payment again
	s.settle(other.successor(), b)
	s.expectCoins(out)
	b.expectOutcome(p, protocol.Confirmed)
}
