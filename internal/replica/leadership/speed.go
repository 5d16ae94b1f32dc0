package leadership

import (
	"time"

	"kestrel.example/kestrel/internal/base/timing"
	"kestrel.example/kestrel/internal/replica/peers"
)

// Every replica times the same piece of work, and allows for the share of a core that it gets; see [env.Load]. That compares
// their machines, whatever the load, while those have cores to spare. A replica is slow if most are clearly quicker, and the leader's
// work would fill much of its time. It is then only [peers.Reluctant]: it hands over if it leads, and is not handed the lead.
//
// Each replica tells its peers its worst speed of late, and compares theirs with its present one. So among machines that
// are all unsteady none looks quicker than another.
//
// On a machine that is short of cores, a replica waits longer for them once it leads. So it tells no speed, and outpaces nobody.
// A container's quota does the same unseen. So one that was slow as the leader goes on
// telling that speed for a time, which doubles when that happens again. One that stays slow as a follower
// was not slowed by the lead, and tells its true speed. Otherwise two such spells would leave too few peers to outpace a third leader. See also [patience.sampleSpeed].
type speed struct {
	steady float64 // falls at once, and rises over steadySpan
	at     time.Duration

	ledSlowly bool          // at the last tick
	slowTerms int           // that we have lately ended so
	ledAt     time.Duration // when it last led
	heldUntil time.Duration // steady does not rise before

	busyAt      time.Duration // when leading would have filled busyShare of our time
	wokeAt      time.Duration // from the last long stall
	outpacedFor time.Duration // grows while we are both busy and outpaced, and otherwise shrinks
	slow        bool
	lags        bool // at the last tick most were clearly quicker, or a little while we were busy; here a second stop counts
}

const (
	// A peer is clearly quicker if it does clearGain times as much. Sound ones do 1.6 times as much as one that loses half its time.
	clearGain, slightGain = 1.3, 1.15
	// A slow replica with less to do than busyShare delays payments less than a hand-over would.
	busyShare = 1.0 / 3
	// A host takes its share in small pieces, which delay nothing until the work fills more than fullShare of the time.
	fullShare = 3.0 / 4
	// A leader has about leadersWork times a follower's work.
	leadersWork = 3
	steadySpan  = timing.GiveUp
	longestHold = 8 * demotionTime
	// A stop shows only if the replica has work. So one whose leader has just fallen silent wakes every watchInterval, to learn before its turn whether it lags.
	watchInterval = peers.HeartbeatInterval / 10
)

// sample is called at each tick.
func (s *speed) sample(v *Input) {
	present, share, passed := v.Load.Speed, v.Load.Busy, v.Now-s.at
	kept := keptSpeed(v)
	if s.steady == 0 {
		s.steady = kept
	}
	if s.ledSlowly && !v.Own.Leads {
		if v.Now > s.heldUntil+longestHold {
			s.slowTerms = 0
		}
		s.heldUntil, s.slowTerms = v.Now+timing.Backoff(demotionTime, longestHold, s.slowTerms), s.slowTerms+1
	}
	if v.Own.Leads {
		s.ledAt = v.Now
	} else if v.Now-s.ledAt > timing.Settle && s.outpacedFor == peers.CalmInterval {
		s.heldUntil, s.slowTerms = 0, 0
	}
	if v.Now >= s.heldUntil {
		s.steady += (kept - s.steady) * min(float64(passed)/float64(steadySpan), 1)
	}
	s.steady, s.at = min(s.steady, kept), v.Now
	if !v.Own.Leads {
		share *= leadersWork
	}
	busy := share > busyShare
	if busy {
		s.busyAt = v.Now
	}
	if share > fullShare {
		present = kept
	}
	withStops := present * (1 - v.Load.Stopped)
	s.lags = isOutpaced(v, clearGain*withStops) || busy && isOutpaced(v, slightGain*withStops)
	if passed > timing.Failover/2 { // an outage, which says little of the next moments
		s.wokeAt = v.Now
	}
	if passed = min(passed, suspectAfter); !busy || !isOutpaced(v, clearGain*present) || v.Now-s.wokeAt < timing.Failover {
		passed = -passed
	}
	s.outpacedFor = min(max(s.outpacedFor+passed, 0), peers.CalmInterval)
	stillSlow := s.slow && isOutpaced(v, clearGain*s.steady) && v.Now < max(s.busyAt+steadyTime, s.heldUntil) // until it has been quick, or quiet, for a while
	s.slow = s.outpacedFor == peers.CalmInterval || stillSlow
	s.ledSlowly = s.slow && v.Own.Leads
}

// keptSpeed returns our speed, less what the machine's host takes.
func keptSpeed(v *Input) float64 { return v.Load.Speed * (1 - v.Load.Stolen) }

// told returns [peers.Leadership.Speed].
func (s *speed) told(v *Input) int {
	if v.Load.MachineFull {
		return 0
	}
	return int(s.steady)
}

// isOutpaced reports whether most of the voters that are up, counting us, exceed some speed.
func isOutpaced(v *Input, speed float64) bool {
	up := func(p *peers.Peer) bool { return p.Voter && v.InTouch(p) }
	return 2*v.Count(func(p *peers.Peer) bool { return up(p) && exceeds(p, speed) }) > v.Count(up)+1
}

// exceeds is false if either speed is unknown, as that of an earlier release is.
func exceeds(p *peers.Peer, speed float64) bool { return speed > 0 && float64(p.Speed) > speed }
