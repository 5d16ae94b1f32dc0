package story

import (
	"testing"
	"time"

	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/validator/audit"
	"kestrel.example/kestrel/internal/validator/dispatch"
)

// The stories in this file add a third coordinator group. Of the first group's half of all tags,
// the last third then goes to the second group.

func threeCoordinators() *protocol.Topology {
	t := layout.Topology()
	t.Coordinators, t.Goal.Number, t.Goal.Coordinators = []uint16{0, 1, 2}, 1, 3
	return &t
}

// proposeHandover lets l log the goal, and then propose its handover.
func (l *leader) proposeHandover() {
	l.SetTopology(threeCoordinators())
	for l.progress().Hints.Owners.Goal == 0 {
		l.commit()
	}
	for range 10 {
		l.step()
	}
}

// rehomed invents a payment in the slice that goes from the first group to the second.
func (l *leader) rehomed(in protocol.Hash, expiry int64) protocol.Swap {
	p := l.payment(coins{in}, nil)
	p.Tag[0], p.Expiry = 0x70, expiry
	return p
}

// passTime moves log time on.
func (s *stage) passTime(seconds int64, leaders ...*leader) {
	s.agreed += seconds
	s.settle(leaders...)
}

func TestTrap24AnOldHomeSaysNothingOfAPaymentThatItHasHandedOver(t *testing.T) {
	s := newStage(t)
	early, late := s.coinAt(left), s.coinAt(left)
	old, next := s.open(early, late), s.elect(1)
	s.settle(old, next)
	old.proposeHandover()
	old.commit()
	handovers := old.progress().Hints.Handovers
	next.SetTopology(threeCoordinators())
	next.take(old.Self, &protocol.HandedOver{Handovers: handovers})
	s.passTime(windowSeconds, old, next)

	before, after := old.rehomed(early, handovers[0].Expiry-1), old.rehomed(late, handovers[0].Expiry)
	for _, l := range []*leader{old, next} {
		l.submit(before, after)
		s.settle(old, next)
	}
	s.expect(before, protocol.Confirmed)
	s.expect(after, protocol.Confirmed)

	// Long after both have expired, each still gets its first answer, and only that.
	s.passTime(10*windowSeconds, old, next)
	for _, l := range []*leader{old.successor(), next.successor()} {
		l.submit(before, after)
		s.settle(l)
	}
	s.expect(before, protocol.Confirmed)
	s.expect(after, protocol.Confirmed)
}

func TestTrap24AHandoverCountsOnlyIfItsExpiryIsBeyondTheWindow(t *testing.T) {
	s := newStage(t)
	s.coordinatorLimits.NoticeSeconds = -windowSeconds / 2 // a leader that gets it wrong
	old := s.open()
	s.settle(old)
	old.proposeHandover()
	old.commit()
	if handovers := old.progress().Hints.Handovers; len(handovers) > 0 {
		t.Fatalf("at log time %d the group gave away %+v, which it may have admitted", s.agreed, handovers)
	}
}

func TestTrap24AnAdmitRefusesWhatAHandoverBeforeItGaveAway(t *testing.T) {
	s := newStage(t)
	in := s.coinAt(left)
	old := s.open(in)
	s.settle(old)
	old.proposeHandover() // and the log is slow
	s.agreed += windowSeconds
	for range 10 {
		old.step()
	}
	p := old.rehomed(in, s.agreed+windowSeconds/2)
	old.submit(p)
	s.settle(old)
	s.expect(p)
	s.expectCoins(in)
}

func TestAnAuditorWithAStaleMapAsksEveryHome(t *testing.T) {
	s := newStage(t)
	old := s.open()
	s.settle(old)
	old.proposeHandover()
	old.commit()
	old.expectSupply(0, 0)
	answer := s.supplies()[0]

	// The third group is in the validator's map, but nothing there says that it is a home.
	r := newCluster(t)
	host, asked, finished := r.Host(validator), false, false
	for site := range protocol.Site(protocol.Sites) {
		r.Add(protocol.Node{Role: protocol.Coordinator, Group: 2, Site: site}, nil) // and is never started
	}
	r.Filter = func(from, to protocol.Node, frame []byte) bool {
		switch m, _ := protocol.Decode(frame); m := m.(type) {
		case *protocol.SupplyAsk:
			asked = asked || to.Group == 2
		case *protocol.Supply:
			if m.Homes != answer.Homes {
				m.Homes = answer.Homes
				r.After(0, func() { r.Deliver(from, to, protocol.Encode(m)) })
				return false
			}
		}
		return true
	}
	host.Do(func() {
		v := host.Process().(*dispatch.Dispatcher)
		v.SetTopology(threeCoordinators())
		v.Audit(func(_ audit.Result, err error) { finished = err == nil })
	})
	if r.World.Run(5 * time.Second); finished || !asked {
		t.Errorf("the audit finished: %t; the new home was asked: %t", finished, asked)
	}
}
