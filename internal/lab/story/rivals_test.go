package story

import (
	"slices"
	"testing"
	"time"

	"kestrel.example/kestrel/internal/protocol"
)

// The stories in this file are about payments that want the same hashes. In each, the
// messages arrive in the order that is worst for the payment that should get through.

// turnRounds is how many rounds the oldest payment may need: one to meet a rival, one
// to reserve its coins, one to lock them, and one to spare.
const turnRounds = 4

// round takes each of l's attempts one step on.
func (l *leader) round() {
	l.commit()
	l.talk(left, right, third)
}

// jam has l lock some coins with a payment that can never confirm. Called in a loop,
// it never leaves the coins free between one such payment and the next.
func (l *leader) jam(own ...protocol.Hash) {
	l.talk(third)
	l.commit()
	l.submit(l.payment(append(slices.Clone(own), l.coinAt(third)), nil))
	l.talk(left, right)
}

// age makes the payments that l has retried so far older than any that follow.
func (s *stage) age(leaders ...*leader) {
	s.agreed += 10
	for _, l := range leaders {
		for describe(l).Coordinator.LogTime < s.agreed {
			l.commit()
		}
	}
}

func TestDoomedPaymentsCannotKeepACoinFromAValidOne(t *testing.T) {
	for name, between := range map[string]func(*stage, *leader) *leader{
		"in calm":                    func(_ *stage, a *leader) *leader { return a },
		"while the payment expires":  func(s *stage, a *leader) *leader { s.agreed += windowSeconds; return a },
		"while its shards restart":   func(s *stage, a *leader) *leader { s.restart(left); s.restart(right); return a },
		"while its leader is killed": func(_ *stage, a *leader) *leader { a.commit(); return a.successor() },
	} {
		t.Run(name, func(t *testing.T) {
			s := newStage(t)
			own, out := coins{s.coinAt(left), s.coinAt(right)}, s.coinAt(left)
			a, attacker := s.open(own...), s.elect(1)
			p := a.payment(own, coins{out})
			attacker.jam(own...)
			a.submit(p)
			for range turnRounds {
				a.round()
				a = between(s, a)
				attacker.jam(own...)
			}
			clear(s.answers)
			a.expectOutcome(p, protocol.Confirmed)
			s.settle(a, attacker)
			s.expectCoins(out)
		})
	}
}

// collide gives p's leader the left shard first, and q's the right.
func collide(a, b *leader) {
	a.commit()
	b.commit()
	a.talk(left)
	b.talk(right, left)
	a.talk(right)
}

func TestRivalsThatStayInStepHaveAWinnerAtOnce(t *testing.T) {
	s := newStage(t)
	both := coins{s.coinAt(left), s.coinAt(right)}
	a, b := s.open(both...), s.elect(1)
	p, q := a.payment(both, nil), b.payment(both, nil)
	a.submit(p)
	b.submit(q)
	for range turnRounds + 2 { // and then the loser finds its coins gone, and logs that
		collide(a, b)
	}
	got := slices.Concat(s.answers[p.Tag], s.answers[q.Tag])
	if slices.Sort(got); !slices.Equal(got, []protocol.Answer{protocol.Confirmed, protocol.InputAbsent}) {
		t.Fatalf("the answers are %v", got)
	}
}

// lock holds a coin in the name of a batch that no leader knows, until unlock is called.
func (s *stage) lock(coin protocol.Hash) (unlock func()) {
	shard, from, batch := int(layout.ShardOf(&coin)), protocol.Node{Role: protocol.Coordinator, Group: 2}, protocol.BatchID{Term: 1}
	s.toShard(shard, from, &protocol.Orders{Prepares: []protocol.Prepare{protocol.NewPrepare(batch, []protocol.Share{{Inputs: coins{coin}}})}})
	return func() {
		s.toShard(shard, from, &protocol.Orders{Resolves: []protocol.Resolve{{Batch: batch, Runs: []protocol.Run{{To: 1}}}}})
	}
}

func TestOlderRivalWinsEvenAfterAFailover(t *testing.T) {
	for name, resting := range map[string]bool{"during an attempt": false, "during a rest": true} {
		for skip := range 8 { // different tags, which decide only between rivals of one age
			t.Run(name, func(t *testing.T) {
				s := newStage(t)
				s.drawn = 100 * skip
				in := s.coinAt(left)
				a, b := s.open(in), s.elect(1)
				unlock := s.lock(in)
				older := a.payment(coins{in}, nil)
				a.submit(older)
				a.round()
				s.age(a, b)
				younger := b.payment(coins{in}, nil)
				b.submit(younger)
				b.round()
				s.age(a, b)
				for resting && describe(a).Coordinator.OpenBatches > 0 {
					a.round()
				}

				a = a.successor()
				for range turnRounds {
					b.round()
					a.round()
				}
				unlock()
				for range turnRounds {
					b.round() // the younger comes first to the free coin
					a.round()
				}
				s.expect(younger, protocol.InputAbsent)
				a.expectOutcome(older, protocol.Confirmed)
			})
		}
	}
}

// Each payment of the chain finds its input staged by the one before, and stages the
// input of the next. Waiting for each in turn would take a round for every link.
func TestChainOfUnconfirmedSpendsEndsInFewRounds(t *testing.T) {
	const links, rounds = 2000, 20
	s := newStage(t)
	coin := s.coinAt(left)
	a := s.open(coin)
	var chain []protocol.Swap
	for i := range links {
		next := s.coinAt(uint16(i+1) % 3)
		chain, coin = append(chain, a.payment(coins{coin}, coins{next})), next
	}
	a.submit(chain...)
	for range rounds {
		a.round()
	}
	if left := describe(a).Coordinator.InDoubt; left > 0 {
		t.Fatalf("%d of %d payments are in doubt after %d rounds", left, links, rounds)
	}
	s.settle(a)
	last := slices.IndexFunc(chain, func(p protocol.Swap) bool { return s.answers[p.Tag][0] != protocol.Confirmed })
	s.expectCoins(chain[last].Inputs...)
}

// Each payment shares a coin with the one before and with the one after. If each had to
// wait for the one that arrived before it, the line would take a round for every payment.
func TestLineOfOverlappingRivalsEndsInFewRounds(t *testing.T) {
	const links, rounds = 2000, 20
	s := newStage(t)
	var own coins
	for i := range links + 1 {
		own = append(own, s.coinAt(uint16(i%2)))
	}
	a := s.open(own...)
	var line []protocol.Swap
	for i := range links {
		line = append(line, a.payment(own[i:i+2], nil))
	}
	a.submit(line...)
	for range rounds {
		a.round()
	}
	if left := describe(a).Coordinator.InDoubt; left > 0 {
		t.Fatalf("%d of %d payments are in doubt after %d rounds", left, links, rounds)
	}
	s.settle(a)
}

// reserve has a payment reserve a coin on the left, which is then free of locks. The
// payment's second attempt has not reached the other shards.
func (l *leader) reserve(p protocol.Swap) (other *leader) {
	other = l.elect(1)
	other.submit(other.payment(p.Inputs[:1], nil))
	other.tell(left)
	l.submit(p)
	l.round()
	l.talk(left, left)              // the second attempt, and whatever follows its vote
	l.now += 300 * time.Millisecond // so that the successor sends its horizon at once
	other = other.successor()
	other.talk(left)
	return other
}

func TestReservedCoinIsKeptFromANewcomer(t *testing.T) {
	s := newStage(t)
	in := s.coinAt(left)
	a := s.open(in)
	p := a.payment(coins{in}, coins{s.coinAt(third)})
	other := a.reserve(p)
	if state := s.lookUp(in); state != protocol.CoinUnspent {
		t.Fatalf("a coin that is only reserved has state %d", state)
	}
	newcomer := other.payment(coins{in}, nil)
	other.submit(newcomer)
	other.round()
	s.expect(newcomer) // neither confirmed nor, since the coin exists, rejected
	s.settle(a, other)
}

func TestStalledShardDoesNotKeepAReservationElsewhere(t *testing.T) {
	s := newStage(t)
	in := s.coinAt(left)
	a := s.open(in)
	p := a.payment(coins{in}, coins{s.coinAt(third)})
	other := a.reserve(p)
	s.age(a, other)

	rival := other.payment(coins{in}, coins{s.coinAt(right)})
	other.submit(rival)
	s.run([]int{left, right}, a, other)
	s.expect(rival, protocol.Confirmed)
	s.settle(a, other)
	s.expect(p, protocol.InputAbsent)
}

func TestReservationOfAnAttemptThatNeverReachedTheLogIsFreed(t *testing.T) {
	s := newStage(t)
	in := s.coinAt(left)
	a := s.open(in)
	other := a.reserve(a.payment(coins{in}, coins{s.coinAt(third)}))
	s.settle(a.successor(), other) // which fails if anything is left reserved
}

func TestValidatorLearnsHowOftenAPaymentWasRetried(t *testing.T) {
	s := newStage(t)
	ins := coins{s.coinAt(left), s.coinAt(left)}
	a := s.open(ins...)
	contested, plain := a.payment(ins[:1], coins{s.coinAt(third)}), a.payment(ins[1:], nil)
	other := a.reserve(contested)
	a.submit(plain)
	s.settle(a, other)
	if want := []protocol.Retried{{Tag: contested.Tag, Retries: 2}}; !slices.Equal(s.retried, want) {
		t.Fatalf("the validator heard %v, want %v", s.retried, want)
	}
}

func TestPaymentBehindALockInDoubtIsRetriedSparingly(t *testing.T) {
	s := newStage(t)
	in := s.coinAt(left)
	a := s.open(in)
	s.lock(in)
	a.submit(a.payment(coins{in}, nil))
	for range 6 {
		s.run([]int{left}, a)
	}
	before := describe(a).Coordinator.Retries
	for range 6 {
		s.run([]int{left}, a)
	}
	if retries := describe(a).Coordinator.Retries - before; retries > 30*8 {
		t.Fatalf("%d retries in 30 seconds", retries)
	}
}
