package sim

import (
	"slices"
	"time"

	"kestrel.example/kestrel/api"
	"kestrel.example/kestrel/internal/base/pace"
	"kestrel.example/kestrel/internal/lab/world"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/validator/dispatch"
)

const (
	// shortQueue is a wait at a gateway that is not worth shortening by refusals.
	shortQueue = 40 * time.Millisecond
	// A client is believed about a payment's age as far as the real gateway believes it.
	maxAge, ageStep = time.Second, time.Second / 8
	// heartbeatTime leaves a margin below what the API promises, as the real gateway does.
	heartbeatTime = api.HeartbeatInterval * 4 / 5
)

var reasons = [...]api.Reason{
	protocol.Confirmed: api.Reason_REASON_SETTLED, protocol.InputAbsent: api.Reason_REASON_INPUT_ABSENT,
	protocol.Expired: api.Reason_REASON_EXPIRED, protocol.Pruned: api.Reason_REASON_TOO_OLD_TO_SAY,
	protocol.Undecided: api.Reason_REASON_UNDECIDED, protocol.TooEarly: api.Reason_REASON_TOO_EARLY,
	protocol.Overloaded: api.Reason_REASON_OVERLOADED, protocol.Unavailable: api.Reason_REASON_UNAVAILABLE,
	protocol.ShardStalled: api.Reason_REASON_SHARD_STALLED, protocol.ShardFull: api.Reason_REASON_SHARD_FULL,
}

// A gateway stands in for a validator's, whose queue is bound up with goroutines and HTTP. It takes payments
// from its calls in turn, gathers them into batches, and takes time to verify them. It refuses payments by
// the real rules: those of package overload for each call's queue, and the dispatcher's for each coordinator.
type gateway struct {
	world  *world.World
	host   *world.Host
	shards int
	rate   float64 // payments that it can verify in a second
	calls  []*submitCall
	turn   int
}

// A job is one copy of a payment that waits at a gateway.
type job struct {
	swap    *protocol.Swap
	number  uint64 // in its call
	arrived time.Duration
	age     time.Duration // that its client is believed to have kept it
}

func newGateway(w *world.World, host *world.Host, layout protocol.Layout, rate float64) *gateway {
	g := &gateway{world: w, host: host, shards: layout.Shards, rate: rate}
	w.After(0, g.work)
	w.After(0, g.beat)
	return g
}

func (g *gateway) running() bool { return g.host.Up() && !g.host.Paused() }

// whenRunning waits for the host to be neither down nor paused.
func (g *gateway) whenRunning(f func()) {
	if g.running() {
		f()
	} else {
		g.world.After(shortQueue/8, func() { g.whenRunning(f) })
	}
}

func (g *gateway) beat() {
	g.whenRunning(func() {
		for _, c := range slices.Clone(g.calls) {
			c.respond()
		}
		g.world.After(heartbeatTime, g.beat)
	})
}

// work closes one batch, and comes back for the next.
func (g *gateway) work() {
	g.whenRunning(func() {
		d := g.host.Process().(*dispatch.Dispatcher)
		interval, _ := pace.BatchIntervals(g.shards)
		for _, c := range slices.Clone(g.calls) {
			c.read()
			shedLate(c, g.world.Now())
		}
		g.submit(d, int(g.rate*interval.Seconds())+1)
		g.world.After(interval+d.Postponement(), g.work)
	})
}

func shedLate(c *submitCall, now time.Duration) {
	if len(c.jobs) == 0 {
		return
	}
	c.limit.Watch(now, len(c.jobs), shortQueue)
	for limit, _ := c.limit.Wait(); len(c.jobs) > 0 && now-c.jobs[0].arrived > limit; {
		c.answer(c.pop(now).number, protocol.Overloaded)
	}
}

// submit verifies up to so many payments, and hands them to the dispatcher.
func (g *gateway) submit(d *dispatch.Dispatcher, most int) {
	var byAge [maxAge/ageStep + 1]struct {
		swaps   []protocol.Swap
		replies []func(protocol.Answer)
	}
	for idle := 0; most > 0 && idle < len(g.calls); {
		g.turn, idle = g.turn+1, idle+1
		c := g.calls[g.turn%len(g.calls)]
		if len(c.jobs) == 0 {
			continue
		}
		idle = 0
		j := c.pop(g.world.Now())
		if refusal := d.EarlyRefusal(j.swap); refusal != 0 {
			c.answer(j.number, refusal)
		} else if g.world.Chance(d.Shed(&j.swap.Ref)) {
			c.answer(j.number, protocol.Overloaded)
		} else {
			b := &byAge[j.age/ageStep]
			b.swaps, b.replies = append(b.swaps, *j.swap), append(b.replies, func(a protocol.Answer) { c.answer(j.number, a) })
			most--
		}
	}
	for steps, b := range slices.Backward(byAge[:]) {
		if len(b.swaps) > 0 {
			g.host.Do(func() {
				d.SubmitOld(b.swaps, time.Duration(steps)*ageStep, func(i int, a protocol.Answer) { b.replies[i](a) }, nil)
			})
		}
	}
}
