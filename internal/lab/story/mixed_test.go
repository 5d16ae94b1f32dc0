package story

import (
	"slices"
	"testing"
	"time"

	"kestrel.example/kestrel/internal/base/timing"
	"kestrel.example/kestrel/internal/local/wan"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/validator/dispatch"
)

// In these stories a leader loses some requests, and keeps answering others from every site.

func TestALargePaymentSettlesThoughItsLeaderAnswersOnlySmallRequests(t *testing.T) {
	r := newGatheredCluster(t)
	r.Filter = func(_, to protocol.Node, frame []byte) bool {
		return to.Site != leadingSite || len(frame) < 2000 || protocol.KindOf(frame).Lane() == protocol.Urgent
	}
	r.keepAsking()
	r.requirePayment(100, timing.Recover)
}

// keepAsking has every site ask five times a second about a payment, at the home of the second coin's.
func (r *cluster) keepAsking() {
	ref := r.swap(r.coins[1:2], nil).Ref
	ref.Tag[len(ref.Tag)-1]++
	for layout.HomeOf(&ref.Tag) != layout.HomeOf(new(r.swap(r.coins[1:2], nil).Tag)) {
		ref.Tag[0]++
	}
	var ask func()
	ask = func() {
		for site := range protocol.Site(protocol.Sites) {
			host := r.Host(validator.At(site))
			host.Do(func() { host.Process().(*dispatch.Dispatcher).Ask([]protocol.Ref{ref}, func(int, protocol.Answer) {}) })
		}
		r.After(200*time.Millisecond, ask)
	}
	ask()
}

// The frames that are lost are only a little larger than a padded heartbeat, so both sites pass for healthy.
func TestTheLeadPassesOverASiteThatLosesTheSameRequests(t *testing.T) {
	r := newGatheredCluster(t)
	r.Filter = func(_, to protocol.Node, frame []byte) bool {
		return to.Site != leadingSite && to.Site != successorSite || len(frame) <= 1801
	}
	r.keepAsking()
	r.requirePayment(100, 2*timing.Settle)
	if home := layout.HomeOf(new(r.swap(r.coins[1:2], nil).Tag)); !r.member(protocol.Node{Role: protocol.Coordinator, Group: home, Site: 3}).Leads() {
		t.Error("the first of the sound sites does not lead")
	}
}

func TestAPaymentSettlesThoughItsLeaderGetsOnlyQuestions(t *testing.T) {
	for name, lost := range map[string][]protocol.Kind{"with relays": {protocol.KindSubmit}, "without": {protocol.KindSubmit, protocol.KindRelay}} {
		t.Run(name, func(t *testing.T) {
			r := newGatheredCluster(t)
			r.Filter = func(_, to protocol.Node, frame []byte) bool {
				return to.Site != leadingSite || !slices.Contains(lost, protocol.KindOf(frame))
			}
			r.keepAsking()
			r.requirePayment(1, 2*timing.Settle)
		})
	}
}

func TestALargeLookUpIsAnsweredBesideSmallOnes(t *testing.T) {
	for name, takes := range map[string]func(from, to protocol.Node) bool{
		"the request is lost": func(_, to protocol.Node) bool { return to.Site == leadingSite },
		"the answer is lost":  func(from, _ protocol.Node) bool { return from.Site == leadingSite },
	} {
		t.Run(name, func(t *testing.T) {
			r := newGatheredCluster(t)
			r.Filter = func(from, to protocol.Node, frame []byte) bool {
				return !takes(from, to) || len(frame) < 200 || protocol.KindOf(frame).Lane() == protocol.Urgent
			}
			known := 0
			for end := r.Now() + timing.Recover; known < 1000; r.World.Run(200 * time.Millisecond) {
				if r.Now() > end {
					t.Fatal("it had no answer in time")
				}
				for site := range protocol.Site(protocol.Sites) {
					host := r.Host(validator.At(site))
					host.Do(func() { host.Process().(*dispatch.Dispatcher).Lookup(r.coins[1:2], func(int, protocol.CoinState) {}) })
				}
				host := r.Host(validator)
				host.Do(func() {
					host.Process().(*dispatch.Dispatcher).Lookup(slices.Repeat(r.coins[1:2], 1000), func(_ int, state protocol.CoinState) {
						if state == protocol.CoinUnspent {
							known++
						}
					})
				})
			}
		})
	}
}

// Only the link into the leading site loses large frames. So the coordinator's leader there is the one replica that
// can use the shards, which are led from there too, and yet it gets no large payment.
func TestALargePaymentSettlesThoughOnlyItsLeaderCanUseTheShards(t *testing.T) {
	for _, outputs := range []int{300, 900} {
		r := newGatheredCluster(t)
		r.Latency = func(from, to protocol.Node) time.Duration { return wan.Reference.RoundTrip(from.Site, to.Site) / 2 }
		r.DropLarge(func(from, to protocol.Node) bool { return (from.Site == leadingSite) != (to.Site == leadingSite) }, 8*outputs)
		var made coins
		for range outputs {
			made = append(made, r.coin(1))
		}
		if answer, took := r.insist(r.coins[1:2], made, 2*timing.Recover); answer != protocol.Confirmed {
			t.Errorf("after %v a payment with %d outputs has the answer %d", took, outputs, answer)
		}
	}
}

// Payments that are given up make the usual wait so long that later ones are given up before they are repeated.
func TestAValidatorThatNoLongerRepeatsStillSendsTrials(t *testing.T) {
	r := newGatheredCluster(t)
	r.keepAsking()
	var made coins
	for range 100 {
		made = append(made, r.coin(1))
	}
	everywhere := true // at first, so that no change of leader can help
	r.Filter = func(from, to protocol.Node, frame []byte) bool {
		if everywhere {
			return from.Role != protocol.Validator || len(frame) <= 1801
		}
		return to.Site != leadingSite || len(frame) <= 1801
	}
	r.insist(r.coins[1:2], made, 3*timing.Recover)
	everywhere = false
	r.World.Run(timing.GiveUp)
	if answer, took := r.insist(r.coins[1:2], made, timing.Recover); answer != protocol.Confirmed {
		t.Errorf("after %v the answer is %d", took, answer)
	}
}

// Some connections of the leading site hang: those with two sites' validators, and those that would carry their requests round.
// The other validators are served, so the word of those two is not enough.
func TestALeaderThatTwoSitesReachByNoWayMakesWay(t *testing.T) {
	for name, unheard := range map[string]protocol.SiteSet{"all followers hear it": 0, "two do not": protocol.SetOf(0) | protocol.SetOf(3)} {
		t.Run(name, func(t *testing.T) {
			r := newGatheredCluster(t)
			r.keepAsking()
			r.Filter = func(from, to protocol.Node, frame []byte) bool {
				if to.Role == protocol.Coordinator && to.Site == leadingSite {
					from, to = to, from
				}
				switch {
				case from.Role != protocol.Coordinator || from.Site != leadingSite:
					return true
				case to.Role == protocol.Validator:
					return to.Site != 0 && to.Site != 3
				}
				return to.Role == protocol.Shard || protocol.KindOf(frame) != protocol.KindRelay && !unheard.Has(to.Site)
			}
			r.requirePayment(1, timing.GiveUp)
		})
	}
}
