//go:build long || tooling

package sender

import (
	"slices"
	"testing"
	"time"
)

const (
	largeRate = 50_000
	largeWait = 260 * time.Millisecond // the median among a hundred machines
)

// newLargeModel has ten validators at each site. It also returns those at home.
func newLargeModel() (*model, []*modelSite) {
	m := newAskingModel()
	for _, first := range m.sites {
		for range 9 {
			m.addValidator(first.site)
		}
	}
	for _, s := range m.sites {
		s.delay = largeWait - roundTrip
	}
	return m, slices.DeleteFunc(slices.Clone(m.sites), func(s *modelSite) bool { return s.site != "a" })
}

func TestALargeProviderSpreadsItsLoadAndLeavesASlowValidator(t *testing.T) {
	for _, extra := range []time.Duration{largeWait, time.Second} {
		m, homes := newLargeModel()
		m.run(time.Second, largeRate, ordinary)
		for _, s := range homes {
			if s.carried < largeRate/12 {
				t.Errorf("a validator at home has had %d of %d payments", s.carried, largeRate)
			}
		}
		slow := homes[3]
		before := slow.carried
		slow.delay += extra
		m.run(2*time.Second, largeRate, ordinary)
		m.run(2*time.Second, 0)
		m.worst(t, ordinary)
		if got, copies := slow.carried-before, m.copiesPerPayment(); got > 2*largeRate/40 || copies > 1.04 {
			t.Errorf("a validator that takes %v longer has had %d payments in two seconds, and each has had %.3f copies", extra, got, copies)
		}
	}
}

// The questions that went to living sites hear "undecided", since their payments have vanished. They must not wait for the copies' answers to be asked again.
func TestALargeProviderLosesLittleMoreThanTheSilenceOfTwoSites(t *testing.T) {
	m, _ := newLargeModel()
	m.run(2*time.Second, largeRate, ordinary)
	for _, s := range m.sites {
		s.silent = s.site <= "b"
	}
	m.run(500*time.Millisecond, largeRate, ordinary)
	if m.moved.size > 0 || slices.ContainsFunc(m.sites, func(s *modelSite) bool { return s.silent && s.older(Never) != nil }) {
		t.Error("payments have yet to leave the lost sites after half a second")
	}
	m.run(2*time.Second, 0)
	m.expectWithin(t, ordinary, time.Second)
}
