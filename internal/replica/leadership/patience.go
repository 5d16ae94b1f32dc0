package leadership

import "time"

// A change of leader is an experiment, which has helped once the new leader has committed on time for
// settlingTime. Patience counts the changes since one last helped.
//
// After one change the allowance is doubled, since a new leader starts with cold connections. After two,
// the leader is not the likely cause, since at most two sites are faulty. We then put up with any delay
// in its log, and wait longer for its heartbeats, until it settles or demotionTime has passed.
type patience struct {
	changes           int
	changedAt, lateAt time.Duration
}

func (p *patience) changed(now time.Duration) {
	p.changes, p.changedAt, p.lateAt = p.changes+1, now, now
}

// sample is told how long the leader's oldest entry has waited.
func (p *patience) sample(now, delay time.Duration) {
	if delay > electionTimeout {
		p.lateAt = now
	}
	if now-p.lateAt > settlingTime || now-p.changedAt > demotionTime {
		p.changes = 0
	}
}

// excuse returns what counts of the excess of a leader's latency over its allowance. It is also
// told how much longer than a commit of ours the leader's heartbeats take.
func (p patience) excuse(excess, heartbeats time.Duration) time.Duration {
	if p.changes > 1 {
		return heartbeats - longWait
	}
	return excess - time.Duration(p.changes)*allowance
}

// extraWait returns what to add to the timeouts that wait for heartbeats.
func (p patience) extraWait() time.Duration {
	if p.changes > 1 {
		return longWait
	}
	return 0
}
