package story

import (
	"slices"
	"strings"
	"testing"
	"time"

	"kestrel.example/kestrel/internal/lab/world"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/protocol/release"
	"kestrel.example/kestrel/internal/validator/dispatch"
)

const year = 365 * 24 * time.Hour

func everyHost(protocol.Node) bool { return true }

func (r *cluster) setClocks(ahead time.Duration, of func(protocol.Node) bool) {
	for _, host := range r.Hosts() {
		if of(host.Node) {
			host.ClockError = ahead
		}
	}
}

// toldTime returns the median of the times that the validators tell, as a provider would take it.
func (r *cluster) toldTime() time.Time {
	var ahead []time.Duration
	for _, node := range layout.Nodes(protocol.Validator) {
		ahead = append(ahead, r.Host(node).ClockError+r.Host(node).Process().(*dispatch.Dispatcher).ClockLead())
	}
	slices.Sort(ahead)
	return r.trueTime().Add(ahead[len(ahead)/2])
}

func (r *cluster) trueTime() time.Time { return world.Epoch.Add(r.Now()) }

// passOn returns a payment of one of the first coins, whose home is a given coordinator.
func (r *cluster) passOn(coin int, home uint16, expiry time.Time) protocol.Swap {
	swap := protocol.Swap{Inputs: r.coins[coin : coin+1]}
	for swap.Expiry == 0 || layout.HomeOf(&swap.Tag) != home {
		swap.Outputs = coins{r.coin(100)}
		swap.Ref = protocol.Ref{Tag: protocol.Tag(swap.Outputs[0][:]), Expiry: expiry.Unix()}
	}
	return swap
}

func (r *cluster) expectAnswer(what string, swap protocol.Swap, want protocol.Answer) {
	r.Helper()
	if got := r.submit(swap); got != want {
		r.Fatalf("%s had the answer %d, and not %d", what, got, want)
	}
}

// stopAllFor cuts the power at every site for a time.
func (r *cluster) stopAllFor(stop time.Duration) {
	for _, host := range r.Hosts() {
		host.Crash()
	}
	r.World.Run(stop)
	for _, host := range r.Hosts() {
		if err := host.Start(); err != nil {
			r.Fatal(err)
		}
	}
	r.World.Run(10 * time.Second)
}

// Bug 219.
func TestPaymentsGoOnOnceClocksThatWereFarAheadAreCorrected(t *testing.T) {
	for name, wrong := range map[string]func(protocol.Node) bool{
		"three sites":              func(n protocol.Node) bool { return n.Site >= 2 },
		"all five":                 everyHost,
		"three hosts of one group": func(n protocol.Node) bool { return n.Site >= 2 && n.Role == protocol.Coordinator && n.Group == 1 },
	} {
		t.Run(name, func(t *testing.T) {
			r := newCluster(t)
			settled, unsent := r.passOn(1, 1, r.toldTime().Add(time.Minute)), r.passOn(2, 1, r.toldTime().Add(4*time.Minute))
			r.expectAnswer("a payment before the fault", settled, protocol.Confirmed)
			r.setClocks(year, wrong)
			r.World.Run(3 * time.Second)
			r.expectAnswer("one that was signed before it", unsent, protocol.Expired)
			r.setClocks(0, wrong)
			r.World.Run(3 * time.Second)

			coin := 2
			expectAllWell := func(when string) {
				t.Helper()
				for home := range uint16(layout.Coordinators) {
					coin++
					r.expectAnswer("a new payment "+when, r.passOn(coin, home, r.toldTime().Add(5*time.Second)), protocol.Confirmed)
				}
				r.expectAnswer("the settled payment "+when, settled, protocol.Confirmed)
				r.expectAnswer("the expired payment "+when, unsent, protocol.Expired)
			}
			expectAllWell("after the correction")
			r.stopAllFor(time.Second)
			expectAllWell("after a restart")

			late := r.passOn(10, 0, r.toldTime().Add(10*time.Second))
			r.World.Run(15 * time.Second)
			r.expectAnswer("a payment that was sent too late", late, protocol.Expired)
		})
	}
}

func TestTheHostsClocksCatchUpWithLogTime(t *testing.T) {
	const ahead = 12 * time.Second
	r := newCluster(t)
	r.setClocks(ahead, everyHost)
	r.World.Run(3 * time.Second)
	r.setClocks(0, everyHost)
	r.World.Run(3 * time.Second)
	if lead := r.toldTime().Sub(r.trueTime()); lead < ahead/2 || lead > ahead {
		t.Fatalf("the validators' time is %v ahead", lead)
	}
	if r.World.Run(10 * ahead); !r.toldTime().Equal(r.trueTime()) {
		t.Fatalf("the validators' time is still %v ahead", r.toldTime().Sub(r.trueTime()))
	}
	r.expectAnswer("a payment by the true time", r.passOn(1, 0, r.trueTime().Add(2*time.Second)), protocol.Confirmed)
}

func TestPaymentsSettleAtOnceAfterATrueLongStop(t *testing.T) {
	r := newCluster(t)
	meanwhile := r.passOn(1, 0, r.trueTime().Add(year/2))
	r.stopAllFor(year)
	r.expectAnswer("a payment from the time of the stop", meanwhile, protocol.Expired)
	r.expectAnswer("a new payment", r.passOn(1, 0, r.trueTime().Add(5*time.Second)), protocol.Confirmed)
}

func TestTwoStolenSitesCannotPutLogTimeAhead(t *testing.T) {
	r := newCluster(t)
	lie := protocol.Encode(&protocol.LogTime{UnixMS: r.trueTime().Add(year).UnixMilli()})
	for _, thief := range layout.Nodes(protocol.Coordinator) {
		for _, to := range layout.Nodes(protocol.Validator, protocol.Coordinator) {
			if thief.Site < 2 && protocol.KindLogTime.Allowed(thief, to) {
				r.Deliver(thief, to, lie)
			}
		}
	}
	r.World.Run(3 * time.Second)
	misled := r.Host(validator).Process().(*dispatch.Dispatcher)
	if misled.ClockLead() == 0 || !r.toldTime().Equal(r.trueTime()) {
		t.Fatalf("a thief's site is %v ahead, and the median %v", misled.ClockLead(), r.toldTime().Sub(r.trueTime()))
	}
	for home := range uint16(layout.Coordinators) {
		r.expectAnswer("a payment by the true time", r.passOn(1+int(home), home, r.trueTime().Add(5*time.Second)), protocol.Confirmed)
	}
	if r.World.Run(10 * time.Second); misled.ClockLead() != 0 {
		t.Fatal("the lie has outlasted its teller")
	}
}

func TestALeapOfLogTimePrunesNoOutcomeEarly(t *testing.T) {
	const keptSeconds = 2 * windowSeconds
	s := newStage(t)
	in := s.coinAt(left)
	a := s.open(in)
	topology := layout.Topology()
	topology.Retention = protocol.Retention{Seconds: keptSeconds, From: s.agreed}
	a.SetTopology(&topology)
	p := a.payment(coins{in}, coins{s.coinAt(right)})
	a.submit(p)
	s.settle(a)
	s.expect(p, protocol.Confirmed)

	due := s.now + time.Duration(p.Expiry+keptSeconds-s.agreed)*time.Second
	s.agreed += int64(year / time.Second)
	s.settle(a)
	a.expectOutcome(p, protocol.Confirmed)

	b := a.successor()
	b.SetTopology(&topology)
	runUntil := func(now time.Duration) {
		for s.now < now {
			s.agreed += 5 // which is how long settling takes
			s.settle(b)
		}
	}
	runUntil(due - keptSeconds*time.Second/4)
	b.expectOutcome(p, protocol.Confirmed)
	runUntil(due + keptSeconds*time.Second/4)
	b.expectOutcome(p, protocol.Pruned)
}

// Bug 293.
func TestALongerRetentionHoldsWhileLogTimeIsAhead(t *testing.T) { lengthenWhileLogTimeIsAhead(t, 0) }

func lengthenWhileLogTimeIsAhead(t *testing.T, secondsBeforeElection int64) {
	const short, long = 2 * windowSeconds, 4 * windowSeconds
	for _, order := range [][]string{{"leap", "lengthen"}, {"lengthen", "elect", "leap"}, {"leap", "lengthen", "elect"}, {"finalise", "leap", "lengthen", "elect"}} {
		t.Run(strings.Join(order, ","), func(t *testing.T) {
			s := newStage(t)
			in, from := s.coinAt(left), s.agreed
			leader, topology := s.open(in), new(protocol.Topology)
			keep := func(seconds int64) {
				topology = new(layout.Topology())
				topology.Retention = protocol.Retention{Seconds: seconds, From: from}
				leader.SetTopology(topology)
			}
			keep(short)
			p := leader.payment(coins{in}, coins{s.coinAt(right)})
			leader.submit(p)
			s.settle(leader)
			s.expect(p, protocol.Confirmed)
			runUntil := func(trueTime int64) {
				for s.agreed-s.lead < trueTime {
					s.settle(leader)
					s.agreed = from + s.lead + int64(s.now/time.Second)
				}
			}
			for _, step := range order {
				switch runUntil(s.agreed - s.lead + 1); step {
				case "finalise":
					leader.SetLevel(release.Stamps)
				case "leap":
					s.lead = int64(year / time.Second)
					s.agreed += s.lead
				case "lengthen":
					keep(long)
				case "elect":
					runUntil(s.agreed - s.lead + secondsBeforeElection)
					leader = leader.successor()
					leader.SetTopology(topology)
				}
			}
			runUntil(p.Expiry + long - short/4)
			leader.expectOutcome(p, protocol.Confirmed)
			runUntil(p.Expiry + long + short/4)
			leader.expectOutcome(p, protocol.Pruned)
		})
	}
}

// Bug 681. The leader's own clock is ahead too, so only the log can tell a new leader how much time has been measured.
func TestALongerRetentionHoldsWhileEveryClockIsAhead(t *testing.T) {
	const short, long = 2 * windowSeconds, 4 * windowSeconds
	s := newStage(t)
	in, from := s.coinAt(left), s.agreed
	keep := func(seconds int64) *protocol.Topology {
		topology := layout.Topology()
		topology.Retention = protocol.Retention{Seconds: seconds, From: from}
		return &topology
	}
	leader := s.open(in)
	leader.SetLevel(release.Stamps)
	leader.SetTopology(keep(short))
	p := leader.payment(coins{in}, coins{s.coinAt(right)})
	leader.submit(p)
	s.settle(leader)
	s.expect(p, protocol.Confirmed)
	runUntil := func(trueTime int64) {
		for from+int64(s.now/time.Second) < trueTime {
			s.agreed = from + int64((year+s.now)/time.Second)
			s.settle(leader)
		}
	}
	runUntil(p.Expiry + short/2)
	leader.SetTopology(keep(long))
	runUntil(p.Expiry + short)
	leader = leader.successor()
	leader.SetTopology(keep(long))
	runUntil(p.Expiry + long - short/4)
	leader.expectOutcome(p, protocol.Confirmed)
	runUntil(p.Expiry + long + short/4)
	leader.expectOutcome(p, protocol.Pruned)
}
