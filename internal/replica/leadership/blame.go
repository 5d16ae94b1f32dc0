package leadership

import (
	"time"

	"kestrel.example/kestrel/internal/base/timing"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/replica/peers"
)

// blame is what others have said of the leader. Its log may commit on time while its callers wait in vain.
type blame struct {
	*history
	blamedUntil, unechoedUntil time.Duration
	unansweredUntil            [protocol.Sites]time.Duration
	byFewUntil                 time.Duration // the only sites that are asking get no answers, and they are no majority
	unblamedAt                 time.Duration // the last tick without any word
}

// Blame notes word from outside the group that its leader is not delivering.
func (s *blame) Blame() {
	s.look()
	if s.mayBeBlamed() {
		s.blamedUntil = s.view.Now + electionTimeout
	}
}

// Unanswered notes that a site's validator gets no answers from the leader. The fault may be that site's own, and a
// validator cannot make way as another group's leader can. So this counts as blame once three sites say it, since one of those is sound.
// It also does if we lead and no other site is asking, since a needless change then delays nobody; but see [blame.suspects].
func (s *blame) Unanswered(site protocol.Site, asking protocol.SiteSet) {
	s.look()
	if !s.mayBeBlamed() {
		return
	}
	s.unansweredUntil[site] = s.view.Now + timing.GiveUp
	if sites := s.unanswered(); sites.Len() >= protocol.Majority {
		s.Blame()
	} else if s.view.Own.Leads && asking&^sites == 0 {
		s.byFewUntil = s.view.Now + electionTimeout
	}
}

func (s *blame) unanswered() (sites protocol.SiteSet) {
	for site, until := range s.unansweredUntil {
		if s.view.Now < until {
			sites |= protocol.SetOf(protocol.Site(site))
		}
	}
	return sites
}

// suspects returns the sites on whose word alone the leader is blamed. They do not succeed it. If the fault is theirs, they would
// blame each leader in turn, and be content only once they led, which would pass their fault on to all who ask later.
func (s *blame) suspects() protocol.SiteSet {
	if s.borneOut() {
		return 0
	}
	return s.unanswered()
}

// Unechoed notes that the leader loses requests which we get and pass on, or loses its echoes of them. That may be our own
// fault, so it counts as blame once two other followers say it too, or complain of the leader.
func (s *blame) Unechoed() {
	s.look()
	v := s.view
	s.unechoedUntil = v.Now + timing.Failover
	agrees := func(p *peers.Peer) bool {
		return p.Term == v.Own.Term && (p.Unechoed || p.Complaint == p.Term) && v.Heard(p, peers.TouchTimeout)
	}
	if v.Count(agrees) >= protocol.Majority-1 {
		s.Blame()
	}
}

// demoteDeaf is called as a leader makes way. If three followers get requests which it loses, the fourth loses them too.
func (s *blame) demoteDeaf() {
	v := s.view
	if count(v.Own.Unechoed)+v.Count(func(p *peers.Peer) bool { return p.Unechoed }) < protocol.Majority {
		return
	}
	for p := range v.Others {
		if !p.Unechoed {
			s.demote(p.Site, v.Now)
		}
	}
}

// mayBeBlamed is false in a leader's first moments, when any word is about its predecessor.
func (s *blame) mayBeBlamed() bool {
	return s.HasLeader() && s.view.Now-s.patience.changedAt > timing.Stretch(electionTimeout, 2, s.RoundTrip())
}

// OnTime reports whether the group has a leader that reads its messages and commits its log on time. Whoever still waits in vain
// for such a group has a reason to change leaders. A busy leader is for its followers to judge, and a lost majority no change would mend.
func (s *blame) OnTime() bool {
	s.look()
	v, limit := s.view, timing.Stretch(2*allowance, 2, s.RoundTrip())
	echoed := func(p *peers.Peer) bool { return v.Now-p.AnsweredAt < limit+p.Pause()+v.Own.Pause() }
	if v.Own.Leads {
		return v.Own.Delay+v.Load.Backlog < limit && v.Count(echoed) > 0
	}
	leader := &v.Peers[v.Leader.Site()]
	return s.HasLeader() && leader.Delay+leader.Backlog < limit && echoed(leader)
}

// CutOff reports whether we have just lost all four peers, or they us, for longer than a blackout that is put up with. The
// leaders of other groups at our site then probably cannot work with ours, and need not wait in vain to learn that.
func (s *blame) CutOff() bool {
	s.look()
	v, silence := s.view, s.stretch(peers.CalmInterval+peers.HeartbeatInterval)
	heard := func(within time.Duration) bool {
		return v.Count(func(p *peers.Peer) bool { return v.Heard(p, within) && p.Held < within+leaseTimeout }) > 0
	}
	return !heard(silence) && heard(silence+timing.Failover) && !s.stalled() && v.Now-s.stalledAt > silence
}

// hasWord reports whether we have just had such word, or a peer has.
func (s *blame) hasWord() bool { return s.view.Now < s.byFewUntil || s.borneOut() }

// blamed is [blame.hasWord], unless the load explains it. Load delays answers, but only a fault withholds them for longer than a payment may take.
func (s *blame) blamed() bool {
	return s.hasWord() && (!s.Loaded() || s.view.Now-s.unblamedAt > timing.Settle)
}

// borneOut is [blame.blamed] without the word of a few validators.
func (s *blame) borneOut() bool {
	v := s.view
	current := func(p *peers.Peer) bool { return p.Term == v.Own.Term && v.Heard(p, leaseTimeout) }
	return v.Now < s.blamedUntil || v.Count(func(p *peers.Peer) bool { return p.Blames && current(p) }) > 0 ||
		v.Count(func(p *peers.Peer) bool { return p.Unechoed && current(p) }) >= protocol.Majority
}
