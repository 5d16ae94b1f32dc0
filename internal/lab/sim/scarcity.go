package sim

import (
	"cmp"
	"slices"
	"time"

	"kestrel.example/kestrel/internal/lab/check"
	"kestrel.example/kestrel/internal/lab/fault"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/protocol/release"
)

// A scarcity run puts the payday peak through one of the faults of [fault.Scarcity]. It has the benchmark's layout, and
// clients that want two sites' word. Every link and processor is limited, and has as little room as was measured on real ones.
// These are the payments a second at which each is full, where the peak is realPeak. See journal/scarcity.md.
const (
	realLinks     = 215_000 // of 1,224 Mbit/s
	realHalfCores = 140_000 // a leader with half its time
	realValidator = 120_000
	realChecker   = 70_000
)

const (
	// scarcityWatch is how long the usual load goes on after the fault. It sees lost sites return, and leaders move back.
	scarcityWatch = 20 * time.Second
	// floodWaiting is how many seconds of its payments the flooding provider keeps.
	floodWaiting = 2
)

type scarcity struct {
	*recovery
	halfCores demand
}

// simulated shrinks a real rate.
func simulated(real float64) float64 { return real / shrinkage }

func newScarcity(r *run) scarcity {
	r.Level = release.Newest // since the earlier ones take no questions
	layout := protocol.Layout{Validators: 1, Checkers: 2, Coordinators: 2, Shards: 2, PartBits: 6}
	at := func(real float64) capacity {
		return capacity{rate: simulated(real), layout: layout, validators: simulated(protocol.Sites * realValidator), twoSites: true, level: r.Level}
	}
	f := &Recovery{Fault: r.result.Fault, Size: cmp.Or(r.Size, 1), Load: float64(realPeak) / realLinks, Scarce: "links"}
	c := scarcity{&recovery{run: r, figures: f, capacity: at(realCapacity)}, at(realHalfCores).demand()}
	r.result.Recovery = f
	p := c.capacity.plan()
	p.stampedRate, p.coins = simulated(realChecker), coinsPerPayment*c.mostWaiting()
	r.found(p, p.window)
	at(realLinks).demand().imposeOnLinks(r.cluster, 1)
	c.halfCores.imposeOnProcessors(r.cluster, 2)
	c.load = newLoad(r)
	c.timeline = newTimeline(c.load)
	if f.Fault == fault.Flood {
		c.load.flooder = pick(r.Rand, c.load.provider.clients...)
	}
	return c
}

func (c scarcity) length() time.Duration {
	if c.figures.Fault == fault.Overload || c.figures.Fault == fault.RobbedSome {
		return times(fault.LongScarcityLength, c.figures.Size)
	}
	return times(fault.ScarcityLength, c.figures.Size)
}

// mostWaiting allows for a cluster that settles nothing during the fault.
func (c scarcity) mostWaiting() int {
	seconds := (c.length() + scarcityWatch/2).Seconds()
	if c.figures.Fault == fault.Overload {
		seconds += (fault.OverloadFactor - 1) * c.length().Seconds()
	}
	return int(seconds * timedRate)
}

func (c scarcity) play() {
	c.playThrough(func() {
		f := c.figures
		c.run.cluster.checks = checks{}
		map[fault.Kind]func(){
			fault.Robbed: c.robbed, fault.RobbedTwoSites: c.robbedTwoSites, fault.RobbedSome: c.robbedSome,
			fault.Overload: c.overload, fault.HalfCores: c.halveCores, fault.Flood: c.flood,
		}[f.Fault]()
		if f.Verified, f.Stamped = c.run.cluster.checks.means(); max(f.Verified, f.Stamped) > fault.MostChecks {
			c.miss("a payment was verified %.2f times and stamped %.2f times, and the limit is %.2f", f.Verified, f.Stamped, fault.MostChecks)
		}
	})
}

// endure makes the fault, during which the cluster could settle so many payments a second.
// The usual load then goes on for a time, and at last stops, so that a long backlog does not take many minutes to go.
func (c scarcity) endure(victims []*node, possible float64, inject func() (undo func())) {
	r, f, l := c.run, c.figures, c.load
	share := func(possible float64, pass func()) float64 {
		began, confirmed := r.Now(), l.confirmed
		pass()
		return float64(l.confirmed-confirmed) / max(r.Now()-began, time.Millisecond).Seconds() / possible
	}
	c.strike(victims, c.length(), inject)
	f.Settled = share(possible, func() { r.Run(c.length()) })
	r.history.Majority(check.Held)
	ended, watch := r.Now(), cmp.Or(r.Watch, scarcityWatch)
	r.After(watch, l.stop)
	limit := watch + 2*times(time.Second, float64(l.waiting)/simulated(realLinks))
	f.SettledAfter = share(simulated(realLinks), func() { r.RunUntil(limit, func() bool { return l.waiting < timedRate/2 }) })
	if f.Backlog = r.Now() - ended; l.waiting >= timedRate/2 || l.exhausted {
		c.miss("the backlog is not gone %v after the fault's end, and %d payments wait", f.Backlog.Round(time.Second), l.waiting)
	}
	r.Run(max(ended+watch-r.Now(), 0))
}

// ranking lists the sites, the one that leads first.
func (c scarcity) ranking() (sites []int) {
	for _, site := range c.run.cluster.groups[0][0].config.Ranking {
		sites = append(sites, int(site))
	}
	return sites
}

func (c scarcity) replicasAt(site int) []*node {
	return slices.DeleteFunc(c.run.cluster.at([]int{site}), func(v *node) bool { return !v.Node.Role.HasLog() })
}

func (c scarcity) rob(victims []*node) (undo func()) {
	return each(func(v *node) func() { return v.Rob(fault.Full(fault.Robbed).Cycle()) })(c.run.injector, victims)
}

func (c scarcity) robbed() {
	victims := c.replicasAt(c.ranking()[0])
	c.endure(victims, timedRate, func() func() { return c.rob(victims) })
	c.limitWait(fault.RobbedWait)
}

func (c scarcity) robbedTwoSites() {
	lost, robbed := c.run.cluster.at(c.ranking()[:maxFaulty]), c.replicasAt(c.ranking()[maxFaulty])
	c.endure(slices.Concat(lost, robbed), timedRate, func() func() {
		return together([]func(){powerCut.inject(c.run.injector, lost), c.rob(robbed)})
	})
	c.limitWait(waitLimit)
}

func (c scarcity) robbedSome() {
	r := c.run
	machines, ended, undo := fault.Machines(names(r.cluster.nodes)), false, func() {}
	var redraw func()
	redraw = func() {
		if ended {
			return
		}
		var victims []*node
		for _, drawn := range fault.DrawRobbed(r.Rand, len(machines)) {
			for _, name := range machines[drawn] {
				victims = append(victims, r.cluster.byName[name])
			}
		}
		undo()
		c.timeline.note("ROBBED %v", victims)
		undo = c.rob(victims)
		r.After(fault.RedrawEvery, redraw)
	}
	c.endure(nil, timedRate, func() func() {
		redraw()
		return func() { ended = true; undo() }
	})
	c.limitWait(fault.RobbedWait)
}

func (c scarcity) overload() {
	c.endure(nil, simulated(realLinks), func() func() {
		c.load.rate *= fault.OverloadFactor
		return func() { c.load.rate = timedRate }
	})
	c.requireFullRate()
}

func (c scarcity) halveCores() {
	r := c.run
	setHalves := func(halves int) {
		c.halfCores.imposeOnProcessors(r.cluster, halves)
		r.plan.verifiedRate, r.plan.stampedRate = c.capacity.validators*float64(halves)/2, simulated(realChecker)*float64(halves)/2
	}
	c.endure(nil, simulated(realHalfCores), func() func() {
		setHalves(1)
		return func() { setHalves(2) }
	})
	c.requireFullRate()
}

// requireFullRate demands that a cluster which is offered more than it can settle keeps settling, under the same leaders.
func (c scarcity) requireFullRate() {
	f := c.figures
	if f.Settled < fault.LeastShare || f.Backlog > time.Second && f.SettledAfter < fault.LeastShare {
		c.miss("the cluster settled %.2f of what it can during the fault and %.2f after it, and the limit is %.2f", f.Settled, f.SettledAfter, fault.LeastShare)
	}
	if evictions, elections := c.timeline.changes(); evictions+elections > 0 {
		c.miss("there were %d evictions and %d elections, though nothing failed", evictions, elections)
	}
}

func (c scarcity) flood() {
	const rate = fault.OverloadFactor * timedRate
	refusals := c.load.refusals
	c.endure(nil, simulated(realLinks), func() func() { return c.load.flood(rate, floodWaiting*rate) })
	if refusals = c.load.refusals - refusals; refusals > 0 {
		c.miss("the other providers were told %d times to try again", refusals)
	}
	c.limitWait(fault.FloodWait)
}
