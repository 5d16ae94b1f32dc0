package story

import (
	"slices"
	"testing"
	"time"

	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/protocol/release"
	"kestrel.example/kestrel/internal/validator/dispatch"
	"kestrel.example/kestrel/money"
)

// These stories make up pairs of payments with one tag. A thief with the tag key finds one in about 2^64 hashes.

// finalised takes l's group to the level whose log has tails.
func (l *leader) finalised() *leader {
	l.SetLevel(release.Guards)
	l.agreed++
	l.settle(l)
	return l
}

// twins invents two payments of one coin, with one tag and one expiry.
func (l *leader) twins(in protocol.Hash) (first, second protocol.Swap) {
	first = l.payment(coins{in}, coins{l.coinAt(left)})
	second = protocol.Swap{Ref: first.Ref, Inputs: coins{in}, Outputs: coins{l.coinAt(right)}}
	first.Tail, second.Tail = protocol.Tail{1}, protocol.Tail{2}
	return first, second
}

func TestTwoPaymentsWithOneTagAreNotBothConfirmed(t *testing.T) {
	s := newStage(t)
	in := s.coinAt(left)
	a := s.open(in).finalised()
	first, second := a.twins(in)
	undecided := func() {
		t.Helper()
		a.ask(second)
		s.settle(a)
		s.expect(second, protocol.Undecided)
	}
	a.submit(first, second)
	s.expect(second, protocol.Unavailable)
	a.commit()
	a.talk(left)
	s.expect(first, protocol.Confirmed)
	undecided() // before the Decide is logged
	undecided()
	a = a.successor()
	a.ends(second, protocol.Unavailable)

	s.agreed += windowSeconds
	for range 2 { // from memory, and from a file
		s.settle(a)
		a.expectOutcome(first, protocol.Confirmed)
		a.expectOutcome(second, protocol.Expired)
		a = a.successor()
	}
	s.expectCoins(first.Outputs...)
}

func TestASuccessorTakesNoHashesFromAnotherPaymentWithTheTag(t *testing.T) {
	s := newStage(t)
	in := s.coinAt(left)
	a := s.open(in).finalised()
	first, second := a.twins(in)
	a.submit(first)
	a.commit() // but no shard hears of it
	b := a.successor()
	b.submit(second)
	s.expect(second, protocol.Unavailable)
	b.ends(first, protocol.Confirmed)
	s.expectCoins(first.Outputs...)
}

func TestAReplicaAttestsNoOtherPaymentWithTheTagOfAConfirmedOne(t *testing.T) {
	for _, itself := range []bool{true, false} {
		s := newStage(t)
		in := s.coinAt(left)
		a := s.open(in).finalised()
		settled, _ := a.twins(in)
		asked := money.Ref{Expiry: settled.Expiry}
		for layout.HomeOf(new(issuer.Tag(asked.ID(issuer.Network)))) != 0 {
			asked.Digest[0]++
		}
		if settled.Tag = issuer.Tag(asked.ID(issuer.Network)); itself {
			settled.Tail = issuer.Tail(asked.ID(issuer.Network))
		}
		a.ends(settled, protocol.Confirmed)
		for _, when := range []string{"decided", "sealed"} {
			proofs := s.poll(0, &protocol.ProofAsk{Refs: []money.Ref{asked}}).(*protocol.Proofs)
			if attested := (proofs.Signatures[0] != money.P256Signature{}); attested != itself {
				t.Errorf("once %s: that it has settled is %v, and that it is attested %v", when, itself, attested)
			}
			s.agreed += windowSeconds
			s.settle(a)
		}
	}
}

// A validator or a checker of an earlier release makes copies that have no tail.
func TestAPaymentHasOneAnswerWithOrWithoutItsTailAcrossAFinalise(t *testing.T) {
	s := newStage(t)
	in := coins{s.coinAt(left), s.coinAt(left), s.coinAt(left)}
	a := s.open(in...)
	before, _ := a.twins(in[0])
	during, _ := a.twins(in[1])
	after, _ := a.twins(in[2])
	a.ends(before, protocol.Confirmed)
	a.expectOutcome(before, protocol.Confirmed)
	a.submit(during)
	a.commit() // but no shard hears of it
	a = a.successor()
	a.SetLevel(release.Guards)
	a.ends(during, protocol.Confirmed)
	a.ends(after, protocol.Confirmed)
	for range 2 { // from memory, and from a file
		a = a.successor()
		s.settle(a)
		for _, swap := range []protocol.Swap{before, during, after} {
			a.expectOutcome(swap, protocol.Confirmed)
			swap.Tail = protocol.Tail{}
			a.expectOutcome(swap, protocol.Confirmed)
		}
		s.agreed += windowSeconds
		s.settle(a)
	}
}

func TestAValidatorGivesNoPaymentTheAnswerOfAnotherWithItsTag(t *testing.T) {
	r := newCluster(t)
	first := r.swap(r.coins[1:2], coins{r.coin(100)})
	second := protocol.Swap{Ref: first.Ref, Inputs: first.Inputs, Outputs: coins{r.coin(100)}}
	first.Tail, second.Tail = protocol.Tail{1}, protocol.Tail{2}
	var answers [2]protocol.Answer
	r.call(func(v *dispatch.Dispatcher, done func()) {
		v.Submit([]protocol.Swap{first, second}, func(i int, a protocol.Answer) {
			if answers[i] = a; !slices.Contains(answers[:], 0) {
				done()
			}
		}, nil)
	})
	if answers != [2]protocol.Answer{protocol.Confirmed, protocol.Unavailable} {
		t.Errorf("sent together, they get %v", answers)
	}
	r.Filter = func(from, to protocol.Node, frame []byte) bool {
		if protocol.KindOf(frame) == protocol.KindSubmit { // a late repeat of the first one's answer
			r.Deliver(to, from, protocol.Encode(&protocol.Answers{Replies: []protocol.Reply{first.Reply(protocol.Confirmed)}}))
		}
		return from.Role != protocol.Validator
	}
	if answer := r.submit(second); answer.Final() {
		t.Errorf("the second gets answer %d, though no coordinator has heard of it", answer)
	}
}

func TestAStolenValidatorCanNeitherChangeNorDropATail(t *testing.T) {
	r := newStamping(t)
	stampedAt := func(level release.Level, coin int) (swap, forged protocol.Swap) {
		swap = r.stamped(coin, checkerA)
		swap.Tail = protocol.Tail{1}
		swap.Stamp = protocol.NewStamp(checkerA, r.keys[0].NewSealer().SealAll(level, []protocol.Swap{swap})[0])
		forged = swap
		forged.Tail = protocol.Tail{2}
		return swap, forged
	}
	finalised := r.topology
	finalised.Level = release.Guards
	r.show(&finalised, layout.AllNodes()...)

	swap, forged := stampedAt(release.Guards, 1)
	r.want(r.answersTo(forged), protocol.Unstamped)
	forged.Tail = protocol.Tail{}
	r.want(r.answersTo(forged, swap), protocol.Unstamped, protocol.Confirmed)

	swap, forged = stampedAt(release.Stamps, 2) // by a checker that has yet to learn of the level
	r.want(r.answersTo(forged), protocol.Confirmed)
	r.want(r.answersTo(swap), protocol.Confirmed)

	r.World.Run(time.Minute)
	swap, _ = stampedAt(release.Stamps, 3) // and saved up
	r.want(r.answersTo(swap), protocol.Unstamped)
}
