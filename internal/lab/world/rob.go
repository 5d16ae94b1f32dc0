package world

import "time"

// Rob is [Host.Stutter], but the work that the process has in hand stands still as well. So it gets only the rest of its [Processor].
func (h *Host) Rob(paused, period time.Duration) (stop func()) {
	stopped := false
	var cycle func()
	cycle = func() {
		if stopped {
			return
		}
		if l := h.life; l != nil && l.freeAt > h.world.now {
			l.freeAt += paused
		}
		h.world.After(period, cycle)
	}
	cycle()
	resume := h.Stutter(paused, period)
	return func() {
		stopped = true
		resume()
	}
}

// Spend keeps the host's process busy with work whose cost does not follow from its frames.
func (h *Host) Spend(d time.Duration) {
	if l := h.life; l != nil {
		l.freeAt, h.Processor.Busy = max(l.freeAt, h.world.now)+d, h.Processor.Busy+d
	}
}
