package leadership

import (
	"time"

	"kestrel.example/kestrel/internal/base/timing"
	"kestrel.example/kestrel/internal/replica/peers"
)

// Every replica times the same piece of work, and allows for the share of a core that it gets; see [env.Load]. That compares
// their machines, and load changes none of the figures. A replica is slow if most are clearly quicker, and the leader's
// work would fill much of its time. It is then only [peers.Reluctant]: it hands over if it leads, and is not handed the lead.
// Such a hand-over counts as a failure, so slowness that follows the lead is not chased; see patience.go.
//
// Each replica tells its peers its worst speed of late, and compares theirs with its present one. So among machines that
// are all unsteady none looks quicker than another.
type speed struct {
	steady float64 // falls at once, and rises over steadySpan
	at     time.Duration

	keptUpAt time.Duration // when we were last either quick enough or not busy
	busyAt   time.Duration // when leading would have filled busyShare of our time
	slow     bool
	lags     bool // at the last tick we were both outpaced and busy
}

const (
	// A peer is clearly quicker if it does clearGain times as much. A machine that loses half its time is well beyond that.
	clearGain = 1.4
	// A slow replica with less to do than busyShare delays payments less than a hand-over would.
	busyShare = 1.0 / 3
	// A leader has about leadersWork times a follower's work.
	leadersWork = 3
	steadySpan  = timing.GiveUp
)

// sample is called at each tick.
func (s *speed) sample(v *Input, stalled bool) {
	present, busy := v.Load.Speed, v.Load.Busy
	if stalled && !s.slow && s.keptUpAt == s.at { // one long stall says little of the next moments
		s.keptUpAt = v.Now
	}
	if s.steady == 0 {
		s.steady = present
	}
	s.steady, s.at = min(present, s.steady+(present-s.steady)*min(float64(v.Now-s.at)/float64(steadySpan), 1)), v.Now
	if !v.Own.Leads {
		busy *= leadersWork
	}
	if busy > busyShare {
		s.busyAt = v.Now
	}
	if s.slow { // it stays so until it has been quick, or quiet, for a while
		s.slow = isOutpaced(v, s.steady) && v.Now-s.busyAt < steadyTime
	}
	if s.lags = busy > busyShare && isOutpaced(v, present); !s.slow && !s.lags {
		s.keptUpAt = v.Now
	}
	s.slow = v.Now-s.keptUpAt > peers.CalmInterval
}

// isOutpaced reports whether most of the voters that are up, and at least two, are clearly quicker than some speed.
func isOutpaced(v *Input, speed float64) bool {
	up := func(p *peers.Peer) bool { return p.Voter && v.InTouch(p) }
	quicker := v.Count(func(p *peers.Peer) bool { return up(p) && isQuicker(p, speed) })
	return 2*quicker > v.Count(up)+1
}

// isQuicker is false if either speed is unknown, as that of an earlier release is.
func isQuicker(p *peers.Peer, than float64) bool {
	return than > 0 && float64(p.Speed) > clearGain*than
}
