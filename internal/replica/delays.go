package replica

import "time"

// These are the times that a replica measures for its callers, who set their windows and timeouts by them.

// SharedDelay is [peers.Table.SharedDelay].
func (r *Replica) SharedDelay() time.Duration { return r.table.SharedDelay() }

// RoundTrip is [leadership.State.RoundTrip].
func (r *Replica) RoundTrip() time.Duration {
	if r.suspended {
		return 0
	}
	return r.leadership.RoundTrip()
}
