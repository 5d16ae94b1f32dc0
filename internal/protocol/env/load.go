package env

import (
	"math"
	"time"

	"kestrel.example/kestrel/internal/base/timing"
)

// A Load says how much a node has to do, and how quickly its machine does it.
type Load struct {
	// Busy is the share of the time in which the node has lately had work, whether or not it had a core.
	Busy float64
	// Speed is how many times a second the node could lately have done one fixed piece of work, which is the same on every
	// node, or zero if that is not known. It falls with the share of a core that the node gets when it wants one.
	Speed float64
	// MachineFull says that hardly a core has been idle, so that the node's speed would fall if it had more to do.
	MachineFull bool
	// Backlog is how long the events of [OtherLine] now wait.
	Backlog time.Duration
	// RaftWaits and NewWorkWaits say that [RaftLine] and [NewWorkLine] are not empty.
	RaftWaits, NewWorkWaits bool
}

const (
	// meterSpan is the time to which a meter gives most weight.
	meterSpan = 6 * timing.Tick
	// A stop counts for at most longestStop, since one long one says little of the next moments.
	longestStop = timing.Tick
	// leastBusy is added to the time for which a node has wanted a core, so that one late start does not make a quiet node slow.
	// More would make a follower look quicker than its leader, where both lose the same share.
	leastBusy = 0.02
)

// A Meter works out [Load.Busy] and [Load.Speed]. Its zero value has seen no work.
type Meter struct {
	wanted, lost float64 // shares of the time
	at           time.Duration
}

// Add notes that the node has just wanted a core for some time, and had none for a part of that.
func (m *Meter) Add(now, wanted, lost time.Duration) {
	wanted, lost = wanted-lost+min(lost, longestStop), min(lost, longestStop)
	fade, weight := m.fade(now), -math.Expm1(-float64(wanted)/float64(meterSpan))
	m.wanted, m.lost, m.at = m.wanted*fade+weight, m.lost*fade+weight*float64(lost)/float64(max(wanted, 1)), max(now, m.at)
}

// Load is told how long the fixed piece of work takes a core of this machine, or zero if that is not known.
func (m *Meter) Load(now, fixedWork time.Duration) Load {
	fade := m.fade(now)
	load := Load{Busy: min(m.wanted*fade, 1)}
	if fixedWork > 0 {
		load.Speed = (1 - m.lost*fade/(m.wanted*fade+leastBusy)) / fixedWork.Seconds()
	}
	return load
}

func (m *Meter) fade(now time.Duration) float64 {
	return math.Exp(-float64(max(now-m.at, 0)) / float64(meterSpan))
}
