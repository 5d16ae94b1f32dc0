package story

import (
	"slices"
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

// proposeHandover lets l log the goal, hear from the new group, and then propose its handover.
func (l *leader) proposeHandover() {
	l.SetTopology(threeCoordinators())
	for l.progress().Rounds == 0 {
		l.commit()
	}
	l.take(protocol.Node{Role: protocol.Coordinator, Group: 2}, new(protocol.HandoverAck))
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
	handovers := old.placement().Handovers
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
	if handovers := old.placement().Handovers; len(handovers) > 0 {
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

func TestTrap37AGroupHandsOverOnlyToOneThatHasAnswered(t *testing.T) {
	s := newStage(t)
	in := s.coinAt(left)
	old := s.open(in)
	old.SetTopology(threeCoordinators())
	s.settle(old)
	s.passTime(10*windowSeconds, old)
	p := old.rehomed(in, s.agreed+1)
	old.submit(p)
	s.settle(old)
	s.expect(p, protocol.Confirmed)
	if old.progress().Left == 0 || !slices.ContainsFunc(s.heard, func(m protocol.Message) bool { return m.Kind() == protocol.KindHandedOver }) {
		t.Error("it is not waiting for the new group")
	}
}

// With the false handover, the second group would take a payment that the first has confirmed, and reject it.
func TestTrap37AGroupLearnsAHandoverOnlyFromItsMaker(t *testing.T) {
	s := newStage(t)
	in := s.coinAt(left)
	home, other := s.open(in), s.elect(1)
	other.SetTopology(threeCoordinators())
	p := home.rehomed(in, s.agreed+1)
	home.submit(p)
	s.settle(home, other)
	s.expect(p, protocol.Confirmed)

	handovers := protocol.Handovers{{Group: 0, Of: 2, Into: 3}}
	other.take(protocol.Node{Role: protocol.Coordinator, Group: 2}, &protocol.HandedOver{Handovers: handovers})
	other.take(protocol.Node{Role: protocol.Coordinator, Group: 2}, &protocol.Placement{Handovers: handovers})
	s.settle(home, other)
	other.submit(p)
	s.settle(home, other)
	s.expect(p)
}

func TestNoGoalThatNamesAMissingGroupIsFollowed(t *testing.T) {
	for _, goal := range []protocol.Goal{{Shards: []uint16{9}, Coordinators: 2}, {Shards: []uint16{0}, Coordinators: 60000}, {Shards: []uint16{0, 0}, Coordinators: 2}, {}} {
		s := newStage(t)
		a, topology := s.open(), layout.Topology()
		goal.Number = 1
		topology.Goal = goal
		a.SetTopology(&topology)
		if s.settle(a); a.progress().Goal != 0 {
			t.Errorf("it follows %+v", goal)
		}
	}
}

func TestAnOldTableOfOwnersBringsNoDrainedShardBack(t *testing.T) {
	s := newStage(t)
	in := s.coinAt(third)
	a, other := s.open(in), s.elect(1)
	late := a.placement()
	for _, l := range []*leader{a, other} {
		l.aim(1, left, right)
	}
	a.reach(1)
	s.settle(other)
	other.take(a.Self, a.placement())
	other.reach(1)

	other.take(a.Self, late)
	other.commit()
	p := other.payment(coins{in}, nil)
	other.submit(p)
	s.run([]int{left, right}, other)
	s.expect(p, protocol.Confirmed)
}

func TestValidatorThatFirstHearsOfADrainWhenItIsOverFindsTheCoins(t *testing.T) {
	r := newCluster(t)
	topology := layout.Topology()
	topology.Goal.Number, topology.Goal.Shards = 1, []uint16{left}
	for _, node := range layout.Nodes(protocol.Coordinator) {
		r.Host(node).Do(func() { r.member(node).SetTopology(&topology) })
	}
	r.World.Run(time.Minute)
	for _, node := range layout.Nodes(protocol.Coordinator, protocol.Shard) {
		if node.Role == protocol.Shard && node.Group != left || node.Role == protocol.Coordinator && node.Group == protocol.AuditGroup {
			r.Host(node).Crash() // the other coordinator has the table too
		}
	}
	drained, unspent, left := topology, 0, len(r.coins)
	drained.Shards = topology.Goal.Shards
	r.call(func(v *dispatch.Dispatcher, done func()) {
		v.SetTopology(&drained)
		v.Lookup(r.coins, func(_ int, state protocol.CoinState) {
			if state == protocol.CoinUnspent {
				unspent++
			}
			if left--; left == 0 {
				done()
			}
		})
	})
	if unspent != len(r.coins) {
		t.Errorf("it found %d of %d coins", unspent, len(r.coins))
	}
}
