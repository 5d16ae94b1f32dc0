package leadership

import (
	"slices"
	"time"

	"kestrel.example/kestrel/internal/base/timing"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/replica/peers"
)

// A history is what a replica remembers of its group's leaders.
type history struct {
	*clock
	Config
	lastLeader   leaderTerm // the last term known to have had a leader
	patience     patience
	backlog      backlog
	tenure       tenure
	demotedUntil [protocol.Sites]time.Duration // a site has failed as the leader, and stands last until then
	unfitUntil   [protocol.Sites]time.Duration // a site has handed over to a fitter one, which is remembered until then
	// owesSample says that we have failed as the leader, and no [peers.Sample] of ours has arrived since. Time alone mends nothing,
	// and a follower sends only small frames, so a site that loses large ones would otherwise pass for sound until it led again.
	owesSample bool
	handBacks  int // to the preferred site, since it last kept the leadership for long
}

// A leaderTerm is a term and its leader.
type leaderTerm struct {
	term    uint64
	leader  protocol.Site
	heardAt time.Duration
	pause   time.Duration // by how much it then said that its next heartbeat would be late; see idle.go
	over    bool          // we have heard that it has ended
	evicted bool
	follows bool // another group's leader at its site has been evicted, and it is to go too
	planned bool // its leader has named a successor
	slow    bool // and said that it was slow; see speed.go
}

// settle is told whether the leader is now behind, or blamed.
func (s *history) settle(late bool) {
	v, last := s.view, &s.lastLeader
	s.patience.sample(v, late)
	s.patience.sampleSpeed(v.Now, s.speed.slow || s.speed.outpacedFor > 0)
	s.backlog.sample(v.Now, float64(s.leaderThroughput()), v.Now-s.patience.changedAt < timing.Settle)
	s.tenure.sample(v.Now < s.backlog.until || s.leaderBacklog() > timing.Repeat, s.patience.changes == 0 && v.Now >= s.backlog.longUntil)
	if s.rank(last.leader) == 0 && v.Now-s.patience.changedAt > demotionTime+s.probation() {
		s.handBacks = 0
	}
}

// HasLeader reports whether we lead, or have lately heard from the leader.
func (s *history) HasLeader() bool {
	s.look()
	return s.hasLeader(s.stretch(electionTimeout))
}

func (s *history) hasLeader(within time.Duration) bool {
	v := s.view
	return v.Own.Leads || v.Leader != 0 && v.Now-v.LeaderHeardAt < s.leaderPause()+within
}

// leaderIsSlow reports whether the last leader, who may be ourselves, says that its machine is slow.
func (s *history) leaderIsSlow() bool {
	v, site := s.view, s.lastLeader.leader
	return site == v.Own.ID.Site() && s.speed.slow || v.Peers[site].Slow
}

func (s *history) leaderThroughput() int {
	if v := s.view; !v.Own.Leads {
		return v.Peers[s.lastLeader.leader].Throughput
	}
	return s.view.Own.Throughput
}

// leaderBacklog returns how long messages wait for the leader to read them.
func (s *history) leaderBacklog() time.Duration {
	if v := s.view; !v.Own.Leads {
		return v.Peers[s.lastLeader.leader].Backlog
	}
	return s.view.Load.Backlog
}

// leaderPause returns the pause that our leader has announced.
func (s *history) leaderPause() time.Duration {
	v := s.view
	if p := &v.Peers[v.Leader.Site()]; v.Leader != 0 && p.Leads && p.Term == v.Own.Term {
		return p.Pause()
	}
	return 0
}

func (s *history) demote(site protocol.Site, failedAt time.Duration) {
	s.demotedUntil[site] = max(s.demotedUntil[site], failedAt+demotionTime)
	s.owesSample = s.owesSample || site == s.view.Own.ID.Site()
}

func (s *history) demotedFor(site protocol.Site) time.Duration {
	return max(s.demotedUntil[site]-s.view.Now, 0)
}

func (s *history) demoted(site protocol.Site) bool { return s.view.Now < s.demotedUntil[site] }

// probation returns how long the preferred site must be well before it is handed back the
// leadership. That doubles each time, for a site that keeps losing it again.
func (s *history) probation() time.Duration {
	return timing.Backoff(steadyTime, peers.Never, s.handBacks)
}

// stretch returns a timeout with what slack and patience add to it. So stretch(0) is that addition alone.
func (s *history) stretch(timeout time.Duration) time.Duration {
	return timeout + s.slack.agreed + s.patience.extraWait()
}

// inTouch is [peers.Table.InTouch] with its timeout stretched.
func (s *history) inTouch(p *peers.Peer) bool {
	return s.view.Now-p.AnsweredAt < s.stretch(peers.TouchTimeout)
}

func (s *history) rank(site protocol.Site) int { return slices.Index(s.Ranking[:], site) }
