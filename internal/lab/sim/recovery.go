package sim

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"kestrel.example/kestrel/internal/lab/check"
	"kestrel.example/kestrel/internal/lab/fault"
	"kestrel.example/kestrel/internal/protocol"
)

// A recovery run puts a steady load (load.go) through one of the faults of [fault.Recovery].
// The cluster has a capacity (capacity.go), and the seed draws how much of it the load takes,
// and how large a burst or an outage is. The bounds are those of the named fault at namedLoad.
// Where a larger fault or load leaves more work to do, a bound grows with the time that
// the work must take.
const (
	// namedLoad is 100,000 payments a second, in a cluster that could take 2.5 times that.
	namedLoad           = 0.4
	peakLoad            = float64(realPeak) / realCapacity
	leastLoad, mostLoad = 0.1, 0.8
	mostSize            = 2.0

	// namedLength is how long an outage lasts, and also the noise and the blocked port.
	namedLength = 30 * time.Second
	// A backlog must be gone so long after the end of a burst, and of an outage.
	burstBacklogLimit, outageBacklogLimit = 15 * time.Second, 90 * time.Second
	// While nothing settles, clients may borrow resends for so much of their traffic. With those, with
	// probes and with their least rate of resends, they may send each payment mostCopies times on average.
	borrowedTraffic, mostCopies = 2 * time.Second, 1.5
	// calmWait is the p99 of a cluster that has no backlog.
	calmWait = 500 * time.Millisecond
	// One run in eight looks for a relapse for fullWatch, as the real trials do. The others are quicker.
	fullWatch, shortWatch = 5 * time.Minute, 40 * time.Second
)

// Recovery holds the figures of a recovery run.
type Recovery struct {
	Fault      fault.Kind
	Size, Load float64
	Scarce     string // what sets the capacity

	// These count from the fault's beginning. An election is any change of a group's leader.
	Evictions, Elections int
	LongestWait          time.Duration
	// Doubt is how long after a majority's return the payments sent before its loss all had answers.
	Doubt time.Duration
	// Backlog is how long after the fault's end the backlog was gone.
	Backlog time.Duration
	// These are for the faults of [fault.Scarcity]. Settled and SettledAfter are shares of the most that the cluster could settle,
	// during the fault and until its backlog was gone. Verified and Stamped are how often a payment was.
	Settled, SettledAfter, Verified, Stamped float64
	// Missed lists the bounds that were missed. Unlike other violations, they let the run go on to check the other promises.
	Missed []string
}

func (r *Recovery) setting() string {
	return fmt.Sprintf("%s of size %.2f at load %.2f of the %s", r.Fault, r.Size, r.Load, r.Scarce)
}

func (r *Recovery) String() string {
	if slices.Contains(fault.Scarcity, r.Fault) {
		return fmt.Sprintf("%s: %d evictions, %d elections, longest wait %.2f s, settled %.2f and then %.2f, backlog %.0f s, verified %.2f and stamped %.2f times",
			r.Fault, r.Evictions, r.Elections, r.LongestWait.Seconds(), r.Settled, r.SettledAfter, r.Backlog.Seconds(), r.Verified, r.Stamped)
	}
	return fmt.Sprintf("%s: %d evictions, %d elections, longest wait %.1f s, doubt %.1f s, backlog %.0f s",
		r.setting(), r.Evictions, r.Elections, r.LongestWait.Seconds(), r.Doubt.Seconds(), r.Backlog.Seconds())
}

type recovery struct {
	run      *run
	figures  *Recovery
	capacity capacity
	load     *load
	timeline *timeline
}

// drawRecovery draws the size, the load and the capacity, and builds nothing yet.
func drawRecovery(r *run) *recovery {
	f := &Recovery{Fault: r.result.Fault}
	// Both are drawn even if they are given, so that giving the drawn values repeats the run.
	f.Size = cmp.Or(r.Size, pick(r.Rand, 1, mostSize, mostSize*(1-r.Rand.Float64())))
	f.Load = cmp.Or(r.Load, pick(r.Rand, namedLoad, peakLoad, mostLoad, leastLoad, leastLoad+(mostLoad-leastLoad)*r.Rand.Float64()))
	if f.Fault == fault.Noisy || f.Fault == fault.OnePort { // these have one size
		f.Size = 1
	}
	processors := r.ordinary && f.keepOrdinary(r.result.Seed)
	c := &recovery{run: r, figures: f, capacity: drawCapacity(r.Rand, timedRate/f.Load)}
	if r.ordinary {
		c.capacity.processors = processors
	}
	f.Scarce, r.result.Recovery = c.capacity.scarce(), f
	return c
}

// keepOrdinary narrows a setting to what the ordinary seeds have, and reports whether its processors are scarce.
// Those meet neither a late return nor more than the named load, which is bug 75 in the journal. The longest runs are cut down for their cost.
func (r *Recovery) keepOrdinary(seed uint64) (processors bool) {
	processors = r.Fault != fault.LateReturn && seed/loadedEvery/uint64(len(loadedFaults))%scarceEvery == 1
	if processors || r.Fault == fault.LateReturn {
		r.Load = min(r.Load, namedLoad)
	}
	if r.Fault == fault.LateReturn || r.Fault == fault.Outage && r.Load > namedLoad {
		r.Size = min(r.Size, 1)
	}
	return processors
}

func newRecovery(r *run) *recovery {
	c := drawRecovery(r)
	p := c.capacity.plan()
	p.coins = coinsPerPayment * c.mostWaiting()
	r.found(p, p.window)
	c.capacity.impose(r.cluster)
	c.load = newLoad(r)
	c.timeline = newTimeline(c.load)
	return c
}

// mostWaiting is how many payments can wait at once. A run that needs more has failed.
func (c *recovery) mostWaiting() int {
	seconds := 40 + 50*c.figures.Size
	if f := c.figures.Fault; f != fault.Outage && f != fault.LateReturn {
		seconds = 20 + 10*c.figures.Size
	}
	return int(seconds * timedRate)
}

func (c *recovery) play() {
	c.playThrough(map[fault.Kind]func(){
		fault.Burst: c.burst, fault.Noisy: c.noisy, fault.OnePort: c.onePort, fault.Outage: c.outage, fault.LateReturn: c.lateReturn,
	}[c.figures.Fault])
}

func (c *recovery) playThrough(trouble func()) {
	r := c.run
	r.cluster.start()
	r.Run(r.plan.warmUp)
	c.load.start(timedRate)
	r.Run(r.plan.warmUp)
	c.timeline.start()
	r.Run(time.Second + r.Between(0, time.Second))

	r.history.Majority(check.Uncertain)
	trouble()

	c.figures.Evictions, c.figures.Elections = c.timeline.changes()
	c.figures.LongestWait = c.load.longestWait()
	if c.load.unconfirmed > 0 {
		c.miss("%d payments expired or were rejected", c.load.unconfirmed)
	}
	c.timeline.stop()
	c.load.stop()
	c.capacity.lift(r.cluster) // the final reads are far more than a second's work
}

func (c *recovery) burst() {
	r, factor, length := c.run, float64(fault.BurstFactor), fault.BurstLength
	if higher := factor * c.figures.Size; r.Chance(0.5) && higher > 1 {
		factor = higher
	} else {
		length = times(length, c.figures.Size)
	}
	c.strike(nil, length, func() func() {
		c.load.rate *= factor
		return func() { c.load.rate = timedRate }
	})
	r.Run(length)
	c.awaitCalm(c.backlogLimit(burstBacklogLimit, (fault.BurstFactor-1)*fault.BurstLength, times(length, factor-1), c.figures.Load), nil)
	if evictions, elections := c.timeline.changes(); evictions+elections > 0 {
		c.miss("a burst caused %d evictions and %d elections, though nothing failed", evictions, elections)
	}
}

func (c *recovery) noisy() {
	r, ended := c.run, false
	var cycle func(v *node)
	cycle = func(v *node) {
		running, stopped := fault.Full(fault.Noisy).Noise(r.Rand)
		r.After(running, func() {
			if !ended {
				v.Pause()
				r.After(stopped, func() { v.Resume(); cycle(v) })
			}
		})
	}
	c.strike(nil, namedLength, func() func() {
		for _, v := range r.cluster.nodes {
			cycle(v)
		}
		return func() { ended = true }
	})
	r.Run(namedLength)
	c.awaitCalm(burstBacklogLimit, nil)
	if _, elections := c.timeline.changes(); elections > 0 {
		c.miss("stops of a quarter of a second caused %d elections", elections)
	}
	c.limitWait(waitLimit)
}

// onePort blocks the way to one shard's replicas, either from the coordinators' leaders
// or, as a firewall would, from all that leaves their site.
func (c *recovery) onePort() {
	r := c.run
	site, shard, firewall := protocol.Site(r.injector.sitesByLeaders()[0]), uint16(r.Rand.IntN(r.plan.layout.Shards)), r.Chance(0.5)
	c.strike(nil, namedLength, func() func() {
		return r.Cut(func(from, to protocol.Node) bool {
			if from.Site != site || to.Role != protocol.Shard || to.Group != shard {
				return false
			}
			return firewall && to.Site != site || !firewall && from.Role == protocol.Coordinator
		})
	})
	r.Run(namedLength)
	c.awaitCalm(burstBacklogLimit, nil)
	c.limitWait(doubtLimit)
}

func (c *recovery) outage() {
	r, length := c.run, times(namedLength, c.figures.Size)
	c.load.limitUplinks(fault.OutageLinkFactor)
	frozen := r.cluster.at(pick(r.Rand, r.injector.sitesByLeaders(), r.Rand.Perm(protocol.Sites))[:protocol.Majority])
	lostAt, copies := r.Now(), c.timeline.totals().copies
	c.strike(frozen, length, func() func() { return pause.inject(r.injector, frozen) })
	r.Run(length)
	if copies = c.timeline.totals().copies - copies; float64(copies) > mostCopies*timedRate*(length+borrowedTraffic).Seconds() {
		c.miss("the clients sent %d copies of payments during an outage of %v, in which no answer earned them a resend", copies, length)
	}
	c.awaitAnswers(lostAt, patience)
	c.awaitCalm(c.backlogLimit(outageBacklogLimit, namedLength, length, max(c.figures.Load, 1/fault.OutageLinkFactor)), nil)
}

func (c *recovery) lateReturn() {
	r, away := c.run, times(fault.ThirdSiteAfter, c.figures.Size)+fault.ReturnAfter
	first := pick(r.Rand, r.injector.sitesByLeaders(), r.Rand.Perm(protocol.Sites))[:maxFaulty]
	cutPower := func(sites []int, lasts time.Duration) func() {
		victims := r.cluster.at(sites)
		return c.strike(victims, lasts, func() func() { return powerCut.inject(r.injector, victims) })
	}
	cutPower(first, away)
	r.Run(away - fault.ReturnAfter)
	if c.figures.Load <= peakLoad {
		c.limitWait(waitLimit)
	}
	others := slices.DeleteFunc(pick(r.Rand, r.injector.sitesByLeaders(), r.Rand.Perm(protocol.Sites)), func(site int) bool { return slices.Contains(first, site) })
	lostAt := r.Now()
	restoreThird := cutPower(others[:1], forGood)
	r.Run(fault.ReturnAfter)

	c.awaitAnswers(lostAt, patience)
	// A link's capacity is for four followers, and two of them must now fetch all that they missed.
	// This has both fetch from one site, though two have survived, and the bound on the backlog adds half again.
	catchUp := times(away, c.figures.Load/2)
	stopped := max(patience, doubtLimit+times(catchUp, 1.5))
	c.awaitCalm(c.backlogLimit(outageBacklogLimit, patience, stopped, c.figures.Load), restoreThird)
}

// strike begins the run's fault or a part of it, and ends that after a time or when repair is called.
func (c *recovery) strike(victims []*node, lasts time.Duration, inject func() (undo func())) (repair func()) {
	r := c.run
	r.history.Fault(string(c.figures.Fault))
	c.timeline.note("FAULT %s %v", c.figures.Fault, sitesOf(victims))
	undo, repaired := inject(), false
	repair = func() {
		if !repaired {
			repaired = true
			c.timeline.note("REPAIR %v", sitesOf(victims))
			undo()
		}
	}
	r.After(lasts, repair)
	return repair
}

func sitesOf(victims []*node) (sites []protocol.Site) {
	for _, v := range victims {
		sites = append(sites, v.Node.Site)
	}
	slices.Sort(sites)
	return slices.Compact(sites)
}

// awaitAnswers demands that the payments that came due before a moment have their answers within a limit.
func (c *recovery) awaitAnswers(dueBefore, limit time.Duration) {
	r, began := c.run, c.run.Now()
	r.every(10*time.Millisecond, func() bool {
		c.figures.Doubt = r.Now() - began
		return c.load.oldestDue() < dueBefore
	})
	r.After(limit, func() {
		if c.load.oldestDue() < dueBefore {
			c.miss("payments sent before the majority was lost have no answer %v after its return", limit)
		}
	})
}

// backlogLimit returns how long a backlog may last. Backlogs are measured in the time for which the load
// came due. A cluster gains on one only by what the load leaves of its capacity. If that must take
// longer than it does for the named fault, the limit grows by twice the difference.
func (c *recovery) backlogLimit(namedLimit, namedBacklog, backlog time.Duration, load float64) time.Duration {
	drain := func(backlog time.Duration, load float64) time.Duration { return times(backlog, load/(1-load)) }
	return (namedLimit + 2*max(drain(backlog, load)-drain(namedBacklog, namedLoad), 0)).Round(time.Second)
}

// awaitCalm demands that the backlog goes within a limit, and that no relapse follows.
// The last repair, if there is one, is made once the backlog is gone.
func (c *recovery) awaitCalm(limit time.Duration, lastRepair func()) {
	r, t, began := c.run, c.timeline, c.run.Now()
	r.history.Majority(check.Held)
	for !t.calmSince(began) {
		r.Run(t.untilNext())
		if c.figures.Backlog = r.Now() - began; c.load.exhausted || c.figures.Backlog > limit {
			c.miss("the backlog is not gone %v after the fault's end, and %d payments wait (the limit is %v)", c.figures.Backlog.Round(time.Second), c.load.waiting, limit)
			return
		}
	}
	t.note("the backlog is gone")
	if lastRepair != nil {
		lastRepair()
	}
	watch := shortWatch
	if r.Chance(1.0 / 8) {
		watch = fullWatch
	}
	watchUntil := r.Now() + cmp.Or(r.Watch, watch)
	for wholeBy := r.Now() + max(wholeLimit, limit); r.Now() < watchUntil || !r.cluster.whole(); {
		r.Run(t.untilNext())
		s := t.latest
		if s.evictions+s.stepDowns > 0 || s.longest > waitLimit {
			c.miss("a relapse, after the backlog was gone: %d leaders were evicted, %d stepped down, and a payment waited %v",
				s.evictions, s.stepDowns, s.longest.Round(time.Millisecond))
			return
		}
		if s.p99 >= calmWait && s.end > s.handedOverAt+time.Second { // a planned hand-over may cost its second and the next
			if c.figures.Backlog = s.end - began; c.figures.Backlog > limit {
				c.miss("the p99 is %v again, %v after the fault's end (the limit is %v)", s.p99.Round(time.Millisecond), c.figures.Backlog.Round(time.Second), limit)
				return
			}
		}
		if r.Now() > max(wholeBy, watchUntil) {
			c.miss("the cluster did not become whole:\n%s", r.cluster)
			return
		}
	}
}

func (c *recovery) limitWait(limit time.Duration) {
	if wait := c.load.longestWait(); wait > limit {
		c.miss("a payment waited %v, and the limit is %v", wait.Round(time.Millisecond), limit)
	}
}

func (c *recovery) miss(format string, args ...any) {
	c.figures.Missed = append(c.figures.Missed, fmt.Sprintf("at %v ", c.run.Now().Round(time.Millisecond))+fmt.Sprintf(format, args...))
}

func times(d time.Duration, factor float64) time.Duration { return time.Duration(float64(d) * factor) }
