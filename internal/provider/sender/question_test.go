package sender

import (
	"testing"
	"time"

	"kestrel.example/kestrel/api"
	"kestrel.example/kestrel/money"
)

func newAskingModel() *model {
	m := newModel()
	m.twoSites, m.ledger = true, map[money.Ref]api.Reason{}
	return m
}

func modelRef(raw []byte) (ref money.Ref) {
	copy(ref.Digest[:], raw)
	return ref
}

// fromLedger records an honest site's verdict on a copy, or replaces its verdict on a question.
func (m *model) fromLedger(s *modelSite, c modelCopy, verdict api.Reason) api.Reason {
	switch ref := modelRef(c.raw); {
	case verdict.Answer() == api.Answer_ANSWER_TRY_AGAIN:
	case !c.question && verdict.Answer() != api.Answer_ANSWER_INVALID:
		m.ledger[ref] = verdict
	case c.question && s.mum:
		return 0
	case c.question && m.ledger[ref] == 0 && m.clock-c.checked > 7*roundTrip:
		return api.Reason_REASON_UNDECIDED
	case c.question:
		return m.ledger[ref]
	}
	return verdict
}

// Bug 1600.
func TestASecondSitesWordCostsNoCopyAndNoRoundTrip(t *testing.T) {
	m := newAskingModel()
	m.run(2*time.Second, 10_000, ordinary)
	m.run(time.Second, 0)
	m.expectWithin(t, ordinary, roundTrip+2*TickInterval)
	if copies, disputes := m.copiesPerPayment(), m.counters.Disputes.Load(); copies != 1 || disputes != 0 {
		t.Errorf("sent %.2f copies of each payment, and saw %d disputes", copies, disputes)
	}
}

func TestQuestionsGoToTheSiteThatAnswersSoonest(t *testing.T) {
	m, later := newAskingModel(), []byte{'l'}
	for _, s := range m.sites[1:4] {
		s.delay = roundTrip
	}
	m.run(2*time.Second, 2000, ordinary)
	m.run(2*time.Second, 2000, later)
	m.run(time.Second, 0)
	m.expectWithin(t, later, roundTrip+2*TickInterval)
}

// The liar is the site that gets the payments, or one that gets questions. It has two validators.
func TestALiarEndsNoPaymentThatIsAskedAbout(t *testing.T) {
	for _, liar := range []string{"a", "d"} {
		for _, lie := range []api.Reason{settled, api.Reason_REASON_EXPIRED, api.Reason_REASON_BAD_SIGNATURE, api.Reason_REASON_TOO_OLD_TO_SAY} {
			m := newAskingModel()
			m.addValidator(liar)
			m.liar, m.judge = liar, func(site string, _ []byte) api.Reason {
				if site == liar {
					return lie
				}
				return api.Reason_REASON_INPUT_ABSENT
			}
			m.run(time.Second, 1000, ordinary)
			m.sites[1].silent, m.sites[2].silent = true, true
			m.run(2*time.Second, 1000, ordinary)
			m.run(3*time.Second, 0)
			for _, r := range m.results[ordinary[0]] {
				if r.Reason != api.Reason_REASON_INPUT_ABSENT || r.wait > 2*time.Second {
					t.Fatalf("while %s says %v, a payment ended as %v after %v", liar, lie, r.Result, r.wait)
				}
			}
			if m.counters.Pending.Load() != 0 || (m.counters.Disputes.Load() == 0) != (lie == api.Reason_REASON_TOO_OLD_TO_SAY) {
				t.Errorf("while %s says %v, %d payments are left, with %d disputes", liar, lie, m.counters.Pending.Load(), m.counters.Disputes.Load())
			}
		}
	}
}

// The copy moves to the liar, which has its question already.
func TestASiteThatHasBothCopyAndQuestionCountsOnce(t *testing.T) {
	m := newAskingModel()
	m.liar, m.judge = "b", func(site string, _ []byte) api.Reason {
		if site == "b" {
			return settled
		}
		return unavailable
	}
	m.patience = 3 * time.Second
	m.run(time.Second, 200, ordinary)
	m.run(4*time.Second, 0)
	for _, r := range m.results[ordinary[0]] {
		if !r.WorthRetrying() {
			t.Fatalf("a payment ended as %v", r.Result)
		}
	}
}

func TestQuestionsAddNothingToTheLossOfTwoSitesAndTheLeaders(t *testing.T) {
	for _, lost := range [][2]int{{0, 1}, {1, 2}} {
		m := newAskingModel()
		m.run(time.Second, 10_000, ordinary)
		elected := m.clock + 600*time.Millisecond
		m.judge = func(string, []byte) api.Reason {
			if m.clock < elected {
				return 0
			}
			return settled
		}
		m.sites[lost[0]].silent, m.sites[lost[1]].silent = true, true
		m.run(2*time.Second, 10_000, ordinary)
		m.run(time.Second, 0)
		m.expectWithin(t, ordinary, 600*time.Millisecond+roundTrip+3*TickInterval)
	}
}

// Bug 7052.
func TestAPaymentThatLeavesALostSiteAvoidsTheOneThatHasItsQuestion(t *testing.T) {
	m := newAskingModel()
	m.run(time.Second, 10_000, ordinary)
	m.judge = func(string, []byte) api.Reason { return 0 }
	m.sites[0].silent = true
	m.run(500*time.Millisecond, 10_000, ordinary)
	copies, both := 0, 0
	for _, s := range m.sites[1:] {
		asked := map[*Payment]bool{}
		for _, c := range s.copies {
			if p := c.payment; p != nil && c.question {
				asked[p] = true
			} else if p != nil && !p.probe {
				if copies++; asked[p] {
					both++
				}
			}
		}
	}
	if copies < 5000 || both > 0 {
		t.Errorf("%d of %d copies followed their questions", both, copies)
	}
}

func TestAPaymentIsSentInFullIfNoQuestionIsAnswered(t *testing.T) {
	m := newAskingModel()
	for _, s := range m.sites {
		s.mum = true
	}
	m.run(time.Second, 1000, ordinary)
	m.run(2*time.Second, 0)
	m.expectWithin(t, ordinary, 1500*time.Millisecond)
}

func TestTwoSitesCallAPaymentInvalidWithoutWaitingForItsQuestion(t *testing.T) {
	m := newAskingModel()
	m.judge = func(string, []byte) api.Reason { return api.Reason_REASON_BAD_SIGNATURE }
	m.pay(ordinary, Never)
	m.run(3*roundTrip, 0)
	if got := m.results[ordinary[0]]; len(got) != 1 || got[0].Answer() != api.Answer_ANSWER_INVALID {
		t.Errorf("got %v", got)
	}
}

// A payment has moved to a site that had its question, so another was asked.
func TestAQuestionsAnswerIsKeptThoughTheSiteWithTheCopyAnswersOneLater(t *testing.T) {
	m := newAskingModel()
	m.pay(ordinary, Never)
	p, asked, other := m.fresh.peek(), m.sites[1], m.sites[2]
	p.stream, p.number = asked.Stream, asked.noteSent(m.clock, p)
	for _, answer := range []struct {
		at     *modelSite
		number uint64
	}{{other, other.noteAsked(m.clock, p)}, {asked, asked.noteAsked(m.clock, p)}, {asked, p.number}} {
		m.Handle(m.clock, Event{From: answer.at.Stream, Response: &api.SubmitStreamResponse{Numbers: []uint64{answer.number}, Reasons: []api.Reason{settled}}})
	}
	m.expectWithin(t, ordinary, 0)
}
