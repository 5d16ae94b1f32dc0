package leadership

import (
	"time"

	"kestrel.example/kestrel/internal/base/timing"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/replica/peers"
)

// A verdict is how a replica judges its leader, and how fit it finds each site to lead.
type verdict struct {
	*history
	debts   debts
	fitness peers.Fitness // as last given to Step, which leaves out speed and history
	gain    gain
	wasSlow bool // we follow, and are slow; an election has no entries by which to show that this has ended
	lagged  bool // our machine has been outpaced since the leader fell silent

	complaint     uint64 // the term whose leader we find wanting, or 0
	complainUntil time.Duration
	unledAt       time.Duration // since when others have had a leader that we do not hear
	untold        bool          // we have yet to tell other groups of an eviction
}

// gain is how far we have come in catching up, and when that last moved.
type gain struct {
	acked uint64
	at    time.Duration
}

// observeSelf notes whether we are catching up, or slow, or have had a sample delivered.
func (s *verdict) observeSelf() {
	v, last := s.view, &s.lastLeader
	leader := &v.Peers[last.leader]
	if v.Own.Loading && v.Full || v.Own.Fetching || v.Own.Acked > s.gain.acked && v.Own.Acked < max(leader.Commit.Index, leader.PushBase.Index) { // the second may end an uncommitted log that it inherited
		s.gain.at = v.Now
	}
	s.gain.acked = v.Own.Acked
	if leader.Leads && leader.Term == v.Own.Term && leader.Sampled.Has(v.Own.ID.Site()) {
		s.owesSample = false
	}
	s.wasSlow = !v.Own.Leads && (ownTime(v.Own) >= allowance || s.wasSlow && last.over)
	// To let another stand first costs nothing, so in an election a moment's evidence is enough. It then holds, or the turns would keep changing.
	// But what we heard of the others' speeds before a stall is too old for that.
	s.lagged = !s.hasLeader(suspectAfter) && (s.lagged || s.speed.lags) && v.Now-s.stalledAt > timing.Failover
}

// judge takes the samples of a tick.
func (s *verdict) judge() {
	v := s.view
	// The slack of the links counts twice, since an entry that is overtaken costs as many round trips again.
	s.debts.sample(v, s.patience, s.Loaded(), 2*s.slack.agreed+s.slack.disks+noiseWeight*s.noise.at(v.Now), s.stalledAt)
	if !s.othersLed(peers.CalmInterval) || s.HasLeader() || s.stalledAt == v.Now {
		s.unledAt = v.Now
	}
}

func (s *verdict) othersLed(within time.Duration) bool {
	v := s.view
	return v.Count(func(p *peers.Peer) bool { return p.Term == v.Own.Term && p.HasLeader && !p.Leads && v.Heard(p, within) }) > 0
}

// complain makes or withdraws our complaint. It outlasts its cause, so a leader that is late at another moment for each
// follower still gets three. One that nobody hears gets none, since its election is open. We complain only while we could help to replace it.
func (s *verdict) complain() {
	v, last := s.view, &s.lastLeader
	late := last.term == v.Own.Term && v.Leader != 0 && !s.inTenure() && s.debts.isLate(last.leader) && !s.gaining() && (s.hasLeader(leaseTimeout) || s.othersLed(leaseTimeout))
	switch {
	case v.Own.Voter && !v.Own.Recovering && (late || v.Now-s.unledAt > timing.Failover+s.slack.agreed):
		s.complaint, s.complainUntil = v.Own.Term, v.Now+electionTimeout
	case v.Now >= s.complainUntil && (v.Leader != 0 || s.complaint == v.Own.Term): // in the election, our peers may yet have to count it
		s.complaint = 0
	}
}

// gaining reports whether we are behind, and have lately come nearer.
func (s *verdict) gaining() bool {
	own := s.view.Own
	return (own.CatchingUp || own.Loading) && s.view.Now-s.gain.at < timing.Failover
}

// evictionAgreed reports whether three replicas, counting us, complain of the last leader,
// and we have not yet evicted it.
func (s *verdict) evictionAgreed() bool {
	complaints := s.view.Count(func(p *peers.Peer) bool { return p.Complaint == s.lastLeader.term })
	if s.complaint == s.lastLeader.term {
		complaints++
	}
	return s.lastLeader.term != 0 && !s.lastLeader.evicted && complaints >= protocol.Majority
}

// evict demotes the last leader, and ends its term unless that is already over. Every replica
// counts the complaints for itself, the slow leader included, so all of them put it last
// in the election that follows.
func (s *verdict) evict() Decision {
	v, last := s.view, &s.lastLeader
	last.evicted, last.over, s.untold = true, true, true
	s.demote(last.leader, v.Now)
	if v.Own.Term != last.term {
		return Decision{}
	}
	return Decision{Evict, "three followers find the leader at site " + last.leader.String() + " too slow, or do not hear it"}
}

// TakeEviction returns, once, the site of the last leader if it has been evicted.
func (s *verdict) TakeEviction() (site protocol.Site, evicted bool) {
	evicted, s.untold = s.untold && s.lastLeader.evicted, false
	return s.lastLeader.leader, evicted
}

// Doubts reports whether an election is under way or is likely: the leader has fallen silent, or we complain of it.
func (s *verdict) Doubts() bool {
	s.look()
	return !s.hasLeader(suspectAfter+s.slack.agreed) || s.complaint == s.view.Own.Term
}

func (s *verdict) suspectsLeader() bool {
	return !s.hasLeader(suspectAfter) || s.debts[s.lastLeader.leader] > 0
}

// Slow reports whether we follow, and have lately been slow to save or apply an entry.
// A leader's speed is for its followers to judge.
func (s *verdict) Slow() bool {
	s.look()
	return !s.view.Own.Leads && s.view.Own.Delay >= allowance
}

func (s *verdict) ownFitness() peers.Fitness {
	v, fitness := s.view, s.fitness
	switch {
	case v.Hung(&v.Own.Log): // it stands last, even behind those that have failed
		fitness = min(fitness, peers.Deposed)
	case s.owesSample && !v.Own.Leads:
		fitness = min(fitness, peers.Demoted)
	case s.wasSlow, s.speed.slow, s.lagged, s.patience.scatters(s.Config, s.lastLeader, v.Own.ID.Site()):
		fitness = min(fitness, peers.Reluctant)
	}
	return min(fitness, s.fitnessByHistory(v.Own.ID.Site()))
}

// fitnessOf returns what a peer says of itself, or what we know of it if that is worse.
func (s *verdict) fitnessOf(p *peers.Peer) peers.Fitness {
	return min(p.Fitness, s.fitnessByHistory(p.Site))
}

// fitnessByHistory returns how fit a site is, to judge by how it has done lately.
func (s *verdict) fitnessByHistory(site protocol.Site) peers.Fitness {
	switch {
	case s.lastLeader.term != 0 && s.lastLeader.leader == site && !s.hasLeader(leaseTimeout):
		return peers.Deposed
	case s.demoted(site) || s.patience.failed.Has(site) && !s.hasLeader(leaseTimeout):
		return peers.Demoted
	case s.debts.isLate(site):
		return peers.Reluctant
	}
	return peers.Willing
}
