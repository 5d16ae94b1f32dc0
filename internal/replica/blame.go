package replica

import (
	"time"

	"kestrel.example/kestrel/internal/base/timing"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/replica/peers"
)

// Callers' reports on the leader reach package leadership through this file.

// Blame says that the leader, which may be this replica, is not delivering, however well its log commits.
// It makes way for another, unless changes of leader have not been helping.
func (r *Replica) Blame() {
	if !r.suspended {
		r.refresh()
		r.leadership.Blame()
	}
}

// FallShort is [leadership.State.FallShort]. It blames the leader, however much that carries.
func (r *Replica) FallShort() {
	if !r.suspended {
		r.refresh()
		r.leadership.FallShort()
		r.leadership.Blame()
	}
}

// Unanswered says that a site's validator gets no answers from the leader, which may amount to blame.
// If we lead, asking has the sites from which we have lately had requests.
func (r *Replica) Unanswered(site protocol.Site, asking protocol.SiteSet) {
	if !r.suspended {
		r.refresh()
		r.leadership.Unanswered(site, asking)
	}
}

// Unechoed says that the leader does not echo the trials that we pass on to it, which may amount to blame.
func (r *Replica) Unechoed() {
	if !r.suspended {
		r.refresh()
		r.leadership.Unechoed()
	}
}

// SetUnwitnessed says how long the machine has had results that it may not act on until a follower bears them out.
// A leader that has waited longer than a payment may take blames itself; see [Replica.Blame].
func (r *Replica) SetUnwitnessed(waited time.Duration) { r.unwitnessed = waited }

// Prompt reports whether we lead, and no entry has waited long.
func (r *Replica) Prompt() bool {
	return r.leading.Get() && max(r.self.Delay, r.unwitnessed) < peers.CalmInterval
}

// OnTime is [leadership.State.OnTime].
func (r *Replica) OnTime() bool {
	return !r.suspended && r.unwitnessed < timing.Stretch(peers.CalmInterval, 2, r.RoundTrip()) && r.leadership.OnTime()
}

// SetOverdue gives a coordinator's replica its [peers.Heartbeat.Overdue].
func (r *Replica) SetOverdue(overdue protocol.ShardSet) { r.self.Overdue = overdue }

// Overdue returns the shards for which the leader, which may be this replica, has waited too long. A follower that
// reads its heartbeats long after they were sent gets none, or it would go on blaming shards that have long been well.
func (r *Replica) Overdue() protocol.ShardSet {
	if r.self.Leads {
		return r.self.Overdue
	}
	if site, _, known := r.Leader(); known && r.table.Now-r.table.Peers[site].AnsweredAt < timing.Recover+r.slack() {
		return r.table.Peers[site].Overdue
	}
	return 0
}

// TakeEviction returns, once, the site of a leader that this replica has found to be evicted.
func (r *Replica) TakeEviction() (site protocol.Site, evicted bool) {
	if r.suspended {
		return 0, false
	}
	return r.leadership.TakeEviction()
}

// SiteFails reports whether other groups' leaders should leave our site at once. They should if we are [leadership.State.CutOff].
// Gathered ones also go with us as we hand over for our lossy links.
func (r *Replica) SiteFails() bool {
	if r.suspended || !r.self.Voter {
		return false
	}
	return r.leadership.CutOff() || !r.cfg.Spread && r.self.Successor != 0 && r.table.Lossy()
}

// HoldsLeadersBack reports whether we are at the site that gathered leaders prefer, and could not lead now.
func (r *Replica) HoldsLeadersBack() bool {
	if r.cfg.Spread || r.cfg.Ranking[0] != r.cfg.Self.Site {
		return false
	}
	return r.suspended || r.self.Fitness != peers.Willing || !r.self.Ready || r.self.Behind
}

// SiteUnfit is [leadership.State.SiteUnfit].
func (r *Replica) SiteUnfit() {
	if !r.suspended {
		r.refresh()
		r.leadership.SiteUnfit()
	}
}

// NoteQueue says for how long payments have waited at this replica, a coordinator's leader, for room in the logs.
func (r *Replica) NoteQueue(waited time.Duration) {
	if waited > timing.Repeat {
		r.queuesUntil = r.env.Now() + timing.Repeat
	}
	if waited > timing.Failover {
		r.queuesLongUntil = r.queuesUntil
	}
}

// LeaderQueues reports whether payments queue at the leader, which may be this replica, and whether for long.
func (r *Replica) LeaderQueues() (queues, long bool) {
	site, _, known := r.Leader()
	leader := &r.table.Peers[site]
	return known && (r.self.Queues || leader.Queues), r.self.QueuesLong || leader.QueuesLong
}

// NoteBacklog is [leadership.State.NoteBacklog].
func (r *Replica) NoteBacklog(long bool) {
	if !r.suspended {
		r.refresh()
		r.leadership.NoteBacklog(long)
	}
}

// EvictedElsewhere is [leadership.State.EvictedElsewhere].
func (r *Replica) EvictedElsewhere(site protocol.Site, follow bool) {
	if !r.suspended {
		r.refresh()
		r.leadership.EvictedElsewhere(site, follow)
	}
}

// Throughput is [peers.Log.Throughput].
func (r *Replica) Throughput() int { return r.self.Throughput }

// Spread returns [Config.Spread].
func (r *Replica) Spread() bool { return r.cfg.Spread }
