package node

import (
	"runtime"
	"time"

	"kestrel.example/kestrel/internal/base/pace"
	"kestrel.example/kestrel/internal/base/timing"
)

const (
	// loadPeriod is the time over which a process's use of the processor is measured.
	loadPeriod = 2 * timing.Tick
	// One thread is not enough for a process that uses more than fullShare of a core.
	fullShare = 0.7
	// A process keeps its threads for keptFor after it last needed them.
	keptFor = 3 * loadPeriod
)

// threads keeps a node on one thread for as long as that is enough. With more, each hand-over between the goroutines
// that read, decide, write and send wakes a sleeping core, which costs more than the work that is handed over.
// Only the loop's goroutine may use it. Its zero value leaves the number of threads alone.
type threads struct {
	set  func(n int) // the number of threads that may run at once
	used func() time.Duration
	most int

	narrow      bool
	longJobs    int // that are running, and would hold up the loop if they shared its thread
	neededUntil time.Duration

	timer      pace.Timer
	at, usedAt time.Duration // the last measurement
}

func processThreads() threads {
	return threads{set: func(n int) { runtime.GOMAXPROCS(n) }, used: processorTime, most: runtime.GOMAXPROCS(0)}
}

// need has the next call of adjust give the process all its threads, however little it has used.
func (t *threads) need(now time.Duration) { t.neededUntil = now + keptFor }

// adjust gives the process one thread or all.
func (t *threads) adjust(now time.Duration) {
	if t.most <= 1 {
		return
	}
	if t.timer.Due(now, loadPeriod) {
		used := t.used()
		if float64(used-t.usedAt) > fullShare*float64(now-t.at) {
			t.need(now)
		}
		t.at, t.usedAt = now, used
	}
	if t.longJobs > 0 { // one often follows another
		t.neededUntil = max(t.neededUntil, now+loadPeriod)
	}
	if narrow := now >= t.neededUntil; narrow != t.narrow {
		if t.narrow = narrow; narrow {
			t.set(1)
		} else {
			t.set(t.most)
		}
	}
}
