package env

import (
	"cmp"
	"math"
	"slices"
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
	// Stopped is the share of that speed which its stops have lately cost besides, apart from the worst. One stop is chance, even on a quiet machine.
	Stopped float64
	// Stolen is the share of that speed which the machine's host has lately cost besides, beyond what shared hosts usually take.
	Stolen float64
	// MachineFull says that hardly a core has been idle, so that the node's speed would fall if it had more to do.
	MachineFull bool
	// CoresSpare says that so many have been idle that the node may spend some on shorter waits.
	CoresSpare bool
	// Backlog is how long the events of [OtherLine] now wait.
	Backlog time.Duration
	// RaftWaits and NewWorkWaits say that [RaftLine] and [NewWorkLine] are not empty.
	RaftWaits, NewWorkWaits bool
}

const (
	// meterSpan is the time to which [Load.Busy] gives most weight.
	meterSpan = 6 * timing.Tick
	// A stop counts for at most longestStop, and only in the tick in which it ends.
	longestStop = timing.Tick
	// [Load.Speed] goes by the last speedTicks, less the sparedTicks in which most was lost. A slow machine loses time
	// in every tick. A few stops, however long, say little of the next moments, and a successor would have as many.
	speedTicks, sparedTicks = 8, 2
	// leastBusy is added to the time for which a node has wanted a core, so that late starts do not make a quiet node slow.
	// More would make a follower look quicker than its leader, where both lose the same share.
	leastBusy = timing.Tick / 50
)

// A Meter works out [Load.Busy] and [Load.Speed]. Its zero value has seen no work.
type Meter struct {
	busy  float64
	at    time.Duration
	ticks [speedTicks]tick // by number, modulo their count
}

type tick struct{ number, wanted, lost time.Duration }

// Add notes that the node has just wanted a core for some time, and had none for a part of that.
func (m *Meter) Add(now, wanted, lost time.Duration) {
	wanted, lost = wanted-lost+min(lost, longestStop), min(lost, longestStop)
	m.busy, m.at = m.busyAt(now)-math.Expm1(-float64(wanted)/float64(meterSpan)), max(now, m.at)
	number := now / timing.Tick
	t := &m.ticks[number%speedTicks]
	if t.number != number {
		*t = tick{number: number}
	}
	t.wanted, t.lost = t.wanted+wanted, t.lost+lost
}

// Load is told how long the fixed piece of work takes a core of this machine, or zero if that is not known.
func (m *Meter) Load(now, fixedWork time.Duration) Load {
	load := Load{Busy: min(m.busyAt(now), 1)}
	if fixedWork > 0 {
		steady := m.shareKept(now, sparedTicks)
		load.Speed, load.Stopped = steady/fixedWork.Seconds(), max(1-m.shareKept(now, 1)/steady, 0)
	}
	return load
}

func (m *Meter) busyAt(now time.Duration) float64 {
	return m.busy * math.Exp(-float64(max(now-m.at, 0))/float64(meterSpan))
}

// shareKept returns the share of a core that the node has had when it wanted one, apart from so many of its worst ticks.
func (m *Meter) shareKept(now time.Duration, spared int) float64 {
	ticks := m.ticks
	for i := range ticks {
		if ticks[i].number <= now/timing.Tick-speedTicks {
			ticks[i] = tick{}
		}
	}
	slices.SortFunc(ticks[:], func(a, b tick) int { return cmp.Compare(b.lost, a.lost) })
	var wanted, lost time.Duration
	for _, t := range ticks[spared:] {
		wanted, lost = wanted+t.wanted+leastBusy, lost+t.lost
	}
	return 1 - float64(lost)/float64(wanted)
}
