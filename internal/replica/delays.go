package replica

import (
	"time"

	"kestrel.example/kestrel/internal/base/timing"
)

// These are the times that a replica measures for its callers, who set their windows and timeouts by them.

// IdleTrip is [peers.Table.IdleTrip].
func (r *Replica) IdleTrip() time.Duration { return r.table.IdleTrip(&r.self) }

// FollowerTrip is [peers.Table.FollowerTrip].
func (r *Replica) FollowerTrip() time.Duration { return r.table.FollowerTrip() }

// QuickestTrip is [peers.Table.QuickestTrip].
func (r *Replica) QuickestTrip() time.Duration { return r.table.QuickestTrip() }

// Queued returns how much longer a leader's entries take than they would in an idle log. Its round
// trips count too, and the time for which requests wait before they are entries.
func (r *Replica) Queued() time.Duration {
	return min(max(r.status.CommitTime, r.self.Delay, r.table.FollowerTrip()+r.load.Backlog, r.IdleTrip())-r.IdleTrip(), timing.GiveUp)
}

// RoundTrip returns the time of a majority's round trip and a write, or [timing.RoundTrip] if that is longer.
func (r *Replica) RoundTrip() time.Duration { return max(r.measuredTrip(), timing.RoundTrip) }

func (r *Replica) measuredTrip() time.Duration {
	if r.suspended {
		return 0
	}
	return r.leadership.RoundTrip()
}
