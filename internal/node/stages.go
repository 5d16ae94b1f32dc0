package node

import (
	"sync"
	"time"

	"kestrel.example/kestrel/internal/protocol/health"
)

// leastHoldUp is more than a timer is late on an idle machine, and than the loop takes events between two steps.
const leastHoldUp = 2 * longestRun

// born is the zero of the meters' clock.
var born = time.Now()

// A sharedMeter is a [health.Meter] for any goroutine.
type sharedMeter struct {
	mu    sync.Mutex
	meter health.Meter
}

func (m *sharedMeter) add(wait time.Duration) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.meter.Add(time.Since(born), wait, 1)
}

func (m *sharedMeter) report(stage health.Stage) health.StageWaits {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.meter.Report(stage, time.Since(born))
}

// holdUps measures how late a loop comes to the steps that its process has asked for. That shows a process which is
// stopped, a host that takes the processor away, and a loop that has too much to do, all alike.
type holdUps struct {
	sharedMeter
	due time.Duration // for the loop's goroutine alone
}

// step takes a step of the process, and returns when the next is due.
func (h *holdUps) step(now func() time.Duration, step func() time.Duration) time.Duration {
	if late := now() - h.due; h.due != 0 && late >= leastHoldUp {
		h.add(late)
	}
	next := step()
	h.due = max(next, now())
	return next
}

func (h *holdUps) waits() health.StageWaits { return h.report(health.HeldUp) }
