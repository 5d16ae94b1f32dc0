package sim

import (
	"context"
	"log"
	"sync"
	"sync/atomic"
	"time"

	"kestrel.example/kestrel/internal/lab/fault"
)

// suspectAfter is how long a seed runs, by the real clock, before it is named. A process that loops
// within one call stops the simulated clock, so that nothing inside the run can notice.
const suspectAfter = 3 * time.Minute

// A Summary adds up the results of many seeds.
type Summary struct {
	Seeds      int    `json:"seeds"`
	FirstSeed  uint64 `json:"first_seed"`
	Violations int    `json:"violations"`
	Confirmed  int    `json:"confirmed"`
	Faults     int    `json:"faults"`
	// TraceHash is the sum of the seeds' own, so the order in which they end does not matter.
	TraceHash uint64 `json:"trace_hash,string"`

	Audits           int    `json:"audits"`
	LongestDoubtMS   int64  `json:"longest_doubt_ms"`
	LongestDoubtSeed uint64 `json:"longest_doubt_seed"`
	// LongestWaitMS is that of the timed runs, by their fault.
	LongestWaitMS map[fault.Kind]int64 `json:"longest_wait_ms,omitempty"`
	// SoundLeadersEvicted sums [Result.SoundLeadersEvicted], by fault.
	SoundLeadersEvicted map[fault.Kind]int `json:"sound_leaders_evicted,omitempty"`
	SimulatedSeconds    float64            `json:"simulated_seconds"`
	FailedSeeds         []uint64           `json:"failed_seeds,omitempty"`
	// Paths counts the seeds that reached each path.
	Paths Paths `json:"paths"`
}

func (s *Summary) add(r Result, o Options) {
	s.Seeds++
	s.Violations += len(r.Violations)
	s.Confirmed += r.Report.Confirmed
	s.Faults += r.Report.Faults
	s.TraceHash += r.TraceHash
	s.Audits += r.Report.Audits
	if r.Report.LongestDoubtMS > s.LongestDoubtMS && (r.Recovery == nil || o.Fault != "") { // an outage would hide the others
		s.LongestDoubtMS, s.LongestDoubtSeed = r.Report.LongestDoubtMS, r.Seed
	}
	if r.Recovery != nil {
		s.LongestWaitMS[r.Fault] = max(s.LongestWaitMS[r.Fault], r.Recovery.LongestWait.Milliseconds())
	} else if r.Fault != "" {
		s.LongestWaitMS[r.Fault] = max(s.LongestWaitMS[r.Fault], r.Report.LongestWaitMS)
		s.SoundLeadersEvicted[r.Fault] += r.SoundLeadersEvicted
	}
	s.SimulatedSeconds += r.Simulated.Round(time.Second).Seconds()
	if len(r.Violations) > 0 {
		s.FailedSeeds = append(s.FailedSeeds, r.Seed)
	}
	for path := range r.Paths {
		s.Paths[path]++
	}
}

// RunMany simulates count seeds from first on, workers at a time, or as many as
// it can before ctx ends. It calls ended after each, from one goroutine at a time.
func RunMany(ctx context.Context, o Options, first uint64, count, workers int, ended func(Result, *Summary)) Summary {
	summary := Summary{FirstSeed: first, Paths: Paths{}, LongestWaitMS: map[fault.Kind]int64{}, SoundLeadersEvicted: map[fault.Kind]int{}}
	var (
		started atomic.Int64
		mu      sync.Mutex
		wg      sync.WaitGroup
	)
	for range workers {
		wg.Go(func() {
			for n := started.Add(1); n <= int64(count) && ctx.Err() == nil; n = started.Add(1) {
				seed := first + uint64(n-1)
				warning := time.AfterFunc(suspectAfter, func() { log.Printf("seed %d has run for %v, and may never end", seed, suspectAfter) })
				result := Run(seed, o)
				warning.Stop()
				mu.Lock()
				summary.add(result, o)
				ended(result, &summary)
				mu.Unlock()
			}
		})
	}
	wg.Wait()
	return summary
}
