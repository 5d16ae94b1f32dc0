package sim

import (
	"time"

	"kestrel.example/kestrel/internal/base/pace"
	"kestrel.example/kestrel/internal/lab/world"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/protocol/env"
	"kestrel.example/kestrel/internal/validator/dispatch"
	"kestrel.example/kestrel/internal/validator/overload"
)

// A gateway stands in for a validator's. It gathers payments into batches, takes time to
// verify them, and refuses those that the dispatcher has no room for or that have waited too long.
type gateway struct {
	world   *world.World
	shards  int
	host    *world.Host
	rate    float64       // payments that it can verify in a second
	process env.Process   // whose queue this is
	heardAt time.Duration // when it last ran, and so sent its callers a heartbeat
	queue   []job
}

type job struct {
	swap    *protocol.Swap
	arrived time.Duration
	answer  func(protocol.Answer)
}

func newGateway(w *world.World, host *world.Host, layout protocol.Layout, rate float64) *gateway {
	g := &gateway{world: w, shards: layout.Shards, host: host, rate: rate}
	w.After(0, g.work)
	return g
}

func (g *gateway) push(swap *protocol.Swap, answer func(protocol.Answer)) {
	g.queue = append(g.queue, job{swap, g.world.Now(), answer})
}

// work closes one batch, and comes back for the next.
func (g *gateway) work() {
	now := g.world.Now()
	interval, _ := pace.BatchIntervals(g.shards)
	if g.process != g.host.Process() || !g.host.Up() {
		g.process, g.queue = g.host.Process(), nil
	}
	if !g.host.Up() || g.host.Paused() {
		g.world.After(time.Millisecond, g.work)
		return
	}
	g.heardAt = now
	d := g.process.(*dispatch.Dispatcher)
	var swaps []protocol.Swap
	var jobs []job
	for ; len(g.queue) > 0 && float64(len(jobs)) < g.rate*interval.Seconds(); g.queue = g.queue[1:] {
		j := g.queue[0]
		if refusal := d.EarlyRefusal(j.swap); refusal != 0 {
			j.answer(refusal)
		} else if now-j.arrived > overload.LongestWait || g.world.Chance(d.Shed(&j.swap.Ref)) {
			j.answer(protocol.Overloaded)
		} else {
			swaps, jobs = append(swaps, *j.swap), append(jobs, j)
		}
	}
	if len(jobs) > 0 {
		g.host.Do(func() { d.Submit(swaps, func(i int, a protocol.Answer) { jobs[i].answer(a) }, nil) })
	}
	g.world.After(interval+d.Postponement(), g.work)
}
