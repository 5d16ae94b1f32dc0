package replica

import (
	"time"

	"kestrel.example/kestrel/internal/timing"
)

// These are the times that a replica measures for its callers, who set their windows and timeouts by them.

// SharedDelay is [peers.Table.SharedDelay].
func (r *Replica) SharedDelay() time.Duration { return r.table.SharedDelay() }

// RoundTrip returns the time of a majority's round trip and a write, or [timing.RoundTrip] if that is longer.
func (r *Replica) RoundTrip() time.Duration { return max(r.measuredTrip(), timing.RoundTrip) }

func (r *Replica) measuredTrip() time.Duration {
	if r.suspended {
		return 0
	}
	return r.leadership.RoundTrip()
}

// Queued returns how much longer a leader's oldest entry has waited than it would in an idle log.
// What delays all replicas alike, as when their machines are short of cores, does not count.
func (r *Replica) Queued() time.Duration {
	t, own := &r.table, &r.self
	if !own.Leads || own.Delay == 0 {
		return 0
	}
	return min(max(own.Delay-t.LeastTrip()-2*t.MajorityWriteTime(&own.Log)-2*t.SharedDelay(), 0), timing.GiveUp)
}
