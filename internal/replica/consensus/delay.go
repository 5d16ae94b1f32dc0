package consensus

import (
	"cmp"
	"math"
	"time"

	"kestrel.example/kestrel/internal/replica/peers"
)

// delays times a replica's work on its log. They outlast a term, since a slow follower is still slow in the election.
type delays struct {
	unapplied  waits
	commitTime time.Duration // see [Status.CommitTime]
	slowest    peak          // of the times that we have lately taken to save or apply
}

// measure returns [peers.Log.Delay]. It is told how far we have applied, and how long the present write has taken.
func (d *delays) measure(now time.Duration, applied uint64, leads bool, writing time.Duration) time.Duration {
	finished, waiting := d.unapplied.longest(applied, now)
	if d.commitTime = cmp.Or(finished, d.commitTime); leads {
		return waiting
	}
	d.slowest.add(max(finished, waiting), now) // a wait that a new term cuts short must still count in its election
	return max(waiting, writing, d.slowest.at(now))
}

// waits remembers when the log reached each of a rising series of indexes.
type waits struct{ marks []mark }

type mark struct {
	index uint64
	at    time.Duration
}

func (w *waits) add(index uint64, now time.Duration) {
	if len(w.marks) == 0 || index > w.marks[len(w.marks)-1].index {
		w.marks = append(w.marks, mark{index, now})
	}
}

// longest forgets the indexes up to done. It returns the longest wait among those, and
// the longest among the rest.
func (w *waits) longest(done uint64, now time.Duration) (finished, waiting time.Duration) {
	for ; len(w.marks) > 0 && w.marks[0].index <= done; w.marks = w.marks[1:] {
		finished = max(finished, now-w.marks[0].at)
	}
	if len(w.marks) > 0 {
		waiting = now - w.marks[0].at
	}
	return finished, waiting
}

// A peak is the longest of some recent times. It fades, and is gone within four seconds.
type peak struct{ height, since time.Duration }

const (
	maxPeak    = 2 * peers.CalmInterval
	fadeFactor = 5
)

func (p *peak) at(now time.Duration) time.Duration { return max(p.height-(now-p.since)/fadeFactor, 0) }

func (p *peak) add(took, now time.Duration) {
	if took > p.at(now) {
		*p = peak{min(took, maxPeak), now}
	}
}

// writeTimes follows how long writes take. It fades with each write and not with time, so an idle replica
// still knows that its disk is slow, and a busy one soon learns that it no longer is.
type writeTimes struct{ last, usual time.Duration }

func (w *writeTimes) add(took time.Duration) {
	w.last, w.usual = took, max(min(took, w.last), w.usual*3/4)
}

// A meter measures a flow of bytes, giving most weight to the last meterSpan.
type meter struct {
	bytes float64 // each has faded since it was added
	at    time.Duration
}

const meterSpan = 6 * peers.HeartbeatInterval

func (m *meter) add(bytes int, now time.Duration) {
	m.bytes, m.at = m.bytes*math.Exp(-float64(now-m.at)/float64(meterSpan))+float64(bytes), now
}

func (m *meter) bytesPerSecond() int { return int(m.bytes / meterSpan.Seconds()) }
