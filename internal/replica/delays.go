package replica

import "time"

// These are the times that a replica measures for its callers, who set their windows and timeouts by them.

// SharedDelay is [peers.View.SharedDelay].
func (r *Replica) SharedDelay() time.Duration { return r.view.SharedDelay() }

// RoundTrip is [leadership.State.RoundTrip].
func (r *Replica) RoundTrip() time.Duration {
	if r.suspended {
		return 0
	}
	return r.leadership.RoundTrip()
}
