package story

import (
	"fmt"
	"maps"
	"reflect"
	"slices"
	"testing"
	"time"

	"kestrel.example/kestrel/internal/base/table"
	"kestrel.example/kestrel/internal/node/server"
	"kestrel.example/kestrel/internal/protocol"
)

// The stories in this file are about the second replica that must agree before a leader acts.

// coinTable returns the memory in which the group's leader keeps its coins.
func (g *shardGroup) coinTable() *table.Table[protocol.Hash] {
	g.stage.alarms.harmed = true
	return field(field(reflect.ValueOf(g.Shard), "set"), "coins").Interface().(*table.Table[protocol.Hash])
}

// storedVotes returns the memory in which the group's leader keeps its votes on the first coordinator's oldest batch.
func (g *shardGroup) storedVotes() []protocol.Vote {
	g.stage.alarms.harmed = true
	batches := field(field(reflect.ValueOf(g.Shard), "groups").Index(0).Addr(), "batches")
	return field(batches.Index(0), "votes").Interface().([]protocol.Vote)
}

// loseOutcome flips a bit of the tag of the only payment in the leader's oldest bucket of outcomes.
func (l *leader) loseOutcome(p protocol.Swap) {
	l.alarms.harmed = true
	outcomes := field(field(reflect.ValueOf(l.Coordinator), "ledger").Addr(), "outcomes")
	tags := field(field(outcomes, "live").Index(0), "tags").Interface().(*table.Table[protocol.Tag])
	for _, run := range tags.Runs(tags.PartOf(&p.Tag)) {
		run[0][12] ^= 1
	}
}

func TestTrap32OneReplicasVotesDecideNothing(t *testing.T) {
	for _, inherited := range []bool{false, true} {
		t.Run(fmt.Sprint("inherited ", inherited), func(t *testing.T) {
			s := newStage(t)
			in, out := s.coinAt(left), s.coinAt(right)
			a := s.open(in)
			p := a.payment(coins{in}, coins{out})
			a.submit(p)
			a.commit()
			if inherited {
				a.tell(left, right) // with these votes a follower may confirm
				s.shards[left].storedVotes()[0] = protocol.Absent
				a = a.successor()
				a.submit(p)
			} else {
				s.shards[left].coinTable().Remove(&in)
			}
			s.run([]int{left, right, third}, a)
			s.expect(p)

			s.shards[left].dropLeader()
			s.settle(a)
			s.expect(p, protocol.Confirmed)
			s.expectCoins(out)
		})
	}
}

func TestSpentCoinThatAShardsLeaderStillHoldsIsConfirmedNowhere(t *testing.T) {
	for name, cfg := range map[string]server.Config{"gathered": gathered, "spread": {}} {
		t.Run(name, func(t *testing.T) {
			r := onReferenceNetwork(t, cfg)
			coin := r.coins[1]
			r.expect(r.spend(coin, false), protocol.Confirmed)
			r.World.Run(time.Second)
			for site := range protocol.Site(protocol.Sites) {
				if odd := (protocol.Node{Role: protocol.Shard, Group: layout.ShardOf(&coin), Site: site}); r.member(odd).Report().Leads() {
					r.tableOf(odd).Add(&coin)
					if answer := r.submitAt(site, r.spend(coin, false)); answer != protocol.InputAbsent {
						t.Errorf("the second spend got answer %d", answer)
					}
					break
				}
			}
			if r.World.Run(10 * time.Second); !r.balanced() {
				t.Error("the audit did not balance")
			}
		})
	}
}

func TestLeaderThatHasLostAnOutcomeGivesNoOther(t *testing.T) {
	for _, first := range []protocol.Answer{protocol.Confirmed, protocol.InputAbsent} {
		t.Run(fmt.Sprint("answer ", first), func(t *testing.T) {
			s := newStage(t)
			parent, in, out := s.coinAt(third), s.coinAt(left), s.coinAt(right)
			a, other := s.open(parent), s.elect(1)
			p, maker := a.payment(coins{in}, coins{out}), other.payment(coins{parent}, coins{in})
			steps, left := []func(){func() { other.submit(maker) }, func() { a.submit(p) }}, out
			if first == protocol.InputAbsent { // it comes before its input is made
				slices.Reverse(steps)
				left = in
			}
			for _, step := range steps {
				step()
				s.settle(a, other)
			}
			s.expect(p, first)

			a.loseOutcome(p)
			a.submit(p)
			s.settle(a, other) // in which it is replaced
			a.submit(p)
			s.settle(a, other)
			s.expect(p, first)
			s.expectCoins(left)
		})
	}
}

func TestPaymentsDoNotWaitLongForAWitnessThatHasFailed(t *testing.T) {
	for name, fail := range map[string]func(*cluster, protocol.Node){
		"crashed": func(r *cluster, n protocol.Node) { r.Host(n).Crash() },
		"slow": func(r *cluster, n protocol.Node) {
			r.Delay(func(from, _ protocol.Node) bool { return from == n }, 600*time.Millisecond)
		},
	} {
		t.Run(name, func(t *testing.T) {
			r, load := newLoadedCluster(t)
			asked := map[protocol.Node]int{}
			r.Filter = func(from, _ protocol.Node, frame []byte) bool {
				if protocol.KindOf(frame) == protocol.KindTestimony {
					asked[from]++
				}
				return true
			}
			r.World.Run(500 * time.Millisecond)
			for _, group := range layout.Nodes(protocol.Coordinator, protocol.Shard) {
				if group.Site != leadingSite {
					continue
				}
				followers := []protocol.Node{group.At(0), group.At(1), group.At(3), group.At(4)}
				slices.SortStableFunc(followers, func(a, b protocol.Node) int { return asked[b] - asked[a] })
				if asked[followers[3]]*4 > asked[followers[0]] {
					t.Errorf("%s asks all its followers too often: %v", group, asked)
				}
				fail(r, followers[0])
				fail(r, followers[1])
			}
			r.World.Run(3 * time.Second)
			load.expect(t, 350*time.Millisecond, 0, 1, 2, 3, 4)
		})
	}
}

// Time and again, the follower that a leader has last heard from stops giving testimonies.
func TestLeaderAsksTheOthersWhenItsWitnessIsLate(t *testing.T) {
	r, load := newLoadedCluster(t)
	last, silent := map[protocol.Node]protocol.Node{}, map[protocol.Node]protocol.Node{} // by leader
	r.Filter = func(from, to protocol.Node, frame []byte) bool {
		if protocol.KindOf(frame) != protocol.KindTestimony {
			return true
		}
		last[to] = from
		return from != silent[to]
	}
	for range 8 {
		r.World.Run(600 * time.Millisecond)
		silent = maps.Clone(last)
	}
	load.expect(t, 250*time.Millisecond, 0, 1, 2, 3, 4)
}
