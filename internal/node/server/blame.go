package server

import (
	"time"

	"kestrel.example/kestrel/internal/base/timing"
	"kestrel.example/kestrel/internal/protocol"
)

// A leader can commit its log on time, and yet lose one sort of request or answer. Only those who wait for it
// can tell, so they blame it, and it makes way. This file takes their word, and gives the two excuses that
// keep them from blaming a sound leader: that it has their request and is not done, and that the group has no leader.

// heldAfter is how long a leader has a request before it says so. That is well before the validator tries another way.
const heldAfter = timing.Repeat

// An asker is a validator, as the leader knows it.
type asker struct {
	askedAt   time.Duration // when its last request came
	owedSince time.Duration // when the first came after our last answer, or zero
}

// noteRequest leaves out what a validator sends without waiting for an answer. An auditor is asking, but is owed nothing, since it is answered at once.
func (s *Server) noteRequest(from protocol.Node, request protocol.Message) {
	if orders, ok := request.(*protocol.Orders); ok && len(orders.Prepares) > 0 || request.Kind() == protocol.KindMoveOrder {
		s.busyUntil = s.env.Now() + timing.GiveUp
		if from.Role == protocol.Coordinator {
			s.callers[from.Group] = caller{askingUntil: s.busyUntil, blamesUntil: s.callers[from.Group].blamesUntil}
		}
	}
	if kind := request.Kind(); from.Role != protocol.Validator || kind == protocol.KindAuditEnd || kind == protocol.KindPlacementAsk {
		return
	}
	a := s.askers[from]
	if a.askedAt = s.env.Now(); a.owedSince == 0 && request.Kind() != protocol.KindAuditBegin {
		a.owedSince = a.askedAt
	}
	s.askers[from] = a
}

func (s *Server) noteSent(to protocol.Node, kind protocol.Kind) {
	if kind == protocol.KindMoveOrder {
		s.busyUntil = s.env.Now() + timing.GiveUp
	}
	if a := s.askers[to]; a.owedSince != 0 && kind != protocol.KindAuditBegun && kind != protocol.KindPlacement && kind != protocol.KindView {
		s.askers[to] = asker{askedAt: a.askedAt}
	}
}

// holdsRequestOf reports whether a validator's silence is our own doing, as when it asks about a coin that is locked.
func (s *Server) holdsRequestOf(validator protocol.Node) bool {
	a, now := s.askers[validator], s.env.Now()
	return a.owedSince != 0 && now-a.owedSince > heldAfter && now-a.askedAt < timing.GiveUp
}

// askingSites returns those from which we have lately had a request. A shard's payments may be any site's, and a move of ranges is everyone's concern.
func (s *Server) askingSites() (sites protocol.SiteSet) {
	if s.env.Now() < s.busyUntil {
		return 1<<protocol.Sites - 1
	}
	for validator, a := range s.askers {
		if s.env.Now()-a.askedAt < timing.GiveUp {
			sites |= protocol.SetOf(validator.Site)
		}
	}
	return sites
}

// unechoed is the largest of the validators' trials that this follower has been passing on, and of which it has seen no echo. The probe of one that has lost the leader counts as the smallest.
type unechoed struct {
	term          uint64
	bytes         int
	since, lastAt time.Duration
}

// notePassedOn bears out a validator whose trials we get, and the leader does not echo. The fault is then not at that
// validator's site, so one payment is enough to move a leader, however many other requests it answers.
func (s *Server) notePassedOn(from protocol.Node, request protocol.Message) {
	trial, tried := protocol.TrialOf(request)
	_, term, led := s.replica.Leader()
	if probe, ok := request.(*protocol.Probe); ok {
		tried = probe.Lost
	}
	if !led || !tried || from.Role != protocol.Validator {
		return
	}
	u, now := &s.unechoed, s.env.Now()
	if u.term != term || now-u.lastAt > timing.Stretch(timing.Failover, 2, s.replica.RoundTrip()) {
		*u = unechoed{term: term, since: now}
	}
	if trial.Bytes < u.bytes {
		return
	}
	if u.bytes, u.lastAt = trial.Bytes, now; now-u.since > timing.Stretch(timing.Failover, 4, s.replica.RoundTrip()) {
		s.replica.Unechoed()
	}
}

func (s *Server) notePassedBack(frame []byte) {
	if protocol.KindOf(frame) == protocol.KindLeading && len(frame) > s.unechoed.bytes {
		s.unechoed = unechoed{}
	}
}

func (s *Server) takeBlame(from protocol.Node, blamedTerm uint64) {
	switch leader, term, led := s.replica.Leader(); {
	case blamedTerm != 0 && blamedTerm < term: // that leader has gone
	case !led && from.Role == s.Self.Role:
		s.sendDirect(from, &protocol.Leading{Site: s.Self.Site})
	case from.Role == s.Self.Role:
		s.sendDirect(from, &protocol.Leading{Site: leader, Term: term})
		s.replica.Blame()
	case from.Role == protocol.Coordinator && s.Self.Role == protocol.Shard:
		if s.halfBlame(from.Group) {
			s.replica.Blame()
		}
	case from.Role != protocol.Validator:
		s.replica.Blame()
	default:
		s.replica.Unanswered(from.Site, s.askingSites())
	}
}

// A caller is a coordinator, as a shard's replica knows it.
type caller struct{ askingUntil, blamesUntil time.Duration }

// halfBlame takes a coordinator's blame, and reports whether half of them now blame this shard's leader. One that alone waits in vain
// is probably at fault itself, and moves only its own leader. Only the shard's leader knows which have no payments for it, and leaves those out.
func (s *Server) halfBlame(from uint16) bool {
	now := s.env.Now()
	s.callers[from] = caller{askingUntil: now + timing.GiveUp, blamesUntil: now + timing.Failover}
	asking, blaming := 0, 0
	for _, group := range s.topology.Coordinators {
		c := s.callers[group]
		if now < c.askingUntil || !s.Leads() {
			asking++
		}
		if now < c.blamesUntil {
			blaming++
		}
	}
	return blaming > 0 && 2*blaming >= asking
}

// takeExcuse notes that a group of our role has no leader. Its replica at our own site may merely share our fault.
// One at another site may be cut off from its peers, so a replica that does hear a leader outweighs it.
func (s *Server) takeExcuse(from protocol.Node, m *protocol.Leading) {
	if m.Term != 0 {
		s.excusedUntil, s.refutedUntil = 0, s.env.Now()+timing.Repeat
	} else if from.Site != s.Self.Site && s.env.Now() >= s.refutedUntil {
		s.excusedUntil = s.env.Now() + timing.GiveUp
	}
}

// blame tells all replicas of some groups that they do not answer. We may blame ourselves for that too, unless one has no leader to answer,
// or we are not yet in the map, so that nobody listens to us.
func (s *Server) blame(groups []protocol.Node, ourselves bool) {
	for _, group := range groups {
		for site := range protocol.Site(protocol.Sites) {
			s.sendDirect(group.At(site), &protocol.Probe{Blames: true})
		}
	}
	if ourselves && s.topology.Has(s.Self) && s.env.Now() >= s.excusedUntil {
		s.replica.Blame()
	}
}

// keepLeadersTogether has other groups leave a site together with ours, and return to the preferred one only with it.
// Nearly every payment needs several groups, so changes of leader cost one pause if they coincide, and one each if they follow one another.
func (s *Server) keepLeadersTogether() {
	switch site, evicted := s.replica.TakeEviction(); {
	case evicted:
		s.tellOwnSite(&protocol.Evicted{Site: site})
	case s.replica.SiteFails() && s.failsTimer.Due(s.env.Now(), timing.Tick):
		s.tellOwnSite(&protocol.Evicted{Site: s.Self.Site, SiteFails: true})
	case s.replica.HoldsLeadersBack() && s.unfitTimer.Due(s.env.Now(), timing.Failover/2):
		s.replica.SiteUnfit()
		s.tellOwnSite(&protocol.Evicted{Site: s.Self.Site, Unfit: true})
	}
}

// tellOfBacklog lets all groups know that payments queue at this coordinator, since their leaders then carry more than usual.
func (s *Server) tellOfBacklog() {
	queues, long := s.replica.LeaderQueues()
	timer := &s.backlogTimer
	if long {
		timer = &s.longBacklogTimer
	}
	if queues && timer.Due(s.env.Now(), timing.Failover) {
		s.replica.NoteBacklog(long)
		s.tellOwnSite(&protocol.Evicted{Site: s.Self.Site, Unfit: true, Backlog: true, Long: long})
	}
}

// FallShort has a coordinator's leader make way, since its link carries far less than the group is rated for.
// Gathered leaders share that link, and have been hidden by it, so they go too.
func (s *Server) FallShort() {
	if s.replica.FallShort(); !s.replica.Spread() && s.failsTimer.Due(s.env.Now(), timing.Tick) {
		s.tellOwnSite(&protocol.Evicted{Site: s.Self.Site, SiteFails: true, Backlog: true})
	}
}

// tellOwnSite sends a notice to the other groups' replicas. Spread groups of one role have nothing to do with each other's leaders.
func (s *Server) tellOwnSite(m *protocol.Evicted) {
	if !s.topology.Has(s.Self) {
		return
	}
	for _, node := range s.topology.Nodes(protocol.Coordinator, protocol.Shard) {
		if protocol.KindEvicted.Allowed(s.Self, node) && (node.Role != s.Self.Role || !s.replica.Spread()) {
			s.sendDirect(node, m)
		}
	}
}

func (s *Server) takeEviction(from protocol.Node, m *protocol.Evicted) {
	switch {
	case m.Backlog && m.Unfit:
		s.replica.NoteBacklog(m.Long)
	case m.Unfit:
		s.replica.SiteUnfit()
	case !m.SiteFails:
		s.replica.EvictedElsewhere(m.Site, from.Role == protocol.Coordinator && !s.replica.Spread())
	case s.Leads() && m.Backlog:
		s.replica.FallShort()
	case s.Leads():
		s.replica.Blame()
	}
}
