package sender

import (
	"testing"
	"time"
)

func TestASmallLastingBacklogSendsWhatItHasEarned(t *testing.T) {
	b := &backlog{latest: 2 * briefTrouble, waiting: byAge{size: 100}, earned: 1}
	if sent := b.allowance(TickInterval); sent != 1 {
		t.Errorf("it has earned one resend, and may send %d", sent)
	}
}

func TestALastingBacklogIsNotSlowedByAnswersThatComeInLumps(t *testing.T) {
	b, sent := &backlog{latest: 2 * briefTrouble, perSecond: 4000}, 0
	for tick := range time.Second / TickInterval {
		if tick%8 == 0 {
			b.earned += 200
		}
		sent += b.allowance(TickInterval)
	}
	if sent < 3900 || sent > 4000 {
		t.Errorf("%d were sent in a second", sent)
	}
}

func TestTheBacklogOfAShortOutageIsSoonGone(t *testing.T) {
	m := newModel()
	m.run(3*time.Second, 2000, ordinary)
	m.stall(3 * time.Second)
	m.run(10*time.Second, 2000, ordinary, unlucky)
	m.run(time.Second, 0)
	m.worst(t, unlucky)
	for _, r := range m.results[unlucky[0]] {
		if r.wait > time.Second && r.at > time.Minute+7500*time.Millisecond {
			t.Fatalf("a payment was still waiting %v after the outage", r.at-time.Minute-6*time.Second)
		}
	}
}
