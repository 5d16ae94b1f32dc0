package peers

import "time"

// Of three clocks, one that is slow looks just like two that are fast, so the agreed time can go only by the slowest. But a host
// whose time of day is slow can still tell how long ago a time was agreed. So its clock counts as no earlier than that time and what has passed since.
//
// This puts no sound host's clock ahead of the truth: the agreed time was not ahead, and what has passed
// is measured by that host alone, from a heartbeat that it provably sent after that time was agreed.

// A stopwatch has the time of day, in Unix nanoseconds, that had at least been reached when one life's own clock read zero.
type stopwatch struct {
	life uint64
	zero int64
}

func (w stopwatch) read(at Stamp) int64 {
	if w.life != at.Life {
		return 0
	}
	return w.zero + int64(at.At)
}

// advance makes the stopwatch read at least a time.
func (w *stopwatch) advance(at Stamp, to int64) {
	*w = stopwatch{at.Life, max(w.read(at), to) - int64(at.At)}
}

// limit makes it read at most a time, since it may have been set while three clocks were fast.
func (w *stopwatch) limit(at Stamp, to int64) { w.zero -= max(w.read(at)-to, 0) }

func (t *Table) stamp() Stamp { return Stamp{t.Life, t.Now} }

// KeepTime sets the stopwatches by [Table.CurrentTime], unless that is before aheadUntil, and so may be ahead of the truth. Call it as heartbeats arrive.
func (t *Table) KeepTime(own, aheadUntil time.Time, slack time.Duration) {
	agreed, most, known := t.timeOf(own, slack, noAge)
	if !known || agreed.Before(aheadUntil) {
		return
	}
	answered := true
	for p := range t.Others {
		if p = t.clockOf(p, slack); p == nil {
			continue
		}
		if p.AnsweredAt > t.agreedAt {
			p.stopwatch.advance(p.Stamp, t.agreed)
		} else {
			answered = false
		}
		p.stopwatch.limit(p.Stamp, most)
	}
	t.stopwatch.advance(t.stamp(), agreed.UnixNano())
	t.stopwatch.limit(t.stamp(), most)
	if answered {
		t.agreed, t.agreedAt = min(max(t.agreed, agreed.UnixNano()), most), t.Now
	}
}
