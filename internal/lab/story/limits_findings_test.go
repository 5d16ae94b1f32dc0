//go:build findings

package story

import (
	"testing"
	"time"

	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/validator/dispatch"
	"kestrel.example/kestrel/money"
)

// No owner has signed this swap, and without a checker only its validator could know.
func TestAStolenValidatorTakesNoCoinBeforeThereAreCheckers(t *testing.T) {
	r := newCluster(t)
	if r.pay(r.coins[1:2], coins{r.coin(100)}) == protocol.Confirmed {
		t.Error("it has taken a coin")
	}
}

// A site's only host has a replica of every group, so its thief needs no stamp.
func TestTheThiefOfASitesOnlyHostMakesNoMoney(t *testing.T) {
	r := newStamping(t)
	r.want(r.answersTo(r.stamped(1, checkerA)), protocol.Confirmed)
	coin, batch := r.coin(1), protocol.BatchID{Term: 1 << 10}
	orders := protocol.Encode(&protocol.Orders{Prepares: []protocol.Prepare{protocol.NewPrepare(batch, []protocol.Share{{Outputs: coins{coin}}})}})
	keep := protocol.Encode(&protocol.Orders{Resolves: []protocol.Resolve{{Batch: batch, Runs: []protocol.Run{{To: 1, Keep: true}}}}})
	for _, frame := range [][]byte{orders, keep} {
		for site := range protocol.Site(protocol.Sites) {
			r.Deliver(coordinatorA.At(4), protocol.Node{Role: protocol.Shard, Group: layout.ShardOf(&coin), Site: site}, frame)
		}
		r.World.Run(20 * time.Millisecond)
	}
	if r.World.Run(2 * time.Second); !r.balanced() {
		t.Error("it has made a coin")
	}
}

// The bit flips after the answer's last check, and before its frame has a checksum.
func TestABitThatFlipsAfterTheLastCheckChangesNoAnswer(t *testing.T) {
	r := newCluster(t)
	r.Filter = func(from, to protocol.Node, frame []byte) bool {
		m, _ := protocol.Decode(frame)
		answers, are := m.(*protocol.Answers)
		if !are || len(answers.Replies) == 0 || answers.Replies[0].Answer != protocol.Expired {
			return true
		}
		answers.Replies[0].Answer ^= 2
		r.Deliver(from, to, protocol.Encode(answers))
		return false
	}
	expired := r.swap(r.coins[1:2], coins{r.coin(100)})
	if expired.Expiry -= 3600; r.submit(expired) == protocol.Confirmed {
		t.Error("an expired payment is called confirmed")
	}
}

func TestTheClustersTimeIsRightSoonAfterItsClocksAre(t *testing.T) {
	r := newCluster(t)
	r.setClocks(time.Hour, everyHost)
	r.World.Run(3 * time.Second)
	r.setClocks(0, everyHost)
	r.World.Run(time.Minute)
	if lead := r.Host(validator).Process().(*dispatch.Dispatcher).ClockLead(); lead > 0 {
		t.Errorf("a minute after the clocks were corrected, the cluster's time is %v ahead", lead)
	}
}

// The second group has yet to hear of the succession, and this map was not made by this release's `kestrel issuer expect`.
func TestTheFirstIssuerRedeemsNothingAtAHomeThatHasHeardNothing(t *testing.T) {
	s := newStage(t)
	first, spare := s.coinAt(left), s.coinAt(left)
	a := s.open(first, spare).expecting(heir.Owner(), protocol.IssuerDate{Version: 7})
	succession, _ := a.toHeir(first)
	a.ends(succession, protocol.Confirmed)
	other := s.elect(1).expecting(issuer.Owner, protocol.IssuerDate{Version: 8})
	other.ends(other.order(money.Redeem, 5, coins{spare}, nil), protocol.TooEarly)
}
