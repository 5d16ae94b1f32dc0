package bench

import (
	"context"
	"os"
	"path/filepath"
	"sync"
	"time"

	"kestrel.example/kestrel/internal/base/sleep"
)

const (
	probeEvery = 20 * time.Millisecond
	// probeSlack is how much longer than its sleep a probe may take on a sound machine.
	probeSlack = 50 * time.Millisecond
	// syncEvery is how many probes pass between two that also use the disk.
	syncEvery = 5
)

// A stallWatch measures how long this machine keeps a program waiting that asks very
// little of it: a short sleep, and now and then a small write that is synced. All five
// sites share the machine, so such a stall is no fault of the cluster.
type stallWatch struct {
	mu      sync.Mutex
	stalled time.Duration // not yet taken
	overdue time.Time     // from when the probe under way counts as stalled
}

func watchStalls(ctx context.Context, dir string) *stallWatch {
	w := &stallWatch{overdue: time.Now().Add(probeEvery + probeSlack)}
	go func() {
		file, _ := os.Create(filepath.Join(dir, "stall-probe")) // without it, only sleeps are timed
		defer file.Close()
		for n := 0; sleep.For(ctx, probeEvery); n++ {
			if n%syncEvery == 0 {
				file.WriteAt([]byte{byte(n)}, 0)
				file.Sync()
			}
			w.mu.Lock()
			w.stalled += max(time.Since(w.overdue), 0)
			w.overdue = time.Now().Add(probeEvery + probeSlack)
			w.mu.Unlock()
		}
	}()
	return w
}

// take returns the time stalled since the last call.
func (w *stallWatch) take() (stalled time.Duration) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if now := time.Now(); now.After(w.overdue) {
		w.stalled, w.overdue = w.stalled+now.Sub(w.overdue), now
	}
	stalled, w.stalled = w.stalled, 0
	return stalled
}
