//go:build long

package story

import (
	"fmt"
	"testing"
	"time"

	"kestrel.example/kestrel/internal/lab/world"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/validator/dispatch"
)

// Fifty coins are passed on without a pause, so a range that is paused nearly always has some held.
func TestADrainUnderLoadEndsThoughRoundTripsAreLong(t *testing.T) {
	for _, trip := range []time.Duration{300, 400} {
		t.Run(fmt.Sprint(trip*time.Millisecond), func(t *testing.T) {
			t.Parallel()
			r := newCluster(t)
			var small coins
			for range 50 {
				small = append(small, r.coin(2))
			}
			if answer := r.pay(r.coins[1:2], small); answer != protocol.Confirmed {
				t.Fatal(answer)
			}
			r.Latency = func(from, to protocol.Node) time.Duration {
				if from.Site == to.Site {
					return time.Millisecond
				}
				return trip * time.Millisecond / 2
			}
			var send func(host *world.Host, swap protocol.Swap)
			send = func(host *world.Host, swap protocol.Swap) {
				host.Do(func() {
					host.Process().(*dispatch.Dispatcher).Submit([]protocol.Swap{swap}, func(_ int, a protocol.Answer) {
						if a == protocol.Confirmed {
							swap = r.swap(swap.Outputs, coins{r.coin(2)})
						}
						r.After(r.Between(0, 100*time.Millisecond), func() { send(host, swap) })
					}, nil)
				})
			}
			for _, coin := range small {
				send(r.Host(validator.At(leadingSite)), r.swap(coins{coin}, coins{r.coin(2)}))
			}
			r.World.Run(10 * time.Second)
			calledOff := map[uint64]bool{}
			r.Filter = func(_, _ protocol.Node, frame []byte) bool {
				if protocol.KindOf(frame) == protocol.KindMoveReport {
					if m, _ := protocol.Decode(frame); m.(*protocol.MoveReport).Stage == protocol.CalledOff {
						calledOff[m.(*protocol.MoveReport).Number] = true
					}
				}
				return true
			}
			r.beginDrain()
			leader := protocol.Node{Role: protocol.Coordinator}
			if !r.RunUntil(4*time.Minute, func() bool { p := r.member(leader).Report().Coordinator.Progress; return p.Goal == 1 && p.Left == 0 }) {
				t.Error("the drain has not ended")
			}
			if len(calledOff) > 1 { // a leader's first move teaches it how slow the path is
				t.Errorf("%d moves were called off", len(calledOff))
			}
		})
	}
}
