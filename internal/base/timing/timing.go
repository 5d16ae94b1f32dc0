// Package timing names the few lengths of time from which Kestrel derives its timeouts.
//
// A timeout that would have to change with one of these is written as a multiple of it, beside the code that
// uses it. A length that depends on none of them, such as the lifetime of a certificate, is written out.
// No safety argument relies on any length of time.
package timing

import "time"

// These two describe the machines and the network for which Kestrel is tuned.
const (
	// RoundTrip is about how long a sound node at another site takes to answer a small message, on the
	// reference network. Longer ones cost repeats, and never a right answer.
	RoundTrip = 100 * time.Millisecond
	// Tick is the time between a leader's heartbeats, and between a node's looks at its timers.
	Tick = 50 * time.Millisecond
)

// LongestRoundTrip is the longest over which payments go on, however slowly; see docs/guarantees.md.
const LongestRoundTrip = 4 * time.Second

// These two are aims; see docs/guarantees.md.
const (
	// Settle is the longest that a payment may take.
	Settle = 2 * time.Second
	// Recover is the time in which any three sound sites settle payments again, whatever the other two do.
	Recover = 10 * time.Second
)

const (
	// Repeat is how long a small request goes unanswered before it is sent again. Its answer may need a
	// round trip to the group's leader, and then a commit.
	Repeat = 5 * RoundTrip / 2
	// Failover is the time in which a group replaces a lost leader, which must leave its successor time to
	// settle the payments that were waiting. A node that is silent for so long counts as down.
	Failover = Settle / 2
	// GiveUp is how long a validator waits for a group's answer. Nobody waits for a request that is older.
	GiveUp = Settle + Failover
)

// CatchUpFactor is how many seconds the hosts' clocks take to gain one on a log time that is ahead.
// Meanwhile a coordinator holds a ninth more outcomes in memory.
const CatchUpFactor = 10

// Stretch lengthens a timeout that waits for so many round trips, by what each takes beyond [RoundTrip].
// Replicas measure that time for their group, and tell it to whoever probes them.
func Stretch(timeout time.Duration, trips int, measured time.Duration) time.Duration {
	return timeout + time.Duration(trips)*(min(max(measured, RoundTrip), LongestRoundTrip)-RoundTrip)
}

// Backoff returns how long to wait after some failures in a row. That is first after none, and doubles with each, up to most.
func Backoff(first, most time.Duration, failures int) time.Duration {
	wait := first
	for ; failures > 0 && 0 < wait && wait < most; failures-- {
		wait *= 2
	}
	return min(wait, most)
}
