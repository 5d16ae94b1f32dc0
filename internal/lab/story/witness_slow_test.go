//go:build long || tooling

package story

import (
	"maps"
	"reflect"
	"testing"
	"time"

	"kestrel.example/kestrel/internal/coordinator/outcome"
	"kestrel.example/kestrel/internal/node/roles"
	"kestrel.example/kestrel/internal/protocol"
)

func TestPaymentsDoNotWaitLongForAWitnessThatHasFailed(t *testing.T) {
	for name, fail := range map[string]func(*cluster, protocol.Node){
		"crashed": func(r *cluster, n protocol.Node) { r.Host(n).Crash() },
		"slow": func(r *cluster, n protocol.Node) {
			r.Delay(func(from, _ protocol.Node) bool { return from == n }, 600*time.Millisecond)
		},
	} {
		t.Run(name, func(t *testing.T) {
			r, load := newLoadedCluster(t)
			r.World.Run(500 * time.Millisecond)
			for _, group := range layout.Nodes(protocol.Coordinator, protocol.Shard) {
				if group.Site != leadingSite {
					continue
				}
				fail(r, group.At(1)) // the two nearest followers, which are its quickest witnesses
				fail(r, group.At(3))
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

func TestSpentCoinThatAShardsLeaderStillHoldsIsConfirmedNowhere(t *testing.T) {
	for name, cfg := range map[string]roles.Config{"gathered": gathered, "spread": {}} {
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

func TestDamageThatNobodyTouchesIsFoundAndRepaired(t *testing.T) {
	for site := range protocol.Site(2) { // a coordinator's leader and a follower
		r := newCluster(t)
		coin, swap := r.coins[1], r.spend(r.coins[2], false)
		swap.Expiry += 200
		r.expect(swap, protocol.Confirmed)
		r.World.Run(time.Second)
		shard := protocol.Node{Role: protocol.Shard, Group: layout.ShardOf(&coin), Site: 4 - site}
		coordinator := protocol.Node{Role: protocol.Coordinator, Group: layout.HomeOf(&swap.Tag), Site: site}
		machine := func() reflect.Value { return field(reflect.ValueOf(r.member(coordinator)), "machine").Elem() }
		r.flipBit(shard, coin)
		storedTag(machine(), swap)[12] ^= 1
		r.World.Run(time.Minute)
		_, hasCoin := r.tableOf(shard).Find(&coin)
		store := valueAt(machine(), "ledger.outcomes").Interface().(*outcome.Store)
		answer, _ := store.Get(swap.Ref)
		hasTag := answer == protocol.Confirmed
		if !hasCoin || !hasTag || !r.member(shard).Report().Ready || !r.member(coordinator).Report().Ready {
			t.Errorf("a minute later the coin is back: %v, and the outcome is: %v", hasCoin, hasTag)
		}
	}
}
