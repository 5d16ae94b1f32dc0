package pace

import (
	"slices"
	"time"

	"kestrel.example/kestrel/internal/base/timing"
)

// Background traffic, such as a replica's catching up, should take only what live traffic
// leaves. As in LEDBAT (RFC 6817), the sign that it takes more is that a queue forms. Whoever
// fetches times small messages on the path, turns those round trips into queueing delays
// with a [Path], and gives the delays to a [Rate]. The timed messages must not travel on a
// connection that carries the background traffic: its own backlog there harms nobody.
//
// All that share a link see the same queue, so together they keep to one target. Each cuts
// its rate by a fraction, so the queue empties now and then, and one that started while it
// was standing soon learns the path's true round trip.
//
// A delay that varies looks like a queue too. The difference is that slowing down does not end it. So the delay
// that is left once a rate has been at its least for a while is noise, and is added to the target.

const (
	// The delay that background traffic may cause. If a majority waits for it, the limit
	// only keeps heartbeats on time, and is long enough for the link never to fall idle.
	targetDelay       = 10 * time.Millisecond
	urgentTargetDelay = 3 * timing.Tick
	// A rate starts at FirstBytesPerSecond. It never falls below leastBytesPerSecond, so
	// that the work ends even if the queue is all of live traffic's making.
	FirstBytesPerSecond = 512 << 10
	leastBytesPerSecond = 128 << 10
	// A rate that is in use grows by a factor of e in growthTime, or three times as fast if it
	// is urgent. It is cut at most once in cutInterval, which is how long a cut takes to show:
	// by a quarter if the delay is just over the target, and by up to half.
	growthTime  = 8 * timing.RoundTrip
	cutInterval = timing.RoundTrip + timing.Tick
	// Noise is measured once a rate has been at its least for noiseAfter. Up to maxNoise is put up with, and only below
	// noisyBytesPerSecond, which ends any fetch in good time. It is forgotten within baseMemory.
	noiseAfter          = timing.Failover
	maxNoise            = timing.Tick
	noisyBytesPerSecond = 4 << 20
	// burstTime is how much of its rate a sender may use at once.
	burstTime = targetDelay / 2
	// baseMemory is how long a path's shortest round trip is believed, since routes change.
	baseMemory = 30 * time.Second
)

// A Path tells how much of a round trip was spent in queues. The zero Path is ready for use.
type Path struct {
	recent   [3]time.Duration // the least of these counts, so that one stall is no queue
	shortest [2]time.Duration // in this half of baseMemory and in the last
	until    time.Duration    // when this half ends
}

// Queueing takes a round trip that has just ended, and returns the delay in queues.
func (p *Path) Queueing(now, roundTrip time.Duration) time.Duration {
	switch {
	case p.until == 0 || now > p.until+baseMemory/2:
		*p = Path{shortest: [2]time.Duration{roundTrip, roundTrip}, until: now + baseMemory/2}
	case now > p.until:
		p.shortest, p.until = [2]time.Duration{roundTrip, p.shortest[0]}, now+baseMemory/2
	}
	p.shortest[0] = min(p.shortest[0], roundTrip)
	p.recent = [3]time.Duration{roundTrip, p.recent[0], p.recent[1]}
	return max(slices.Min(p.recent[:])-p.Shortest(), 0)
}

// Shortest returns the round trip without queues, as far as that is known.
func (p *Path) Shortest() time.Duration { return slices.Min(p.shortest[:]) }

// A Rate says when more background traffic may be sent or asked for.
type Rate struct {
	bytesPerSecond, first, most float64
	paidUntil                   time.Duration // the bytes so far use up the rate until then
	observedAt, cutAt           time.Duration
	least                       float64       // see [Rate.AtLeast]
	raisedAt                    time.Duration // when the rate was last well above its least
	noise, noiseAt              time.Duration
}

// NewRate returns a rate that never exceeds maxBytesPerSecond.
func NewRate(maxBytesPerSecond int) Rate {
	most := float64(maxBytesPerSecond)
	first := min(FirstBytesPerSecond, most)
	return Rate{bytesPerSecond: first, first: first, most: most}
}

// FixedRate returns a rate for a sender that observes no delays.
func FixedRate(bytesPerSecond int) Rate {
	fixed := float64(bytesPerSecond)
	return Rate{bytesPerSecond: fixed, first: fixed, most: fixed}
}

// Observe adjusts the rate to a delay from [Path.Queueing]. It should be called
// every 25 ms or so. The traffic is urgent if a majority is waiting for it.
func (r *Rate) Observe(now, queueing time.Duration, urgent bool) {
	target, growth := targetDelay, float64(min(now-r.observedAt, cutInterval))/float64(growthTime)
	if r.measureNoise(now, queueing); urgent {
		target, growth = urgentTargetDelay, 3*growth
	} else if r.bytesPerSecond < noisyBytesPerSecond {
		target += r.noise
	}
	switch {
	case queueing > target && now >= r.cutAt+cutInterval:
		kept := 0.5 + 0.25*float64(target)/float64(queueing)
		r.bytesPerSecond, r.cutAt = max(r.bytesPerSecond*kept, leastBytesPerSecond), now
	case queueing <= target && r.paidUntil > r.observedAt: // a rate that lies unused has not been tested
		r.bytesPerSecond *= 1 + growth
	}
	r.bytesPerSecond, r.observedAt = min(r.bytesPerSecond, r.most), now
}

func (r *Rate) measureNoise(now, queueing time.Duration) {
	// It does not fade, since the rate would then fade with it, and could recover only by way of its least.
	if now-r.noiseAt > baseMemory {
		r.noise = 0
	}
	if r.bytesPerSecond > 2*max(r.least, leastBytesPerSecond) {
		r.raisedAt = now
	} else if now-r.raisedAt > noiseAfter {
		if noise := min(queueing-targetDelay, maxNoise); noise > r.noise {
			r.noise, r.noiseAt = noise, now
		}
	}
}

// AtLeast raises the rate, if it is lower.
func (r *Rate) AtLeast(bytesPerSecond int) {
	r.least = float64(bytesPerSecond)
	r.bytesPerSecond = min(max(r.bytesPerSecond, r.least), r.most)
}

// Next returns the first moment at which more may be sent.
func (r *Rate) Next() time.Duration { return r.paidUntil }

// BytesIn returns how much may be sent in a span of time.
func (r *Rate) BytesIn(span time.Duration) int { return int(r.bytesPerSecond * span.Seconds()) }

// BurstBytes returns how much may be sent at once without forming a queue.
func (r *Rate) BurstBytes() int { return r.BytesIn(burstTime) }

// Spend accounts for bytes that have been sent or asked for.
func (r *Rate) Spend(now time.Duration, bytes int) {
	if now > r.paidUntil+baseMemory { // what was spare then says nothing now
		r.bytesPerSecond = r.first
	}
	cost := time.Duration(float64(bytes) / r.bytesPerSecond * float64(time.Second))
	r.paidUntil = max(r.paidUntil, now-burstTime) + cost
}
