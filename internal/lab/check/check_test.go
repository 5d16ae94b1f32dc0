package check

import (
	"testing"
	"time"
)

// A story is one honest history with places where it can be doctored.
type story struct {
	*Recorder
	lie   string
	lies  map[string]Rule // every place met, with the rule that a lie there breaks
	clock time.Time
}

var storyHeader = Header{
	Start:      time.Unix(1_800_000_000, 0),
	DoubtLimit: 10 * time.Second,
	ClockSlack: time.Second,
	Opening:    Totals{Unspent: 100, Minted: 100, Coins: 6},
}

func tell(lie string, sink Sink) *story {
	s := &story{lie: lie, lies: map[string]Rule{}, clock: storyHeader.Start}
	s.Recorder = NewRecorder(storyHeader, func() time.Time { return s.clock }, sink)
	genesis := s.Declare(Payment{Kind: Existing, Outputs: 6})
	var unspent []Coin
	for i, chapter := range []func(Coin) []Coin{s.supply, s.chain, s.race, s.refusals, s.slowConfirmation, s.outage} {
		unspent = append(unspent, chapter(Coin{genesis, uint32(i)})...)
	}
	s.finalReads(unspent)
	return s
}

// lying reports whether this is the place where the story is doctored.
func (s *story) lying(lie string, breaks Rule) bool {
	s.lies[lie] = breaks
	return s.lie == lie
}

func either[T any](lying bool, lie, truth T) T {
	if lying {
		return lie
	}
	return truth
}

func (s *story) wait(d time.Duration) { s.clock = s.clock.Add(d) }

func (s *story) declare(kind Kind, amount uint64, outputs int, inputs ...Coin) ID {
	return s.Declare(Payment{Kind: kind, Expiry: s.clock.Unix() + 60, Amount: amount, Inputs: inputs, Outputs: outputs})
}

func (s *story) send(outputs int, inputs ...Coin) ID {
	id := s.declare(Transfer, 0, outputs, inputs...)
	s.Sent(id)
	return id
}

func (s *story) look(c Coin, found CoinState) { s.Looked(s.Begin(), c, found) }

func (s *story) chain(start Coin) []Coin {
	first := s.send(2, start)
	s.Answered(first, TryAgain)
	s.Answered(first, Confirmed)
	s.look(start, either(s.lying("a spent input is back", Saved), Unspent, Absent))
	s.look(Coin{first, 1}, either(s.lying("a confirmed output is gone", Saved), Absent, Unspent))

	second := s.send(1, Coin{first, 0})
	s.Answered(second, either(s.lying("a just-confirmed output cannot be spent", GoodAccepted), InputAbsent, Confirmed))

	s.wait(time.Hour)
	s.Sent(first)
	s.Answered(first, either(s.lying("a resubmission is rejected", Final), InputAbsent, Confirmed))
	s.Told(first, either(s.lying("an old confirmation reads as expired", Final), Expired, Confirmed))
	return []Coin{{first, 1}, {second, 0}}
}

func (s *story) race(prize Coin) []Coin {
	winner, loser := s.send(1, prize), s.send(1, prize)
	s.Answered(loser, either(s.lying("both rivals win", SpentOnce), Confirmed, InputAbsent))
	s.Answered(winner, either(s.lying("both rivals lose", OneWinner), InputAbsent, Confirmed))
	s.Told(loser, either(s.lying("a rejection reads as confirmed", Final), Confirmed, TryAgain))
	if !s.lying("a loser's output is never read", Complete) {
		s.look(Coin{loser, 0}, either(s.lying("a loser's output exists", AllOrNothing), Unspent, Absent))
	}

	spender := s.send(0, Coin{loser, 0})
	s.Answered(spender, either(s.lying("a loser's output is spent", AllOrNothing), Confirmed, InputAbsent))

	// A rival that is sent only afterwards is no excuse for a rejection.
	if s.lying("a payment loses to a rival from the future", OneWinner) {
		s.Answered(s.send(0, Coin{winner, 0}), InputAbsent)
	}
	last := s.send(1, Coin{winner, 0})
	s.Answered(last, Confirmed)
	return []Coin{{last, 0}}
}

func (s *story) refusals(kept Coin) []Coin {
	bad := s.declare(Bad, 0, 0, kept)
	s.Sent(bad)
	s.Answered(bad, either(s.lying("an invalid payment is confirmed", BadRefused), Confirmed, Invalid))

	unsent := s.declare(Transfer, 0, 1, kept)
	s.Told(unsent, either(s.lying("an unsent payment is rejected", NeverGuessed), InputAbsent, TryAgain))

	late := s.declare(Transfer, 0, 0, kept)
	s.wait(either(s.lying("a payment expires early", GoodAccepted), 58*time.Second, 61*time.Second))
	s.Told(bad, Expired)
	s.Sent(late)
	s.Answered(late, either(s.lying("a valid payment is called invalid", GoodAccepted), Invalid, Expired))
	return []Coin{kept}
}

// slowConfirmation watches a payment take effect while its answer is on the way.
func (s *story) slowConfirmation(in Coin) []Coin {
	id := s.declare(Transfer, 0, 2, in)
	s.look(Coin{id, 0}, either(s.lying("an output exists before it is sent", ReadsAgree), Unspent, Absent))
	s.Sent(id)
	s.look(in, Unspent)
	slow := s.Begin()
	s.look(in, Absent)
	s.Looked(slow, in, Unspent) // it began first, so it may be stale
	s.look(in, either(s.lying("an input flickers", ReadsAgree), Unspent, Absent))
	s.look(Coin{id, 0}, either(s.lying("the input is gone and an output is not there", ReadsAgree), Absent, Unspent))
	s.look(Coin{id, 1}, either(s.lying("one output is there and another is not", ReadsAgree), Absent, Unspent))
	s.Answered(id, Confirmed)
	return []Coin{{id, 0}, {id, 1}}
}

func (s *story) outage(in Coin) []Coin {
	before := s.send(1, in)
	s.Fault("three sites are killed")
	s.Majority(Uncertain)
	s.Majority(Lost)
	s.Answered(before, Confirmed) // it was decided in time, and only its answer was slow
	during := s.send(1, Coin{before, 0})
	s.wait(time.Minute)
	s.Answered(during, either(s.lying("a payment is confirmed without a majority", NeverGuessed), Confirmed, TryAgain))
	s.look(in, either(s.lying("a look-up is answered without a majority", NeverGuessed), Absent, Unknown))
	s.Majority(Held)
	s.wait(either(s.lying("doubt outlasts the limit", DoubtEnds), 11*time.Second, 9*time.Second))
	s.Majority(Uncertain)
	s.wait(time.Minute)
	s.Majority(Held)
	s.Answered(during, Confirmed)

	forgotten := s.send(0, in)
	if !s.lying("a payment waits long with a majority there", DoubtEnds) {
		s.GaveUp(forgotten)
	}
	s.wait(time.Minute)
	s.Told(forgotten, either(s.lying("a payment is never answered", DoubtEnds), TryAgain, InputAbsent))
	return []Coin{{during, 0}}
}

func (s *story) audit(began Mark, minted, redeemed uint64) {
	s.Audited(began, Totals{Unspent: minted - redeemed, Minted: minted, Redeemed: redeemed}, true)
}

func (s *story) supply(authority Coin) []Coin {
	mint := s.declare(Mint, 50, 3, authority)
	s.audit(s.Begin(), either[uint64](s.lying("an audit counts a mint before it is sent", Balanced), 150, 100), 0)
	s.Sent(mint)
	s.audit(s.Begin(), 150, 0)
	slow := s.Begin()
	s.Answered(mint, Confirmed)
	s.audit(slow, 100, 0)
	s.audit(s.Begin(), either[uint64](s.lying("an audit misses a confirmed mint", Balanced), 100, 150), 0)

	replay := s.declare(Mint, 50, 0, authority)
	s.Sent(replay)
	s.audit(s.Begin(), either[uint64](s.lying("an audit counts a replayed mint", Balanced), 200, 150), 0)
	s.Answered(replay, InputAbsent)

	redeem := s.declare(Redeem, 20, 0, Coin{mint, 2})
	s.Sent(redeem)
	s.Answered(redeem, Confirmed)
	s.audit(s.Begin(), 150, either[uint64](s.lying("an audit misses a confirmed redeem", Balanced), 0, 20))
	return []Coin{{mint, 0}, {mint, 1}}
}

func (s *story) finalReads(unspent []Coin) {
	for _, c := range unspent[1:] {
		s.look(c, Unspent)
	}
	if !s.lying("a coin has no final read", Complete) {
		s.look(unspent[0], either(s.lying("a coin stays locked", Unlocked), Unknown, Unspent))
	}
	closing := Totals{Unspent: 130, Minted: 150, Redeemed: 20, Coins: int64(len(unspent))}
	if s.lying("money is doubled", Balanced) {
		closing.Unspent *= 2
	}
	if s.lying("a stray coin is left", AllOrNothing) {
		closing.Coins++
	}
	if !s.lying("there is no final audit", Complete) {
		s.Audited(s.Begin(), closing, !s.lying("the cluster says that its audit failed", Balanced))
	}
	if s.lying("a payment settles after the final reads", Complete) {
		s.Answered(s.send(1, unspent[0]), Confirmed)
	}
	if s.lying("an event names no payment", Complete) {
		s.Sent(1000)
	}
}

func judge(lie string) (Report, map[string]Rule) {
	checker := New(storyHeader)
	s := tell(lie, checker)
	return checker.Finish(), s.lies
}

func TestAPartOfAHistoryNeedsNoEndButMustAgree(t *testing.T) {
	for _, rivalInDoubt := range []bool{true, false} {
		header := Header{Start: time.Now(), DoubtLimit: time.Hour, Partial: true}
		checker := New(header)
		r := NewRecorder(header, time.Now, checker)
		spend := Payment{Inputs: []Coin{{Payment: r.Declare(Payment{Kind: Existing, Outputs: 1})}}, Outputs: 1}
		rival, loser := r.Declare(spend), r.Declare(spend)
		r.Sent(rival)
		r.Sent(loser)
		r.Answered(loser, InputAbsent)
		if !rivalInDoubt {
			r.Answered(rival, InputAbsent)
		}
		if report := checker.Finish(); (report.Violations == 0) != rivalInDoubt {
			t.Errorf("with the rival in doubt: %t, got %v", rivalInDoubt, report)
		}
	}
}

func TestHonestHistoryPasses(t *testing.T) {
	report, _ := judge("")
	if report.Violations != 0 || report.Confirmed != 9 || report.Faults != 1 || report.LongestDoubtMS != 9000 {
		t.Fatalf("want no violations, 9 confirmed, 1 fault and 9000 ms of doubt; got\n%v", report)
	}
}

func TestDoctoredHistoryFails(t *testing.T) {
	_, lies := judge("")
	for lie, rule := range lies {
		t.Run(lie, func(t *testing.T) {
			if report, _ := judge(lie); report.Broken[rule] == 0 {
				t.Errorf("want a breach of %q; got\n%v", rule, report)
			}
		})
	}
}

func TestHistoryWithoutPaymentsFails(t *testing.T) {
	checker := New(storyHeader)
	r := NewRecorder(storyHeader, func() time.Time { return storyHeader.Start }, checker)
	r.Audited(r.Begin(), storyHeader.Opening, true)
	if report := checker.Finish(); report.Violations != 1 || report.Broken[Complete] != 1 {
		t.Fatalf("want one breach of %q; got\n%v", Complete, report)
	}
}

// BenchmarkLongHistory shows the cost of each payment, which must not grow with b.N.
func BenchmarkLongHistory(b *testing.B) {
	checker := New(storyHeader)
	s := &story{clock: storyHeader.Start}
	s.Recorder = NewRecorder(storyHeader, func() time.Time { return s.clock }, checker)
	id := s.Declare(Payment{Kind: Existing, Outputs: 2})
	for range b.N {
		id = s.send(2, Coin{id, 0}, Coin{id, 1})
		s.Answered(id, Confirmed)
	}
	s.look(Coin{id, 0}, Unspent)
	s.look(Coin{id, 1}, Unspent)
	s.Audited(s.Begin(), storyHeader.Opening, true)
	if report := checker.Finish(); report.Violations != 0 {
		b.Fatal(report)
	}
}
