package story

import (
	"crypto/sha512"
	"testing"

	"kestrel.example/kestrel/internal/coordinator"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/protocol/release"
	"kestrel.example/kestrel/money"
)

const fewOutcomes = 5

// besideAStall returns a leader at the newest level, which has room for few outcomes.
func (s *stage) besideAStall(genesis ...protocol.Hash) *leader {
	s.coordinatorLimits.UnsealedOutcomes = fewOutcomes
	return s.open(genesis...).expecting(money.Owner{}, protocol.IssuerDate{})
}

// payWithoutThird lets time pass while the third shard is away, and returns a payment that does not need it.
func (l *leader) payWithoutThird() protocol.Swap {
	l.agreed += windowSeconds / fewOutcomes
	l.run([]int{left, right}, l)
	p := l.payment(coins{l.coinAt(left)}, nil)
	l.submit(p)
	l.run([]int{left, right}, l)
	l.checkpoint()
	l.intercept(third)
	return p
}

// outlast goes on paying until buckets have been sealed several times.
func (l *leader) outlast() {
	l.Helper()
	for range 4 * fewOutcomes {
		l.expect(l.payWithoutThird(), protocol.InputAbsent)
		if live := describe(l).Coordinator.LiveOutcomes; live > 2*fewOutcomes {
			l.Fatalf("%d outcomes are in memory", live)
		}
	}
}

func TestPaymentsGoOnBesideAShardThatStaysAway(t *testing.T) {
	s := newStage(t)
	in := s.coinAt(third)
	a := s.besideAStall(in)
	good, bad, unsent := a.payment(coins{in}, coins{s.coinAt(left)}), a.payment(coins{s.coinAt(third)}, nil), a.payment(coins{in}, nil)
	ref := money.Ref{Expiry: good.Expiry}
	for good.Tag = issuer.Tag(ref.ID(issuer.Network)); layout.HomeOf(&good.Tag) != 0; good.Tag = issuer.Tag(ref.ID(issuer.Network)) {
		ref.Digest[0]++
	}
	a.submit(good, bad)
	a.outlast()
	a.submit(good, bad)
	a.ask(good)
	s.run([]int{left, right}, a)
	for _, answer := range append(s.answers[good.Tag], s.answers[bad.Tag]...) {
		if answer.Final() {
			t.Fatalf("a payment in doubt had the answer %d", answer)
		}
	}
	clear(s.answers)

	s.settle(a)
	s.expect(good, protocol.Confirmed)
	s.expect(bad, protocol.InputAbsent)
	for range 2 {
		a.expectOutcome(good, protocol.Confirmed)
		a.expectOutcome(bad, protocol.InputAbsent)
		a.expectOutcome(unsent, protocol.Expired)
		a = a.successor()
	}
	s.expectCoins(good.Outputs...)
	proof := s.poll(0, &protocol.ProofAsk{Refs: []money.Ref{ref}}).(*protocol.Proofs)
	if proof.Signatures[0] != sha512.Sum512(money.Statement(issuer.Network, 0, ref.ID(issuer.Network))) {
		t.Error("a late confirmation is not attested")
	}
}

func TestLateOutcomesAreBounded(t *testing.T) {
	s := newStage(t)
	s.coordinatorLimits.LateOutcomes = 1
	a := s.besideAStall()
	a.submit(a.payment(coins{s.coinAt(third)}, nil), a.payment(coins{s.coinAt(third)}, nil))
	for range 2 * fewOutcomes {
		a.payWithoutThird()
	}
	s.expect(a.payWithoutThird(), protocol.Overloaded)
}

func TestARestoreGivesAnOutcomeToAPaymentWhoseBucketTheBaseHasSealed(t *testing.T) {
	s := newStage(t)
	in := s.coinAt(third)
	a := s.besideAStall(in)
	mint, unsent := a.order(money.Mint, 70, coins{in}, nil), a.payment(coins{in}, nil)
	a.submit(mint)
	a.outlast()

	f, err := coordinator.OpenFounding(a.disk, a.checkpoint(), a.Config)
	s.must(err)
	defer f.Close()
	if f.Closed(mint.Ref) || !f.Closed(unsent.Ref) || f.SealedBefore() > mint.Expiry {
		t.Fatal("only the payment in doubt may yet get an outcome")
	}
	var redone coordinator.Outcomes
	redone.Confirm(mint.Ref, mint.Order)
	f.Add(&redone)
	f.Add(&redone)
	if f.Outcome(mint.Ref) != protocol.Confirmed || f.Supply().Minted.Lo != 70 {
		t.Fatalf("its outcome is %d, and the supply %+v", f.Outcome(mint.Ref), f.Supply())
	}
	cp, err := f.Finish(coordinator.Start{Time: s.agreed, Goal: layout.Topology().Goal, Owners: layout.Owners(), Level: release.Newest}, a.disk)
	s.must(err)
	restored := &leader{stage: s}
	restored.Coordinator, err = coordinator.Open(a.disk, cp, a.Config)
	s.must(err)
	defer restored.Close()
	for _, site := range followerSites {
		cfg := a.Config
		cfg.Self.Site = site
		follower, err := coordinator.Open(a.disk, cp, cfg)
		s.must(err)
		defer follower.Close()
		restored.followers = append(restored.followers, replicaAt{follower, site})
	}
	restored.term = a.term
	restored.Lead(a.term)
	clear(s.answers)
	restored.expectOutcome(mint, protocol.Confirmed)
}
