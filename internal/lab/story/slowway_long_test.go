//go:build long

package story

import (
	"slices"
	"testing"
	"time"

	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/validator/dispatch"
)

func newSlowCluster(t *testing.T, trip time.Duration) *cluster {
	r := newGatheredCluster(t)
	r.Latency = func(from, to protocol.Node) time.Duration {
		if from.Site == to.Site {
			return time.Millisecond
		}
		return trip / 2
	}
	r.World.Run(40 * time.Second)
	return r
}

// requirePaymentAtSomeSite tries every site, as a client does, since a distant validator may give a payment up before its answer comes.
func (r *cluster) requirePaymentAtSomeSite(limit time.Duration) {
	r.Helper()
	swap, confirmed := r.swap(r.coins[1:2], coins{r.coinAt(left, 100)}), false
	r.atEachSiteFor(limit, time.Second, func(v *dispatch.Dispatcher) {
		v.Submit([]protocol.Swap{swap}, func(_ int, a protocol.Answer) { confirmed = confirmed || a == protocol.Confirmed }, nil)
	})
	if !confirmed {
		r.Error("no site confirmed the payment")
	}
}

// blockOneShard cuts the coordinators' leaders off from one shard, and requires a payment there.
func blockOneShard(t *testing.T, trip time.Duration) {
	r := newSlowCluster(t, trip)
	var leaders []protocol.Node
	for _, node := range layout.Nodes(protocol.Coordinator) {
		if r.member(node).Leads() {
			leaders = append(leaders, node)
		}
	}
	r.Cut(func(from, to protocol.Node) bool {
		return slices.Contains(leaders, from) && to.Role == protocol.Shard && to.Group == left
	})
	r.requirePaymentAtSomeSite(30 * time.Second)
}

func TestALeaderThatCannotReachAShardMakesWayOnASlowNetwork(t *testing.T) {
	for _, trip := range []time.Duration{650 * time.Millisecond, 900 * time.Millisecond} {
		t.Run(trip.String(), func(t *testing.T) {
			blockOneShard(t, trip)
		})
	}
}

func TestALeaderThatIsStoppingHandsOverOnASlowNetwork(t *testing.T) {
	for _, trip := range []time.Duration{1100 * time.Millisecond, 2500 * time.Millisecond} {
		t.Run(trip.String(), func(t *testing.T) {
			r := newSlowCluster(t, trip)
			var leader protocol.Node
			for site := range protocol.Site(protocol.Sites) {
				if node := shardNumber(left).At(site); r.member(node).Leads() {
					leader = node
				}
			}
			r.Host(leader).Do(r.member(leader).Replica().HandOver)
			if !r.RunUntil(10*time.Second, func() bool { return !r.member(leader).Leads() }) {
				t.Fatalf("%s still leads", leader)
			}
			r.requirePaymentAtSomeSite(30 * time.Second)
		})
	}
}

// Bug 158.
func TestALeaderThatCannotReachAShardMakesWayThoughRoundTripsPassASecond(t *testing.T) {
	blockOneShard(t, 1100*time.Millisecond)
}

// Bug 150. The status goes by such first answers.
func TestAValidatorWaitsForItsAnswerThoughRoundTripsPassASecond(t *testing.T) {
	r := newSlowCluster(t, 1500*time.Millisecond)
	swap := r.swap(r.coins[1:2], coins{r.coinAt(left, 100)})
	if r.submit(swap) != protocol.Confirmed && r.pay(r.coins[2:3], coins{r.coinAt(left, 100)}) != protocol.Confirmed {
		t.Error("two payments in a row were told to try again")
	}
}
