//go:build long

package story

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"kestrel.example/kestrel/internal/base/timing"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/validator/audit"
	"kestrel.example/kestrel/internal/validator/dispatch"
)

// The tests in this file ask an otherwise idle cluster for one thing at a time, while the leading site loses just
// some of the frames that the thing needs. No other work is under way that could show the fault to anyone.

// A duty is one thing that a cluster is asked for. It returns how to ask a validator, which may be done often.
type duty func(r *cluster) request

type request func(v *dispatch.Dispatcher, done func())

func TestAPaymentSettlesBesideEachNarrowFault(t *testing.T) {
	besideEachNarrowFault(t, timing.Recover, payInto(1))
}

func TestALargePaymentSettlesBesideEachNarrowFault(t *testing.T) {
	besideEachNarrowFault(t, timing.Recover, payInto(100))
}

func TestALookUpIsAnsweredBesideEachNarrowFault(t *testing.T) {
	besideEachNarrowFault(t, timing.Recover, lookUp(1))
}

func TestALargeLookUpIsAnsweredBesideEachNarrowFault(t *testing.T) {
	besideEachNarrowFault(t, timing.Recover, lookUp(1000))
}

func TestALargeNamedLookUpIsAnsweredBesideEachNarrowFault(t *testing.T) {
	besideEachNarrowFault(t, timing.Recover, func(r *cluster) request {
		return lookUp(1000)(r.nameLookUps())
	})
}

func TestAQuestionIsAnsweredBesideEachNarrowFault(t *testing.T) {
	besideEachNarrowFault(t, timing.Recover, func(r *cluster) request {
		ref := r.swap(r.coins[1:2], nil).Ref
		return func(v *dispatch.Dispatcher, done func()) {
			v.Ask([]protocol.Ref{ref}, func(_ int, a protocol.Answer) { doneIf(a == protocol.Undecided, done) })
		}
	})
}

func TestAnAuditEndsBesideEachNarrowFault(t *testing.T) {
	besideEachNarrowFault(t, timing.Recover, func(*cluster) request {
		return func(v *dispatch.Dispatcher, done func()) {
			v.Audit(func(_ audit.Result, err error) { doneIf(err == nil, done) })
		}
	})
}

// The leader's replies to the auditors all get through, and its answers about payments do not.
func TestALongAuditHidesNoLostAnswers(t *testing.T) {
	r := newGatheredCluster(t)
	r.Filter = func(from, _ protocol.Node, frame []byte) bool {
		kind := protocol.KindOf(frame)
		return kind != protocol.KindView && (kind != protocol.KindAnswers || from.Site != leadingSite)
	}
	for site := range protocol.Site(protocol.Sites) {
		host := r.Host(validator.At(site))
		host.Do(func() { host.Process().(*dispatch.Dispatcher).Audit(func(audit.Result, error) {}) })
	}
	ref := r.swap(r.coins[1:2], nil).Ref
	for layout.HomeOf(&ref.Tag) != protocol.AuditGroup {
		ref = r.swap(r.coins[1:2], nil).Ref
	}
	took, done := r.perform(func(*cluster) request {
		return func(v *dispatch.Dispatcher, done func()) {
			v.Ask([]protocol.Ref{ref}, func(_ int, a protocol.Answer) { doneIf(a == protocol.Undecided, done) })
		}
	}, timing.Recover)
	if !done {
		t.Errorf("the question had no answer after %v", took)
	}
	t.Log(took)
}

func TestAShardIsDrainedBesideEachNarrowFault(t *testing.T) {
	besideEachNarrowFault(t, 3*timing.Recover, func(r *cluster) request {
		topology, nodes := layout.Topology(), layout.Nodes(protocol.Coordinator)
		topology.Goal.Number, topology.Goal.Shards = 1, []uint16{left, third}
		for _, node := range nodes {
			r.Host(node).Do(func() { r.member(node).SetTopology(&topology) })
		}
		return func(_ *dispatch.Dispatcher, done func()) {
			finished := 0
			for _, node := range nodes {
				if c := r.member(node).Report().Coordinator; r.member(node).Leads() && c.Progress.Goal == 1 && c.Progress.Left == 0 {
					finished++
				}
			}
			doneIf(finished == layout.Coordinators, done)
		}
	})
}

func doneIf(condition bool, done func()) {
	if condition {
		done()
	}
}

func payInto(outputs int) duty {
	return func(r *cluster) request {
		var made coins
		for range outputs {
			made = append(made, r.coin(100/uint64(outputs)))
		}
		swap := r.swap(r.coins[1:2], made)
		return func(v *dispatch.Dispatcher, done func()) {
			v.Submit([]protocol.Swap{swap}, func(_ int, a protocol.Answer) { doneIf(a == protocol.Confirmed, done) }, nil)
		}
	}
}

func lookUp(count int) duty {
	return func(r *cluster) request {
		return func(v *dispatch.Dispatcher, done func()) {
			left := count
			v.Lookup(slices.Repeat(r.coins[1:2], count), func(_ int, state protocol.CoinState) {
				if state == protocol.CoinUnspent {
					left--
				}
				doneIf(left == 0, done)
			})
		}
	}
}

// perform asks one site after another, as a provider would, and returns how long the duty took.
func (r *cluster) perform(d duty, limit time.Duration) (took time.Duration, done bool) {
	ask := d(r)
	began := r.Now()
	for site := protocol.Site(0); !done && r.Now()-began < limit; site = (site + 1) % protocol.Sites {
		host := r.Host(validator.At(site))
		host.Do(func() { ask(host.Process().(*dispatch.Dispatcher), func() { done = true }) })
		r.RunUntil(600*time.Millisecond, func() bool { return done })
	}
	return r.Now() - began, done && r.Now()-began <= limit
}

// A loss is a narrow fault. It says whether a frame that leaves or enters the faulty site is lost.
type loss struct {
	name  string
	takes func(from, to protocol.Node, frame []byte, leaves, enters bool) bool
}

// lossesFor lists the narrow faults that could matter to a duty, from the frames that it needs in a sound cluster.
func lossesFor(t *testing.T, d duty) (losses []loss) {
	var kinds []protocol.Kind
	var ports []protocol.Node
	r := newGatheredCluster(t)
	r.Filter = func(_, to protocol.Node, frame []byte) bool {
		if kind := protocol.KindOf(frame); !slices.Contains(kinds, kind) {
			kinds = append(kinds, kind)
		}
		if port := to.At(0); to.Group < 2 && !slices.Contains(ports, port) {
			ports = append(ports, port)
		}
		return true
	}
	if _, done := r.perform(d, time.Minute); !done {
		t.Fatal("a sound cluster did not do it")
	}
	eachWay := func(name string, takes func(other protocol.Node, frame []byte) bool) {
		losses = append(losses,
			loss{name + " out", func(_, to protocol.Node, frame []byte, leaves, _ bool) bool { return leaves && takes(to, frame) }},
			loss{name + " in", func(from, _ protocol.Node, frame []byte, _, enters bool) bool { return enters && takes(from, frame) }})
	}
	for _, kind := range kinds {
		eachWay(fmt.Sprint("kind ", kind), func(_ protocol.Node, frame []byte) bool { return protocol.KindOf(frame) == kind })
	}
	for _, port := range ports {
		eachWay(fmt.Sprint("port of ", port), func(other protocol.Node, _ []byte) bool { return other.At(0) == port })
	}
	for _, most := range []int{200, 700, 2500} {
		eachWay(fmt.Sprint("over ", most), func(_ protocol.Node, frame []byte) bool {
			return len(frame) > most && protocol.KindOf(frame).Lane() != protocol.Urgent
		})
	}
	return losses
}

// besideEachNarrowFault requires a duty to be done in time beside each loss, which comes alone,
// with the loss of the frames that would go round it, and at the next leader's site too.
func besideEachNarrowFault(t *testing.T, limit time.Duration, d duty) {
	for _, l := range lossesFor(t, d) {
		for _, c := range []struct {
			name     string
			sites    protocol.SiteSet
			noRelays bool
		}{
			{"alone", protocol.SetOf(leadingSite), false},
			{"without relays", protocol.SetOf(leadingSite), true},
			{"at two sites", protocol.SetOf(leadingSite) | protocol.SetOf(successorSite), false},
		} {
			t.Run(l.name+" "+c.name, func(t *testing.T) {
				t.Parallel()
				r := newGatheredCluster(t)
				r.Filter = func(from, to protocol.Node, frame []byte) bool {
					leaves, enters := c.sites.Has(from.Site), c.sites.Has(to.Site)
					relay := c.noRelays && protocol.KindOf(frame) == protocol.KindRelay && (leaves || enters)
					return !relay && !l.takes(from, to, frame, leaves, enters)
				}
				took, done := r.perform(d, limit)
				if t.Log(t.Name(), "took", took); !done {
					t.Errorf("it was not done in %v", limit)
				}
			})
		}
	}
}

// A provider with a single payment tries the next site only when one has given up, so three sites never wait at once.
func TestALonePaymentThatIsTooLargeForTheLeadingSiteSettles(t *testing.T) {
	r := newGatheredCluster(t)
	r.Filter = func(_, to protocol.Node, frame []byte) bool {
		return to.Site != leadingSite || len(frame) < 700 || protocol.KindOf(frame).Lane() == protocol.Urgent
	}
	r.requirePayment(100, timing.Recover)
}

// A shard that has been drained may still owe votes on an old batch. Here it owes only the echo of a horizon.
func TestALeaderMakesWayForAFollowerThatReachesAShardWithoutRanges(t *testing.T) {
	r := newGatheredCluster(t)
	topology := layout.Topology()
	topology.Goal.Number, topology.Goal.Shards = 1, []uint16{left, third}
	for _, node := range layout.Nodes(protocol.Coordinator) {
		r.Host(node).Do(func() { r.member(node).SetTopology(&topology) })
	}
	r.World.Run(30 * time.Second)
	r.Cut(func(from, to protocol.Node) bool { return from.Site == leadingSite && to.At(0) == shardNumber(right) })
	r.requirePayment(1, timing.Settle)
	r.World.Run(timing.Recover)
	for _, node := range layout.Nodes(protocol.Coordinator) {
		if node.Site == leadingSite && node.Group == layout.HomeOf(new(r.swap(r.coins[1:2], nil).Tag)) && r.member(node).Leads() {
			t.Errorf("%s still leads", node)
		}
	}
}
