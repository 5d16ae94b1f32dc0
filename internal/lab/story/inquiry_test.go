package story

import (
	"bytes"
	"testing"
	"time"

	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/money"
)

// The stories in this file are about a successor that does not know the hashes of a
// first attempt. Package coordinator's comment has the argument that they test.

// strand has l admit a payment and die before the right shard has its Prepare.
// It returns the successor, which has heard "never" from that shard.
func (l *leader) strand(p protocol.Swap) *leader {
	l.submit(p)
	l.commit()
	l.talk(left)
	b := l.successor()
	b.commit() // so that a witness has agreed on the batch
	b.talk(left, right)
	return b
}

// proposeWithdrawal lets l wait for copies in vain. What it proposes then is not committed.
func (l *leader) proposeWithdrawal() {
	l.round()
	l.round()
	l.now += 4 * time.Second
	l.step()
}

func TestAdmitOfFirstAttemptsHoldsNoHashes(t *testing.T) {
	s := newStage(t)
	in, out := s.coinAt(left), s.coinAt(right)
	a := s.open(in)
	a.submit(a.payment(coins{in}, coins{out}))
	s.settle(a)
	s.expectCoins(out)
	if log := bytes.Join(s.logs[0], nil); bytes.Contains(log, in[:]) || bytes.Contains(log, out[:]) {
		t.Error("the coordinator's log holds a hash")
	}
}

func TestNeverIsNotFollowedByYes(t *testing.T) {
	for name, between := range map[string]func(*stage){
		"at once":         func(*stage) {},
		"after a restart": func(s *stage) { s.restart(right) },
	} {
		t.Run(name, func(t *testing.T) {
			s := newStage(t)
			in := s.coinAt(left)
			a := s.open(in)
			p := a.payment(coins{in}, coins{s.coinAt(right)})
			b := a.strand(p)
			b.tell(left) // the input is given back, and the log does not say so
			between(s)

			a.talk(right) // the Prepare comes late, and the deposed leader still listens
			s.expect(p)
			s.settle(b.successor())
			s.expectCoins(in)
		})
	}
}

func TestInquiryRightBehindItsPrepareGetsTheVotes(t *testing.T) {
	s := newStage(t)
	in, out := s.coinAt(left), s.coinAt(left)
	a := s.open(in)
	s.settle(a)
	a.submit(a.payment(coins{in}, coins{out}))
	a.commit()
	for _, m := range a.intercept(left) { // the shard's leader has it, but has not proposed it yet
		s.must(s.shards[left].Receive(s.now, a.Self, m))
	}
	b := a.successor()
	b.tell(left)
	s.settle(b)
	s.expectCoins(out)
}

func TestStrandedPaymentIsRetriedAsSoonAsACopyComes(t *testing.T) {
	for name, elapsed := range map[string]int64{"in time": 0, "after its expiry": windowSeconds} {
		t.Run(name, func(t *testing.T) {
			s := newStage(t)
			in, out := s.coinAt(left), s.coinAt(right)
			a := s.open(in)
			p := a.payment(coins{in}, coins{out})
			b := a.strand(p)
			s.agreed += elapsed
			s.age(b)
			b.checkpoint()
			b.ask(p)
			b.commit()
			s.expect(p, protocol.Undecided)

			b.submit(p)
			b.round()
			s.expect(p, protocol.Confirmed)
			s.settle(b)
			s.expectCoins(out)
			b.successor().expectOutcome(p, protocol.Confirmed)
		})
	}
}

func TestPaymentBetweenAttemptsKeepsItsBucketOpenThroughACheckpoint(t *testing.T) {
	s := newStage(t)
	in, out := s.coinAt(left), s.coinAt(right)
	a := s.open(in)
	p := a.payment(coins{in}, coins{out})
	b := a.strand(p)
	b.round()
	b = b.successor()
	s.agreed += windowSeconds
	s.age(b)
	b.submit(p)
	s.settle(b)
	s.expect(p, protocol.Confirmed)
	s.expectCoins(out)
}

func TestStrandedPaymentFreesItsCoinsWithoutWaitingForACopy(t *testing.T) {
	s := newStage(t)
	in, out := s.coinAt(left), s.coinAt(third)
	a := s.open(in)
	p, rival := a.payment(coins{in}, coins{s.coinAt(right)}), a.payment(coins{in}, coins{out})
	b := a.strand(p)
	b.submit(rival)
	b.round()
	s.expect(rival, protocol.Confirmed)

	b.submit(p)
	s.settle(b)
	s.expect(p, protocol.InputAbsent)
	s.expectCoins(out)
}

func TestWithdrawnPaymentExpiresForGood(t *testing.T) {
	s := newStage(t)
	in := s.coinAt(left)
	a := s.open(in)
	p := a.payment(coins{in}, coins{s.coinAt(right)})
	b := a.strand(p)
	b.round()
	b = b.successor() // which finds the payment between attempts, and without hashes
	s.settle(b)

	s.agreed += 2 * windowSeconds
	s.settle(b)
	b.expectOutcome(p, protocol.Expired)
	b.successor().expectOutcome(p, protocol.Expired)
	s.expectCoins(in)
}

func TestPaymentIsNotExpiredUntilItsWithdrawalIsLogged(t *testing.T) {
	s := newStage(t)
	in, out := s.coinAt(left), s.coinAt(right)
	a := s.open(in)
	p := a.payment(coins{in}, coins{out})
	b := a.strand(p)
	s.agreed += windowSeconds
	s.age(b)
	b.ask(p)
	b.commit()
	s.expect(p, protocol.Undecided)
	b.proposeWithdrawal()
	b.ask(p)
	s.expect(p)

	c := b.successor()
	c.submit(p)
	s.settle(c)
	s.expect(p, protocol.Confirmed)
	s.expectCoins(out)
}

func TestCopyThatMeetsAWithdrawalIsJudgedAfresh(t *testing.T) {
	for elapsed, want := range map[int64]protocol.Answer{0: protocol.Confirmed, windowSeconds: protocol.Expired} {
		s := newStage(t)
		in := s.coinAt(left)
		a := s.open(in)
		p := a.payment(coins{in}, coins{s.coinAt(right)})
		b := a.strand(p)
		s.agreed += elapsed
		s.age(b)
		b.proposeWithdrawal()

		b.submit(p)
		s.settle(b)
		s.expect(p, want)
		b.successor().expectOutcome(p, want)
	}
}

func TestWithdrawnMintCountsOnlyWhenItIsSentAgain(t *testing.T) {
	s := newStage(t)
	in := s.coinAt(left)
	a := s.open(in)
	s.settle(a)
	mint := a.order(money.Mint, 500, coins{in}, coins{s.coinAt(right)})
	b := a.strand(mint)
	b.round()
	b.expectSupply(0, 0) // an audit does not wait for the copy
	s.settle(b)

	b.submit(mint)
	s.settle(b)
	s.expect(mint, protocol.Confirmed)
	b.expectSupply(500, 0)
}

// A thief strands a swap that has a confirmed mint's tag and a later expiry, and then
// sends the mint as its copy. The retry's Admit would not look for an earlier outcome.
func TestCopyWithAnotherExpiryReplaysNoMint(t *testing.T) {
	s := newStage(t)
	in, spare := s.coinAt(left), s.coinAt(left)
	a := s.open(in, spare)
	s.settle(a)
	mint := a.order(money.Mint, 500, coins{in}, nil)
	a.submit(mint)
	s.settle(a)

	decoy := protocol.Swap{Ref: protocol.Ref{Tag: mint.Tag, Expiry: mint.Expiry + 10}, Inputs: coins{spare}, Outputs: coins{s.coinAt(right)}}
	b := a.strand(decoy)
	mint.Inputs = coins{spare}
	b.submit(mint)
	s.settle(b)
	b.expectSupply(500, 0)
	s.expectCoins(spare)
}

func TestCopyWithAnUnsignedOrderIsRefused(t *testing.T) {
	s := newStage(t)
	in := s.coinAt(left)
	a := s.open(in)
	s.settle(a)
	unsigned := a.alteredOrder(coins{in}, coins{s.coinAt(right)}, func(*money.Payment) {})
	decoy := unsigned
	decoy.Order = nil

	a.strand(decoy).expectRefused(unsigned)
	s.expectCoins(in)
}

// The payment's validator was lost with the leader, so its copy comes through another, and late.
func TestACopyOfAPaymentThatASuccessorHasConfirmedWaitsForNoEntry(t *testing.T) {
	for name, between := range map[string]func(*leader){
		"before its Decide": func(*leader) {},
		"after its Decide":  func(b *leader) { b.step(); b.commit() },
	} {
		t.Run(name, func(t *testing.T) {
			s := newStage(t)
			in, spent := s.coinAt(left), s.coinAt(left)
			a := s.open(in)
			p, doomed := a.payment(coins{in}, coins{s.coinAt(right)}), a.payment(coins{spent}, coins{s.coinAt(right)})
			a.submit(p, doomed)
			a.commit()
			a.tell(left, right)
			b := a.successor()
			b.commit()
			b.talk(left, right)
			between(b)

			b.submit(p, doomed)
			b.step()
			s.expect(p, protocol.Confirmed)
			s.expect(doomed)
			s.settle(b)
			s.expect(doomed, protocol.InputAbsent)
		})
	}
}
