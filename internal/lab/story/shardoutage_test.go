//go:build long || tooling

package story

import (
	"bytes"
	"testing"
	"time"

	"kestrel.example/kestrel/internal/local/wan"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/validator/dispatch"
)

// The stories in this file are about what one shard's outage may cost the payments that do not touch it.

// The client owns no money. Its first payment spends a coin that it made up, at the shard that is away,
// so that payment's output stays staged. Every spend of that output is then voted busy until the shard returns.
func TestRivalsOfAPaymentInDoubtLeaveRoomForOtherPayments(t *testing.T) {
	const room = 200
	s := newStage(t)
	s.coordinatorLimits.Payments, s.coordinatorLimits.LeastWindowBytes = room, room*90/8
	in, staged := s.coinAt(right), s.coinAt(left)
	a := s.open(in)
	a.submit(a.payment(coins{s.coinAt(third)}, coins{staged}))
	for range 10 {
		for range room / 10 {
			a.submit(a.payment(coins{staged}, coins{s.coinAt(left)}))
		}
		s.run([]int{left, right}, a)
		a.intercept(third)
	}

	honest := a.payment(coins{in}, coins{s.coinAt(right)})
	a.submit(honest)
	s.run([]int{left, right}, a)
	if got := s.answers[honest.Tag]; len(got) != 1 || got[0] != protocol.Confirmed {
		t.Errorf("with %d payments in doubt, one that touches none of their coins or shards got the answers %v (overloaded is %d)",
			describe(a).Coordinator.InDoubt, got, protocol.Overloaded)
	}
}

// A new leader puts its predecessor's first attempts into its queue. If their shard is then lost, they must not stay there,
// or every answer would tell the validators of a backlog that is older than anything which they are waiting for.
func TestALostSubmitIsRepeatedWhileAnotherShardIsAway(t *testing.T) {
	for name, stranded := range map[string]int{"after a calm failover": 0, "after a failover that strands payments": 600} {
		t.Run(name, func(t *testing.T) {
			r := newClusterWith(t, gathered)
			r.Latency = func(from, to protocol.Node) time.Duration { return wan.Reference.RoundTrip(from.Site, to.Site) / 2 }
			invent := func(shard uint16) protocol.Swap { // a payment of the first coordinator, whose coins do not exist
				var inputs coins
				for len(inputs) < 12 {
					if in := r.coin(1); layout.ShardOf(&in) == shard && layout.HomeOf((*protocol.Tag)(in[:])) == 0 {
						inputs = append(inputs, in)
					}
				}
				return r.swap(inputs, nil)
			}
			host := r.Host(validator)
			submit := func(reply func(int, protocol.Answer), swaps ...protocol.Swap) {
				host.Do(func() { host.Process().(*dispatch.Dispatcher).Submit(swaps, reply, nil) })
			}
			var keepPaying func()
			keepPaying = func() {
				submit(func(int, protocol.Answer) {}, invent(left))
				r.After(200*time.Millisecond, keepPaying)
			}
			keepPaying()

			// The leader logs some Admits, and fails before their Prepares have left its machine.
			old := protocol.Node{Role: protocol.Coordinator, Site: leadingSite}
			r.Filter = func(from, _ protocol.Node, frame []byte) bool {
				return from != old || protocol.KindOf(frame) != protocol.KindOrders
			}
			swaps := make([]protocol.Swap, stranded)
			for i := range swaps {
				swaps[i] = invent(third)
			}
			submit(func(int, protocol.Answer) {}, swaps...)
			r.World.Run(400 * time.Millisecond)
			r.Host(old).Crash()

			// The third shard loses its majority as the successor begins to try them again.
			retrying := false
			r.Filter = func(_, to protocol.Node, frame []byte) bool {
				m, _ := protocol.Decode(frame)
				orders, ok := m.(*protocol.Orders)
				retrying = retrying || ok && to.Group == third && len(orders.Prepares) > 0 && len(orders.Prepares[0].Ranks) > 0
				return true
			}
			r.RunUntil(2*time.Second, func() bool { return retrying })
			for site := range protocol.Site(protocol.Majority) {
				r.Host(protocol.Node{Role: protocol.Shard, Group: third, Site: site}).Crash()
			}
			r.World.Run(10 * time.Second)

			// One frame is lost, with a payment that has nothing to do with that shard.
			unlucky, lost := invent(right), false
			r.Filter = func(_, _ protocol.Node, frame []byte) bool {
				drop := !lost && protocol.KindOf(frame) == protocol.KindSubmit && bytes.Contains(frame, unlucky.Tag[:])
				lost = lost || drop
				return !drop
			}
			began, answer := r.Now(), protocol.Answer(0)
			submit(func(_ int, a protocol.Answer) { answer = a }, unlucky)
			r.RunUntil(time.Minute, func() bool { return answer != 0 })
			if wait := r.Now() - began; !lost || wait > 4*time.Second {
				t.Errorf("after %v the payment has answer %d, where 0 is none; its frame was lost: %v", wait, answer, lost)
			}
		})
	}
}
