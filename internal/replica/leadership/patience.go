package leadership

import (
	"time"

	"kestrel.example/kestrel/internal/protocol"
)

// A change of leader is an experiment, which has helped once the new leader has settled: it has committed on
// time for settlingTime. After a failure its allowance is doubled until then, since it starts with a backlog.
//
// If a leader fails, and so does its successor before it has settled, the cause is probably not in the leaders,
// since at most two sites are faulty. So we put up with any delay in the log of a leader at a third site,
// and wait longer for its heartbeats, until it settles or demotionTime has passed.
type patience struct {
	failures          int              // of leaders, since one settled
	failed            protocol.SiteSet // their sites
	untried           bool             // the present leader is at none of those
	changedAt, lateAt time.Duration
}

func (p *patience) changed(now time.Duration, from leaderTerm, to protocol.Site) {
	if from.term != 0 && !from.planned {
		p.failures, p.failed = p.failures+1, p.failed|protocol.SetOf(from.leader)
	}
	p.untried, p.changedAt, p.lateAt = !p.failed.Has(to), now, now
}

// sample is told whether the leader is now taking longer than its plain allowance.
func (p *patience) sample(now time.Duration, late bool) {
	if late {
		p.lateAt = now
	}
	if now-p.lateAt > settlingTime || now-p.changedAt > demotionTime {
		p.failures, p.failed = 0, 0
	}
}

// excuse returns what counts of the excess of a leader's latency over its allowance. It is also
// told how much longer than a commit of ours the leader's heartbeats take.
func (p patience) excuse(excess, heartbeats time.Duration) time.Duration {
	if p.failures > 1 && p.untried {
		return heartbeats - longWait
	}
	return excess - time.Duration(p.failures)*allowance
}

// extraWait returns what to add to the timeouts that wait for heartbeats.
func (p patience) extraWait() time.Duration {
	if p.failures > 1 {
		return longWait
	}
	return 0
}
