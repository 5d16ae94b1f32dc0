//go:build long

package story

import (
	"fmt"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"kestrel.example/kestrel/internal/coordinator/outcome"
	"kestrel.example/kestrel/internal/local/wan"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/replica/witness/guard"
	"kestrel.example/kestrel/internal/validator/dispatch"
)

// In the stories of this file one replica's memory is wrong, where it once was the only word for an answer or an entry.

// An outcome was once a bit, kept twice. It is now which list has the tag, so the story does all that those two flips did.
func TestTwoFlippedBitsInAnOutcomeConfirmNoRejectedPayment(t *testing.T) {
	s := newStage(t)
	a := s.open()
	p := a.payment(coins{s.coinAt(left)}, nil)
	a.submit(p)
	s.settle(a)
	s.expect(p, protocol.InputAbsent)

	s.alarms.harmed = true
	store := valueAt(reflect.ValueOf(a.Coordinator), "ledger.outcomes")
	valueAt(store, "live.0.confirmed").Set(valueAt(store, "live.0.rejected"))
	for _, part := range valueAt(store, "live.0.parts").Seq2() {
		if field(part.Addr(), "lines").Len() > 0 {
			invert(valueAt(part, "lines.0.records.0"), 0)
		}
	}
	if answer, _ := store.Interface().(*outcome.Store).Get(p.Ref); answer != protocol.Confirmed {
		t.Fatal("the story has not changed the outcome")
	}
	a.submit(p)
	a.ask(p)
	s.settle(a)
	if got := s.answers[p.Tag]; slices.Contains(got, protocol.Confirmed) {
		t.Errorf("a rejected payment got the answers %v", got)
	}
}

// The list of sealed files is in memory for good, and no digest covers it.
func TestAFlippedBitInTheListOfSealedFilesMakesNoConfirmedPaymentExpired(t *testing.T) {
	for _, name := range []string{"first", "last"} {
		t.Run(name, func(t *testing.T) {
			s := newStage(t)
			in := s.coinAt(left)
			a := s.open(in)
			p := a.payment(coins{in}, coins{s.coinAt(right)})
			a.submit(p)
			s.settle(a)
			s.expect(p, protocol.Confirmed)
			s.agreed += 2 * windowSeconds
			s.settle(a)
			a.checkpoint() // which seals its bucket

			s.alarms.harmed = true
			outcomes := field(field(reflect.ValueOf(a.Coordinator), "ledger").Addr(), "outcomes")
			number := field(field(outcomes, "sealed").Index(0).Addr(), name)
			if n := number.Int(); name == "first" {
				number.SetInt(n | (n + 1)) // sets one bit
			} else {
				number.SetInt(n & (n - 1)) // clears one
			}
			a.submit(p)
			s.settle(a)
			if got := s.answers[p.Tag]; slices.Contains(got, protocol.Expired) {
				t.Errorf("a confirmed payment got the answers %v (expired is %d)", got, protocol.Expired)
			}
		})
	}
}

// A complete bucket is no longer in the digests, and stays in memory until the next checkpoint.
func TestAFlippedBitOnTheWayToABucketChangesNoAnswer(t *testing.T) {
	for path, bit := range map[string]int{"live.0.number": 20, "options.BucketSeconds": 1, "pruneBefore": 40} {
		t.Run(path, func(t *testing.T) {
			s := newStage(t)
			in := s.coinAt(left)
			a := s.open(in)
			p := a.payment(coins{in}, coins{s.coinAt(right)})
			a.submit(p)
			s.settle(a)
			s.expect(p, protocol.Confirmed)
			s.agreed += 2 * windowSeconds
			s.settle(a)

			s.alarms.harmed = true
			invert(valueAt(reflect.ValueOf(a.Coordinator), "ledger.outcomes."+path), bit)
			a.submit(p)
			s.settle(a)
			if got := s.answers[p.Tag]; slices.Contains(got, protocol.Expired) || slices.Contains(got, protocol.Pruned) {
				t.Errorf("a confirmed payment got the answers %v (expired is %d, and too old to say is %d)", got, protocol.Expired, protocol.Pruned)
			}
		})
	}
}

// A payee takes a receipt if its coin is unspent.
func TestSpentCoinThatOnlyTheLeaderStillHoldsIsNotCalledUnspent(t *testing.T) {
	s := newStage(t)
	in := s.coinAt(left)
	a := s.open(in)
	p := a.payment(coins{in}, coins{s.coinAt(right)})
	a.submit(p)
	s.settle(a)
	s.expect(p, protocol.Confirmed)

	s.shards[left].coinTable().Add(&in)
	if s.lookUp(in) == protocol.CoinUnspent {
		t.Error("a spent coin was called unspent")
	}
}

var coordinatorsLeader = protocol.Node{Role: protocol.Coordinator, Site: leadingSite}

func atTheLeadingSite(t *testing.T) *cluster {
	r := newClusterWith(t, gathered)
	r.Latency = func(from, to protocol.Node) time.Duration { return wan.Reference.RoundTrip(from.Site, to.Site) / 2 }
	host := r.Host(coordinatorsLeader) // a failed guard stops the process, and its supervisor starts it again
	host.SurvivesPanics, host.Failed = true, func(err error) {
		if !strings.Contains(err.Error(), guard.ErrChanged.Error()) {
			t.Error(err)
		}
		r.After(time.Second, func() { host.Start() })
	}
	return r
}

// spendAtFirstCoordinator is [cluster.spend] to another shard, for a payment whose home is the first coordinator.
func (r *cluster) spendAtFirstCoordinator(in protocol.Hash) protocol.Swap {
	for {
		if swap := r.spend(in, false); layout.HomeOf(&swap.Tag) == 0 {
			return swap
		}
	}
}

// untilFinal sends a payment for up to half a minute.
func (r *cluster) untilFinal(swap protocol.Swap) (answer protocol.Answer) {
	for until := r.Now() + 30*time.Second; !answer.Final() && r.Now() < until; r.World.Run(100 * time.Millisecond) {
		answer = r.submit(swap)
	}
	return answer
}

// These values are in a leader's memory for as long as it leads. It then crashes and restarts, which must cure whatever is left.
func TestAFlippedBitInALeadersCountersLeavesNoLastingHarm(t *testing.T) {
	for _, f := range []struct {
		path string
		bit  int
		idle time.Duration // until the next payment
	}{
		{"leader.proposer.next.time", 40, 0}, {"leader.proposer.next.pruneBefore", 40, 1100 * time.Millisecond},
		{"leader.proposer.next.termsSkipped", 40, 0}, {"leader.proposer.next.audit", 40, 0}, {"leader.runner.last.Term", 40, 0},
	} {
		t.Run(fmt.Sprintf("%s/%d", f.path, f.bit), func(t *testing.T) {
			r := atTheLeadingSite(t)
			old := r.spendAtFirstCoordinator(r.coins[1])
			r.expect(old, protocol.Confirmed)
			r.World.Run(100 * time.Second) // past its expiry
			r.expect(r.spendAtFirstCoordinator(r.coins[2]), protocol.Confirmed)
			r.World.Run(1500 * time.Millisecond)

			r.flipAt(coordinatorsLeader, f.path, f.bit)
			r.World.Run(f.idle)
			r.submit(r.spendAtFirstCoordinator(r.coins[3]))
			r.World.Run(2 * time.Second)
			r.Host(coordinatorsLeader).Crash()
			r.World.Run(5 * time.Second)
			if err := r.Host(coordinatorsLeader).Start(); err != nil {
				t.Fatal(err)
			}
			r.World.Run(20 * time.Second)

			if answer := r.submit(old); answer != protocol.Confirmed {
				t.Errorf("a confirmed payment gets answer %d (too old to say is %d)", answer, protocol.Pruned)
			}
			if answer := r.untilFinal(r.spendAtFirstCoordinator(r.coins[4])); answer != protocol.Confirmed {
				t.Errorf("a good payment gets answer %d (expired is %d)", answer, protocol.Expired)
			}
			if !r.balanced() {
				t.Error("no audit balances")
			}
		})
	}
}

func TestAFlippedBitInALeadersRecordOfAMoveStopsNoDrain(t *testing.T) {
	for _, f := range []struct {
		path string
		bit  int
	}{{"Move.Number", 20}, {"Move.Number", 1}, {"Move.From", 1}} {
		t.Run(fmt.Sprintf("%s/%d", f.path, f.bit), func(t *testing.T) {
			r := atTheLeadingSite(t)
			topology := layout.Topology()
			topology.Goal.Number, topology.Goal.Shards = 1, []uint16{left, third}
			for _, node := range layout.Nodes(protocol.Coordinator) {
				r.Host(node).Do(func() { r.member(node).SetTopology(&topology) })
			}
			leader := field(field(reflect.ValueOf(r.member(coordinatorsLeader)), "machine").Elem(), "leader")
			for field(field(leader, "rebalancing").Addr(), "activeMoves").Len() == 0 {
				r.World.Run(time.Millisecond)
			}
			r.flipAt(coordinatorsLeader, "leader.rebalancing.activeMoves.0."+f.path, f.bit)
			r.World.Run(time.Minute)
			if n := r.member(protocol.Node{Role: protocol.Shard, Group: right, Site: 4}).Report().Shard.Ranges; n != 0 {
				t.Errorf("after a minute the drained shard keeps %d ranges", n)
			}
		})
	}
}

// These values are in a leader's memory only while their payment is under way, for about a tenth of a second.
func TestAFlippedBitInAnAttemptNeitherMakesNorLosesMoney(t *testing.T) {
	for _, f := range []struct {
		name, path string
		bit        int
		spent      bool
	}{
		{"the count of missing votes", "leader.runner.runs.0.attempts.0.missing.value", 1, true},
		{"the mark of an absent input", "leader.runner.runs.0.standings.0.value.absent", 0, false},
	} {
		t.Run(f.name, func(t *testing.T) {
			r := atTheLeadingSite(t)
			coin := r.coins[1]
			if f.spent {
				r.expect(r.spend(coin, false), protocol.Confirmed)
				r.World.Run(2 * time.Second)
			}
			swap, host := r.spendAtFirstCoordinator(coin), r.Host(validator)
			r.Delay(func(from, to protocol.Node) bool { // so that the output's shard is heard first
				return from.Role == protocol.Shard && from.Group == layout.ShardOf(&coin) && to.Role == protocol.Coordinator && to.Site == leadingSite
			}, 30*time.Millisecond)
			var first protocol.Answer
			host.Do(func() {
				host.Process().(*dispatch.Dispatcher).Submit([]protocol.Swap{swap}, func(_ int, a protocol.Answer) { first = a }, nil)
			})
			leader := field(field(reflect.ValueOf(r.member(coordinatorsLeader)), "machine").Elem(), "leader")
			for field(field(leader, "runner").Addr(), "runs").Len() == 0 {
				r.World.Run(time.Millisecond)
			}
			r.flipAt(coordinatorsLeader, f.path, f.bit)
			r.World.Run(10 * time.Second)
			if again, balanced := r.submit(swap), r.balanced(); f.spent && first == protocol.Confirmed || first.Final() && again != first || !balanced {
				t.Errorf("the payment got answer %d and then %d; its coin was spent before: %v; the audit balances: %v", first, again, f.spent, balanced)
			}
		})
	}
}

// Followers once confirmed the payments of their own sites, on the word of the shards' followers there.
func TestSpentCoinThatOneFollowerStillHoldsIsNotConfirmedAtItsSite(t *testing.T) {
	defer func() { clusterSeed = 1 }()
	confirmed := 0
	for clusterSeed = 1; clusterSeed <= 10; clusterSeed++ {
		r := onReferenceNetwork(t, gathered)
		coin := r.coins[1]
		r.expect(r.spend(coin, false), protocol.Confirmed)
		r.World.Run(r.Between(time.Second, 2*time.Second))
		r.tableOf(protocol.Node{Role: protocol.Shard, Group: layout.ShardOf(&coin), Site: 4}).Add(&coin)
		if r.submitAt(4, r.spend(coin, false)) == protocol.Confirmed {
			confirmed++
		}
		r.Close()
	}
	if confirmed > 0 {
		t.Errorf("the second spend was confirmed in %d of 10 seeds", confirmed)
	}
}

// The length of a list is a number in memory like any other.
func TestAFlippedBitInTheLengthOfAListOfBucketsMakesNoConfirmedPaymentExpired(t *testing.T) {
	for _, name := range []string{"live", "sealed"} {
		t.Run(name, func(t *testing.T) {
			s := newStage(t)
			in := s.coinAt(left)
			a := s.open(in)
			p := a.payment(coins{in}, coins{s.coinAt(right)})
			a.submit(p)
			s.settle(a)
			s.expect(p, protocol.Confirmed)
			s.agreed += 2 * windowSeconds
			s.settle(a)
			if name == "sealed" {
				a.checkpoint()
			}

			s.alarms.harmed = true
			list := field(field(field(reflect.ValueOf(a.Coordinator), "ledger").Addr(), "outcomes"), name)
			list.SetLen(list.Len() & (list.Len() - 1)) // clears one bit
			a.submit(p)
			s.settle(a)
			if got := s.answers[p.Tag]; slices.Contains(got, protocol.Expired) {
				t.Errorf("a confirmed payment got the answers %v (expired is %d)", got, protocol.Expired)
			}
		})
	}
}

// The payment's outcome has been pruned, and the number that says so loses its highest bit.
func TestAFlippedBitInWhatIsPrunedMakesNoConfirmedPaymentExpired(t *testing.T) {
	s := newStage(t)
	in := s.coinAt(left)
	a := s.open(in)
	topology := layout.Topology()
	topology.Retention = protocol.Retention{Seconds: windowSeconds, From: s.agreed + 8*windowSeconds}
	a.SetTopology(&topology)
	p := a.payment(coins{in}, coins{s.coinAt(right)})
	a.submit(p)
	s.settle(a)
	s.expect(p, protocol.Confirmed)
	for range 4 {
		s.agreed += 2 * windowSeconds
		s.settle(a)
		a.checkpoint()
	}
	a.submit(p)
	s.settle(a)
	s.expect(p, protocol.Pruned)

	s.alarms.harmed = true
	v := valueAt(reflect.ValueOf(a.Coordinator), "ledger.outcomes.pruneBefore")
	highest := 62
	for v.Int()>>highest == 0 {
		highest--
	}
	invert(v, highest)
	a.submit(p)
	s.settle(a)
	if got := s.answers[p.Tag]; slices.Contains(got, protocol.Expired) {
		t.Errorf("a confirmed payment got the answers %v (expired is %d)", got, protocol.Expired)
	}
}

// The question waits for a reader, and its tag would name another payment.
func TestLeaderStopsIfAQuestionChangesWhileItWaitsForTheDisk(t *testing.T) {
	s := newStage(t)
	a := s.open()
	p := a.payment(coins{s.coinAt(left)}, nil)
	s.agreed += 2 * windowSeconds
	s.settle(a)
	s.must(a.Receive(s.now, validator, &protocol.Submit{Swaps: []protocol.Swap{p}}))
	invert(valueAt(reflect.ValueOf(a.Coordinator), "leader.intake.reads.0.ref.value.Tag.0"), 0)
	defer func() {
		if cause := recover(); cause != guard.ErrChanged {
			t.Errorf("the leader stopped with %v, and answered %v", cause, s.answers)
		}
	}()
	s.settle(a)
}
