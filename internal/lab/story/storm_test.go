package story

import (
	"time"

	"kestrel.example/kestrel/internal/base/timing"
	"kestrel.example/kestrel/internal/lab/world"
	"kestrel.example/kestrel/internal/local/wan"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/validator/dispatch"
)

// The stories in this file are about leaders that die as fast as they are elected.

// killEachLeader kills every leader within some time of its taking over, and starts it again in up to 2.5 s.
// No group has more than two replicas down. In the end all are started.
func (r *cluster) killEachLeader(within, length time.Duration) {
	end := r.Now() + length
	doomed, down := map[*world.Host]bool{}, map[protocol.Node]int{}
	for ; r.Now() < end; r.World.Run(time.Millisecond) {
		for _, node := range layout.Nodes(protocol.Coordinator, protocol.Shard) {
			host, group := r.Host(node), node.At(0)
			if doomed[host] || down[group] == 2 || !r.member(node).Leads() {
				continue
			}
			doomed[host], down[group] = true, down[group]+1
			lives := min(r.Between(0, r.Between(1, within)+1), end-r.Now())
			r.After(lives, host.Kill)
			r.After(min(lives+r.Between(300*time.Millisecond, 2500*time.Millisecond), end-r.Now()+1), func() {
				if err := host.Start(); err != nil {
					r.Error(err)
				}
				doomed[host], down[group] = false, down[group]-1
			})
		}
	}
	r.World.Run(200 * time.Millisecond)
}

// doubtBeside returns the longest wait of some payments that touch every shard. They are sent as the fault begins, and again
// a tenth of a second after each refusal. Only sites a, b and e are asked.
func (r *cluster) doubtBeside(fault func()) (longest time.Duration) {
	r.Latency = func(from, to protocol.Node) time.Duration { return wan.Reference.RoundTrip(from.Site, to.Site) / 2 }
	began, left := r.Now(), 0
	for i, in := range r.coins[1:] {
		swap := r.swap(coins{in}, coins{r.coinOf(0), r.coinOf(1), r.coinOf(2)})
		host := r.Host(validator.At([]protocol.Site{0, 1, 4}[i%3]))
		var send func()
		send = func() {
			host.Do(func() {
				host.Process().(*dispatch.Dispatcher).Submit([]protocol.Swap{swap}, func(_ int, a protocol.Answer) {
					if a != protocol.Confirmed {
						r.After(100*time.Millisecond, send)
						return
					}
					left, longest = left-1, r.Now()-began
				}, nil)
			})
		}
		left++
		r.After(time.Duration(i)*50*time.Millisecond, send)
	}
	fault()
	if !r.RunUntil(3*timing.Recover, func() bool { return left == 0 }) {
		r.Fatalf("%d payments were not confirmed", left)
	}
	return longest
}

func (r *cluster) coinOf(shard uint16) protocol.Hash {
	for {
		if h := r.coin(1); layout.ShardOf(&h) == shard {
			return h
		}
	}
}
