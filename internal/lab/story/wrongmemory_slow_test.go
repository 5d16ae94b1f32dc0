//go:build long || tooling

package story

import (
	"fmt"
	"testing"
	"time"

	"kestrel.example/kestrel/internal/node/roles"
	"kestrel.example/kestrel/internal/protocol"
)

// The digest that replicas compare is a running sum of what was added and removed, and not of what
// is there. So only the check of memory in the background can find this.
func TestFlippedBitIsNoticedAtTheNextComparison(t *testing.T) {
	r := onReferenceNetwork(t, gathered)
	coin := r.coins[1]
	odd := protocol.Node{Role: protocol.Shard, Group: layout.ShardOf(&coin), Site: leadingSite}
	r.flipBit(odd, coin)
	if !r.RunUntil(time.Minute, func() bool { return !r.Host(odd).Up() || r.alarmed(odd.Group) }) {
		t.Error("a minute of payments and comparisons has raised no alarm")
	}
}

// The other four outvote a replica, and it asks for a checkpoint. None is offered at once, which also happens
// on real processes. The next digests agree, so it counts as sound again, and keeps its wrong memory.
func TestOutvotedReplicaIsRepairedThoughLaterDigestsAgree(t *testing.T) {
	r := onReferenceNetwork(t, gathered)
	coin := r.coins[1]
	odd := protocol.Node{Role: protocol.Shard, Group: layout.ShardOf(&coin), Site: leadingSite}
	r.flipBit(odd, coin)
	r.Filter = func(_, _ protocol.Node, frame []byte) bool { return protocol.KindOf(frame) != protocol.KindRaftOffer }
	for try := 0; try < 100 && !r.alarmed(odd.Group); try++ {
		r.submitAt(4, r.spend(coin, false))
		r.World.Run(r.Between(300*time.Millisecond, 500*time.Millisecond))
	}
	r.World.Run(time.Second)
	r.Filter = nil
	r.World.Run(30 * time.Second)
	if coins := r.tableOf(odd); r.alarmed(odd.Group) && !coins.Intact(coins.PartOf(&coin)) {
		t.Errorf("30 s after the alarm the bit is still flipped; the replica is ready: %v, and leads: %v", r.member(odd).Report().Ready, r.member(odd).Report().Leads())
	}
}

// The coordinator's leader logs the votes of its own site's replica, which here only follows.
func TestFlippedBitAtAFollowerDecidesNothing(t *testing.T) {
	for site := range protocol.Site(protocol.Sites - 1) { // coordinators lead at site a, and shards at site e
		t.Run(fmt.Sprint("site ", site), func(t *testing.T) {
			r := onReferenceNetwork(t, roles.Config{})
			coin := r.coins[1]
			odd := protocol.Node{Role: protocol.Shard, Group: layout.ShardOf(&coin), Site: site}
			if r.member(odd).Report().Leads() {
				t.Fatal("it leads")
			}
			r.flipBit(odd, coin)
			swap := r.spend(coin, false)
			first := r.submitAt(4, swap)
			r.World.Run(5 * time.Second)
			if again := r.submitAt(4, swap); first != protocol.Confirmed || again != protocol.Confirmed {
				t.Errorf("a good payment got answer %d and then %d (confirmed is %d, and input absent is %d)", first, again, protocol.Confirmed, protocol.InputAbsent)
			}
		})
	}
}

// A follower has missed one removal. The comparison finds that within a second, and replaces
// its state. But a spend that comes sooner leaves new money at all five sites, for good.
func TestSpentCoinThatOneFollowerStillHoldsMakesNoMoney(t *testing.T) {
	r := onReferenceNetwork(t, roles.Config{}) // coordinators lead at site a, and shards at site e
	coin := r.coins[1]
	r.expect(r.spend(coin, false), protocol.Confirmed)
	r.World.Run(time.Second)
	r.tableOf(protocol.Node{Role: protocol.Shard, Group: layout.ShardOf(&coin)}).Add(&coin)

	again := r.spend(coin, false)
	answer := r.submitAt(3, again)
	r.World.Run(30 * time.Second)
	if balanced := r.balanced(); answer == protocol.Confirmed || !balanced {
		t.Errorf("the second spend got answer %d (confirmed is %d); after the follower's repair the audit balances: %v", answer, protocol.Confirmed, balanced)
	}
}
