package leadership

import "kestrel.example/kestrel/internal/replica/peers"

// Every length of time in this package is here, as a multiple of one of the two in package peers.
const (
	// A beat is the time between a leader's heartbeats.
	beat = peers.HeartbeatInterval
	// suspectAfter is the leader's silence after which a follower wants fresh heartbeats from all.
	// A replica whose own timer is that late counts as having been stalled.
	suspectAfter = 2 * beat
	// allowance is how much longer than us a peer may take over an entry; see lateness.go.
	allowance = 3 * beat
	// electionTimeout is the leader's silence after which the first candidate stands. It outlasts a
	// heartbeat and a stall of TCP together. It is also each candidate's lead over the next, the time
	// that a first round of voting has to finish, and the time that a named successor has to stand.
	electionTimeout = 6 * beat
	// leaseTimeout is how long after hearing its leader a follower ignores pre-votes. It is shorter than
	// electionTimeout, because followers do not hear the leader's last word at the same time. It is also how long
	// a peer may be silent before it loses its turn, and a leader lack a majority. No read relies on this lease.
	leaseTimeout = electionTimeout - beat
	// lateDebt is the sum of excesses that makes a peer late; see lateness.go.
	lateDebt = 16 * beat

	// longWait is the wait after which a peer counts as stuck, and is no longer waited for.
	longWait = peers.TouchTimeout
	// settlingTime is how long a new leader must commit on time to show that the change has helped.
	settlingTime = 2 * longWait
	// commitTimeout is how long a leader with entries waiting may make no progress.
	commitTimeout = 7 * longWait / 2
	// maxSlack bounds what slow links add to a timeout, and so to a real failover; see slack.go.
	maxSlack = 6 * longWait
	// steadyTime is how long a better site must be well before it is handed the leadership.
	steadyTime = 10 * longWait
	// demotionTime is how long a failure is held against a site, or against changing the leader.
	demotionTime = 3 * steadyTime
)
