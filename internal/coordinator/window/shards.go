package window

import (
	"math"
	"math/bits"
	"time"

	"kestrel.example/kestrel/internal/base/timing"
)

// Among many shards, some are always slow or between leaders. Their payments wait in the queue while the others pass. They hold no credit
// meanwhile, so they need a bound of their own. But if most payments wait, the whole cluster is overloaded, and that is what credit is for.

const (
	// usualHashes is how many hashes a payment has, for guessing what part of the load touches a shard.
	usualHashes = 4
	// mostLag is how much of their expected load may wait for the shards that lag. Any more would be given up before it started.
	mostLag = timing.GiveUp / 2
)

// partOn returns about what part of the load touches any of so many shards.
func (q *Queue[T]) partOn(shards int) float64 {
	return 1 - math.Pow(max(1-float64(shards)/float64(min(max(q.conditions.Shards, 1), 63)), 0), usualHashes)
}

// silent returns the shards that have long owed a vote.
func (q *Queue[T]) silent(now time.Duration) (shards Paths) {
	for at := 1; at < len(q.paths); at++ {
		if p := &q.paths[at]; p.flights > 0 && now-p.landedAt > standsAfter+2*q.conditions.IdleTrip {
			shards |= 1 << at
		}
	}
	return shards
}

// lagging returns the shards for which payments have lately had to wait, unless most payments touch one of those.
func (q *Queue[T]) lagging(now time.Duration) (shards Paths) {
	for at := 1; at < len(q.paths) && q.holding; at++ {
		if now-q.paths[at].heldAt <= standsAfter {
			shards |= 1 << at
		}
	}
	if q.partOn(bits.OnesCount64(uint64(shards))) > 0.5 {
		return 0
	}
	return shards
}

// Overflowing returns the shards that lag, if too much waits for them. New payments that touch them should be refused.
func (q *Queue[T]) Overflowing(now time.Duration) Paths {
	shards, bytes := q.lagging(now), 0
	for i := range q.parcels {
		if !q.parcels[i].deferred {
			bytes += q.parcels[i].bytesOn(shards)
		}
	}
	if float64(bytes) <= q.partOn(bits.OnesCount64(uint64(shards)))*float64(q.Expected())*mostLag.Seconds() {
		return 0
	}
	return shards
}

// bytesOn returns the size of the payments that take any of some paths.
func (p *parcel[T]) bytesOn(paths Paths) (bytes int) {
	for i := 0; paths != 0 && i < len(p.payments); i++ {
		if p.payments[i].Paths&paths != 0 {
			bytes += p.payments[i].Bytes
		}
	}
	return bytes
}
