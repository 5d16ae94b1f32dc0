package leadership

import (
	"time"

	"kestrel.example/kestrel/internal/base/timing"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/replica/peers"
)

// A clock is the replica's input, and what it has measured of its own stalls and of the group's round trips.
type clock struct {
	input func() Input
	view  *Input // the latest

	// A tick is a step in which we sample the peers' latencies. The Raft library is never ticked.
	tickAt    time.Duration    // when the next tick is due
	stalls    [3]time.Duration // how late the last ticks were; we report the least, since one late tick means nothing
	stalledAt time.Duration    // when a stall of this replica last ended
	// loneStallAt is the same for a stall that followed a longer time of running. The others are the replica's usual state, and so part of its round trips.
	loneStallAt time.Duration
	slack       slack
	noise       noise
	speed       speed
}

// look takes a fresh input. Every exported method that reads the input begins with it.
func (s *clock) look() { *s.view = s.input() }

// tick takes the samples of a tick that is due.
func (s *clock) tick(next time.Duration) {
	v := s.view
	s.speed.sample(v)
	if s.stalled() {
		if s.tickAt-s.stalledAt >= min(v.Now-s.tickAt, timing.Failover) {
			s.loneStallAt = v.Now
		}
		s.stalledAt = v.Now
		s.noise.add(v.Now-s.tickAt, v.Now)
	}
	s.stalls = [...]time.Duration{min(v.Now-s.tickAt, peers.HeartbeatInterval), s.stalls[0], s.stalls[1]}
	s.tickAt = next
	s.slack.sample(v, s.loneStallAt)
}

// stalled reports whether the tick that is due is so late that we must have been stopped.
func (s *clock) stalled() bool { return s.view.Now-s.tickAt >= suspectAfter }

func (s *clock) reach() (sites protocol.SiteSet) {
	for p := range s.view.Others {
		if s.view.InTouch(p) {
			sites |= protocol.SetOf(p.Site)
		}
	}
	return sites
}

// fifthSite returns the time to allow for the slowest site, if all five must take part.
func fifthSite(v *Input) (longest time.Duration) {
	if v.allFive() {
		for p := range v.Others {
			longest = max(longest, v.Now-p.AnsweredAt+p.WriteTime)
		}
	}
	return 2 * longest
}
