package leadership

import (
	"kestrel.example/kestrel/internal/base/timing"
	"kestrel.example/kestrel/internal/replica/peers"
)

// These are the lengths of time that are this package's own. It also uses two of package timing. Whatever has lasted for
// Failover is stuck, and no longer waited for. A new leader has Settle in which to show that the change has helped.
const (
	// suspectAfter is the leader's silence after which a follower wants fresh heartbeats from all.
	// A replica whose own timer is that late counts as having been stalled.
	suspectAfter = 2 * peers.HeartbeatInterval
	// electionTimeout is the leader's silence after which the first candidate stands. It outlasts a
	// heartbeat and a stall of TCP together. It is also each candidate's lead over the next, the time
	// that a first round of voting has to finish, and the time that a named successor has to stand.
	electionTimeout = 6 * peers.HeartbeatInterval
	// wakingTime is how much longer the gap between two heartbeats may be, before votes are asked for. So a leader whose
	// frames all become electionTimeout later is never taken for a silent one, and is evicted with the others at its site.
	wakingTime = peers.HeartbeatInterval + 2*watchInterval
	// leaseTimeout is how long after hearing its leader a follower ignores pre-votes. It is shorter than
	// electionTimeout, because followers do not hear the leader's last word at the same time. It is also how long
	// a peer may be silent before it loses its turn, and a leader lack a majority. No read relies on this lease.
	leaseTimeout = electionTimeout - peers.HeartbeatInterval
	// allowance is how much longer than us a peer may take over an entry, and
	// lateDebt is the sum of excesses that makes it late; see lateness.go.
	allowance = 3 * peers.HeartbeatInterval
	lateDebt  = 16 * peers.HeartbeatInterval
	// commitTimeout is how long a leader with entries waiting may make no progress.
	commitTimeout = 7 * timing.Failover / 2
	// maxSlack bounds what slow links add to a timeout, and so to a real failover; see slack.go.
	maxSlack = 6 * timing.Failover
	// StopWait is how long a leader that is stopping waits for the next site in the ranking to become fit.
	StopWait = 2 * timing.Settle
	// steadyTime is how long a better site must be well before it is handed the leadership.
	steadyTime = timing.Recover
	// demotionTime is how long a failure is held against a site, or against changing the leader.
	demotionTime = 3 * steadyTime
)
