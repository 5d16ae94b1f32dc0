package story

import (
	"math"
	"testing"

	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/protocol/release"
	"kestrel.example/kestrel/money"
)

// expecting gives l a map whose expected issuer is to be logged.
func (l *leader) expecting(expected money.Owner, date protocol.IssuerDate) *leader {
	t := layout.Topology()
	t.Issuer, t.IssuerDate, t.Level = expected, date, release.Guards
	l.SetLevel(t.Level)
	l.SetTopology(&t)
	l.agreed += windowSeconds // so that even an idle leader writes an entry
	l.settle(l)
	return l
}

func TestALeaderWithAnOldMapTakesNoOrderOfTheOldHolders(t *testing.T) {
	s := newStage(t)
	first := s.coinAt(left)
	b := s.open(first).expecting(heir.Owner(), protocol.IssuerDate{Version: 7}).successor() // which has the map of genesis
	for range 2 {
		for _, kind := range []money.Kind{money.Mint, money.Redeem} {
			b.ends(b.order(kind, 5, coins{first}, nil), protocol.TooEarly)
		}
		b.expecting(issuer.Owner, protocol.IssuerDate{Version: 6})
	}
	c := b.successor()
	succession, _ := c.toHeir(first)
	c.ends(succession, protocol.Confirmed)
}

func TestALoggedChangeOfIssuerIsCalledOff(t *testing.T) {
	for logged, calledOff := range map[uint64]protocol.IssuerDate{7: {Version: 8}, math.MaxUint64: {Version: 8, Overrules: math.MaxUint64}} {
		s := newStage(t)
		first := s.coinAt(left)
		b := s.open(first).expecting(heir.Owner(), protocol.IssuerDate{Version: logged}).successor().expecting(issuer.Owner, calledOff).successor()
		succession, _ := b.toHeir(first)
		b.ends(succession, protocol.TooEarly)
		b.ends(b.order(money.Redeem, 5, coins{first}, nil), protocol.Confirmed)
		if got := describe(b).Coordinator.IssuerVersion; got != calledOff.Version {
			t.Errorf("after version %d, the log has %d", logged, got)
		}
	}
}

func TestTheFirstIssuerRedeemsNothingAtAHomeThatHasSeenItReplaced(t *testing.T) {
	s := newStage(t)
	first, spare := s.coinAt(left), s.coinAt(left)
	a := s.open(first, spare).expecting(heir.Owner(), protocol.IssuerDate{Version: 7})
	succession, _ := a.toHeir(first)
	a.ends(succession, protocol.Confirmed)
	b := a.successor().expecting(issuer.Owner, protocol.IssuerDate{Version: 8})
	b.ends(b.order(money.Redeem, 5, coins{spare}, nil), protocol.TooEarly)
}

func TestTheFirstIssuerReturnsButRedeemsOnlyWithTheAuthorityCoin(t *testing.T) {
	s := newStage(t)
	first, spare := s.coinAt(left), s.coinAt(left)
	a := s.open(first, spare).expecting(heir.Owner(), protocol.IssuerDate{Version: 7})
	away, heirs := a.toHeir(first)
	a.ends(away, protocol.Confirmed)
	other := s.elect(1).expecting(issuer.Owner, protocol.IssuerDate{Version: 8, Changed: true}).successor()
	other.ends(other.order(money.Redeem, 5, coins{spare}, nil), protocol.TooEarly)
	back, _ := other.passing(heirs, away.Outputs[0], issuer.Owner, heir, issuerKeys[0], issuerKeys[1])
	other.ends(back, protocol.Confirmed)
}

func TestALeaderReportsASuccessionUntilItHasEnded(t *testing.T) {
	s := newStage(t)
	first := s.coinAt(left)
	a := s.open(first).expecting(heir.Owner(), protocol.IssuerDate{Version: 7})
	want := func(l *leader, ended, changed bool) {
		t.Helper()
		if c := describe(l).Coordinator; c.SuccessionsEnded != ended || c.IssuerChanged != changed {
			t.Errorf("it reports %+v", c)
		}
	}
	want(a, true, false)
	succession, _ := a.toHeir(first)
	a.submit(succession)
	want(a, false, false)
	a.commit()
	b := a.successor()
	want(b, false, false)
	b.ends(succession, protocol.Confirmed)
	want(b, true, true)
}
