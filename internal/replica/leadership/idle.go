package leadership

import (
	"time"

	"kestrel.example/kestrel/internal/replica/peers"
)

// A group is idle when its leader has had no work for [Config.IdleAfter], and all four
// followers have needed nothing of it for as long. Every replica then says in its heartbeats that
// the next will come later, and the timeouts that wait for it are longer by that pause.
// The first work, or any trouble, ends this at once.

// Work notes that the leader has proposed an entry for which somebody is waiting.
func (s *State) Work() {
	s.look()
	if s.leading != nil {
		s.leading.busyAt = s.view.Now
	}
}

func (s *State) idle() bool {
	v := s.view
	if l := s.leading; l != nil {
		return s.IdleAfter > 0 && l.successor == 0 && v.Now-l.busyAt >= s.IdleAfter
	}
	return s.leaderPause() > 0 && !s.suspectsLeader() && !v.Own.Recovering && !v.Own.CatchingUp
}

// needsNothing reports whether a follower needs nothing of us, its leader.
func (s *leader) needsNothing(p *peers.Peer) bool {
	return s.view.keepsUp(p) && p.Voter && !p.WantsHeartbeats && p.Fitness == peers.Willing
}

// nextTick returns when to take the next sample. In an idle group a follower takes it
// just when it would begin to suspect the leader.
func (s *State) nextTick() time.Duration {
	switch v := s.view; {
	case !s.idle():
		return v.Now + peers.HeartbeatInterval
	case s.leading != nil:
		return v.Now + peers.CalmInterval
	default:
		return v.LeaderHeardAt + s.leaderPause() + suspectAfter
	}
}
