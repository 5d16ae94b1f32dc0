//go:build long

package story

import (
	"testing"
	"time"

	"kestrel.example/kestrel/internal/lab/world"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/validator/dispatch"
)

func TestADrainUnderLoadEndsThoughRoundTripsAreLong(t *testing.T) {
	for _, trip := range []time.Duration{300 * time.Millisecond, 400 * time.Millisecond} {
		t.Run(trip.String(), func(t *testing.T) { drainUnderLoad(t, trip, false) })
	}
}

// Fifty coins are passed on without a pause, so a range that is paused nearly always has some held.
func drainUnderLoad(t *testing.T, trip time.Duration, changeLeaders bool) {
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
		return trip / 2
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
	calledOff, ended := map[uint64]bool{}, uint64(0)
	r.Filter = func(from, _ protocol.Node, frame []byte) bool {
		if protocol.KindOf(frame) == protocol.KindMoveReport {
			m, _ := protocol.Decode(frame)
			report := m.(*protocol.MoveReport)
			if report.Stage == protocol.CalledOff {
				calledOff[report.Number] = true
			}
			if over := report.Stage == protocol.CalledOff || report.Stage == protocol.Done; over && changeLeaders && from.Group == right && report.Number > ended {
				ended = report.Number
				r.After(time.Millisecond, func() { r.Host(from).Do(r.member(from).Replica().Resign) })
			}
		}
		return true
	}
	r.beginDrain()
	leader := protocol.Node{Role: protocol.Coordinator}
	if !r.RunUntil(2*time.Minute, func() bool { p := r.member(leader).Report().Coordinator.Progress; return p.Goal == 1 && p.Left == 0 }) {
		t.Error("the drain has not ended")
	}
	if len(calledOff) > 1 { // the first teaches the coordinator how long a switch takes
		t.Errorf("%d moves were called off", len(calledOff))
	}
}

// Bug 151. A new leader has timed no chunks, so its pause must go by the round trip of its group.
func TestADrainUnderLoadEndsOnASlowNetworkThoughEachMoveHasANewLeader(t *testing.T) {
	drainUnderLoad(t, 400*time.Millisecond, true)
}
