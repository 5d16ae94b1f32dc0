package main

import (
	"slices"
	"time"
)

// A forecast says when the jobs should end, if each costs what it did before.
type forecast struct{ live, computing, all time.Duration }

// replay runs the scheduler on a clock of its own. A job with real deadlines takes its usual time.
// The computing jobs' threads share the cores that those leave, and use no more than they did before.
func replay(m machine, jobs []*job) (f forecast) {
	const tick = time.Second / 2
	var taken float64
	m.load = func() load { return load{taken: taken / float64(len(m.cpus))} }
	s, done := newScheduler(m, jobs), map[*job]float64{} // the share of each job's work
	for ; len(s.waiting)+len(s.running) > 0; f.all += tick {
		s.advance(f.all)
		for j := s.next(); j != nil; j = s.next() {
			s.start(j)
		}
		var wanted float64
		taken = 0
		for _, j := range s.running {
			if j.lane == computing {
				wanted += min(j.cores, j.usual.cores())
			} else {
				taken += j.usual.cores()
			}
		}
		given := min(max(float64(len(m.cpus))-taken, 0)/wanted, 1)
		s.running = slices.DeleteFunc(s.running, func(j *job) bool {
			speed := 1.0
			if j.lane == computing {
				speed, f.computing = given*min(j.cores/j.usual.cores(), 1), f.all
			} else if j.lane != quiet {
				f.live = f.all
			}
			done[j] += speed * tick.Seconds() / max(j.usual.seconds, 1)
			return done[j] >= 1
		})
	}
	return f
}
