package sender

import (
	"testing"
	"time"

	"kestrel.example/kestrel/api"
)

func TestASecondSiteCostsOneCopyAndOneRoundTrip(t *testing.T) {
	m := newModel()
	m.twoSites = true
	m.run(2*time.Second, 10_000, ordinary)
	m.run(time.Second, 0)
	m.expectWithin(t, ordinary, 2*(roundTrip+2*TickInterval))
	if copies := m.copiesPerPayment(); copies != 2 {
		t.Errorf("sent %.2f copies of each payment", copies)
	}
}

// The liar's site has two validators, and both are stolen.
func TestALyingSiteEndsNoPaymentThoughTwoOthersAreLost(t *testing.T) {
	for _, lie := range []api.Reason{api.Reason_REASON_INPUT_ABSENT, api.Reason_REASON_BAD_SIGNATURE, api.Reason_REASON_TOO_OLD_TO_SAY} {
		m := newModel()
		m.addValidator("a")
		m.twoSites, m.judge = true, func(site string, _ []byte) api.Reason {
			if site == "a" {
				return lie
			}
			return settled
		}
		m.run(time.Second, 2000, ordinary)
		m.sites[1].silent, m.sites[2].silent = true, true
		m.run(2*time.Second, 2000, ordinary)
		m.run(2*time.Second, 0)
		m.expectWithin(t, ordinary, 2*time.Second)
	}
}

func TestTwoSitesAgreeInTimeThroughTheLossOfHomeAndTheLeaders(t *testing.T) {
	m := newModel()
	m.twoSites = true
	m.run(time.Second, 10_000, ordinary)
	elected := m.clock + time.Second
	m.judge = func(string, []byte) api.Reason {
		if m.clock < elected {
			return 0
		}
		return settled
	}
	m.sites[0].silent, m.sites[1].silent = true, true
	m.run(3*time.Second, 10_000, ordinary)
	m.run(time.Second, 0)
	m.expectWithin(t, ordinary, 1500*time.Millisecond)
}

func TestOneSitesAnswerIsNotGivenAtTheDeadline(t *testing.T) {
	m := newModel()
	m.twoSites, m.judge = true, func(site string, _ []byte) api.Reason {
		if site == "a" {
			return settled
		}
		return unavailable
	}
	m.pay(ordinary, m.clock+3*time.Second)
	m.run(4*time.Second, 0)
	if got := m.results[ordinary[0]]; len(got) != 1 || !got[0].WorthRetrying() {
		t.Errorf("got %v", got)
	}
}
