package main

import (
	"cmp"
	"context"
	"errors"
	"math"
	"slices"
	"time"
)

// A lane is a way to share the cores.
type lane int

const (
	// computing jobs read no real clock. They get only the cores that nothing else wants, and so keep all of them busy.
	computing lane = iota
	// live jobs have real deadlines. On average they use five eighths of the cores at most, which leaves room for their bursts.
	live
	// loaded jobs are live ones that hold every payment to the 30 s, at a fixed rate. A validator verifies
	// at 15 more niceness than it was started with, so they start at the highest priority.
	loaded
	// quiet jobs hold payments to the two seconds. Each has cores of its own. They come after all others,
	// since even work on idle cores makes timers and syncs late.
	quiet
)

const (
	// A computing job gets a thread for each threadSeconds of its work, so that none is left to run alone at the end.
	threadSeconds = 120
	// A live job that mostly sleeps still counts for this much, since starting a cluster takes several cores.
	leastLiveCores = 1
	// Whatever the recorded costs say, no live job starts if more than this share of the cores would then be taken.
	mostTaken = 0.8
	// No quiet job joins another while the host keeps back more than this share of the time that they want.
	mostStolen = 0.08
	// On a crowded machine, each core does this much of the recorded work in a second.
	crowdedPace = 0.45
)

// expect looks up a job's usual cost, and decides from that how many cores it counts for.
func (j *job) expect(known costs, m machine) {
	if j.usual = known.of(j); j.share > 0 {
		j.usual.seconds, j.usual.coreSeconds = j.share*j.usual.seconds, j.share*j.usual.coreSeconds
	}
	switch {
	case j.cores > 0:
	case j.lane == computing:
		j.cores = math.Ceil(j.usual.coreSeconds / threadSeconds)
	default:
		j.cores = j.usual.coreSeconds / max(j.usual.seconds, 1)
	}
	j.cores = min(max(j.cores, leastLiveCores), float64(len(m.cpus)))
}

// length is how long a job should take. The time that a computing job took before depends on what else was running.
func (j *job) length() float64 {
	if j.lane == computing {
		return j.usual.coreSeconds
	}
	return j.usual.seconds
}

var errNoProgram = errors.New("its program did not build")

// schedule runs the jobs, each as soon as there is room for it, and the longest first. It reports them one at a time, as they end.
func schedule(ctx context.Context, m machine, jobs []*job, run, report func(*job)) {
	s := scheduler{machine: m, waiting: m.inOrder(jobs), began: time.Now(), started: map[*job]time.Time{}}
	ended := make(chan *job)
	for {
		s.dropLate()
		s.measure()
		for j := s.next(); j != nil && ctx.Err() == nil; j = s.next() {
			s.start(j)
			go func() {
				if j.after != nil && j.after.err != nil {
					j.err = errNoProgram
				} else {
					run(j)
				}
				ended <- j
			}()
		}
		if len(s.running) == 0 {
			if len(s.waiting) > 0 && ctx.Err() == nil {
				panic("ci: an idle machine has no room for " + s.waiting[0].String())
			}
			return
		}
		select {
		case j := <-ended:
			s.running = without(s.running, j)
			report(j)
		case <-time.After(time.Second):
		}
	}
}

// inOrder returns the jobs that can run here, each after its builds. If there is time for all, the builds come first.
func (m machine) inOrder(jobs []*job) (order []*job) {
	checks := slices.DeleteFunc(slices.Clone(jobs), func(j *job) bool { return j.step == "build" || j.lacks != "" })
	slices.SortStableFunc(checks, func(a, b *job) int {
		if m.limit > 0 {
			return cmp.Or(cmp.Compare(a.reach, b.reach), cmp.Compare(a.reach.order(a), b.reach.order(b)))
		}
		return cmp.Compare(b.length(), a.length())
	})
	var add func(j *job)
	add = func(j *job) {
		if j != nil && !slices.Contains(order, j) {
			add(j.after)
			order = append(order, j)
		}
	}
	for _, j := range checks {
		if add(j.after); m.limit > 0 {
			add(j)
		}
	}
	for _, j := range checks {
		add(j)
	}
	return order
}

// order puts the longest first among the near jobs, which should all run, and the cheapest first among the others.
func (r reach) order(j *job) float64 {
	if r == near {
		return -j.length()
	}
	return j.usual.coreSeconds
}

type scheduler struct {
	machine
	waiting, running []*job
	started          map[*job]time.Time
	began            time.Time
	measured         *load // or nil, if there is no time to wait for it to fall
}

// dropLate gives up the jobs that can no longer end within the limit, and the builds that only they need.
func (s *scheduler) dropLate() {
	if s.limit == 0 {
		return
	}
	left := (s.limit - time.Since(s.began)).Seconds()
	for _, j := range slices.Backward(slices.Clone(s.waiting)) {
		needed := slices.ContainsFunc(s.waiting, func(w *job) bool { return w.after == j })
		if j.step == "build" && !needed || j.step != "build" && max(j.usual.seconds, j.usual.coreSeconds/j.cores) > left {
			j.lacks, s.waiting = lacksTime, without(s.waiting, j)
		}
	}
}

func (s *scheduler) measure() {
	if s.measured = nil; s.timeNeeded() < (s.patience - time.Since(s.began)).Seconds() {
		s.measured = new(s.load())
	}
}

// timeNeeded is how many seconds the waiting jobs may take on a crowded machine.
// Quiet jobs suffer most from one, so the others leave them the time to run one by one.
func (s *scheduler) timeNeeded() float64 {
	var others, inTurn, packed, longest float64
	for _, j := range s.waiting {
		if j.lane == quiet {
			inTurn, packed, longest = inTurn+j.usual.seconds, packed+j.usual.seconds*j.cores/float64(len(s.cpus)), max(longest, j.usual.seconds)
		} else {
			others += j.usual.coreSeconds / crowdedPace / float64(len(s.cpus))
		}
	}
	if others > 0 {
		return others + inTurn
	}
	return packed + longest
}

// isCrowdedFor reports whether a job should wait though the recorded costs leave room for it.
// Those are too low on a slower machine, with a cold cache of builds, or while a host takes the cores away.
func (s *scheduler) isCrowdedFor(j *job) bool {
	if s.measured == nil {
		return false
	}
	var unseen float64
	for _, r := range s.running {
		if r.lane != computing && time.Since(s.started[r]) < loadWindow {
			unseen += r.cores
		}
	}
	if j.lane == quiet {
		return unseen > 0 || s.measured.stolen > mostStolen
	}
	return s.measured.taken+(unseen+j.cores)/float64(len(s.cpus)) > mostTaken
}

// next returns a job that may start now, if there is one. None overtakes a job of its kind that waits for cores,
// or small jobs would keep a large one waiting until the end.
func (s *scheduler) next() *job {
	full := map[lane]bool{}
	for _, j := range s.waiting {
		kind := j.lane
		if kind == loaded {
			kind = live
		}
		switch {
		case full[kind], slices.Contains(s.running, j.after), slices.Contains(s.waiting, j.after), !s.hasMemoryFor(j):
		case s.hasCoresFor(j):
			return j
		default:
			full[kind] = true
		}
	}
	return nil
}

// hasMemoryFor keeps half of the memory spare, since only the largest process of each job was measured.
func (s *scheduler) hasMemoryFor(j *job) bool {
	total := j.usual.memoryGB
	for _, r := range s.running {
		total += r.usual.memoryGB
	}
	return total <= s.memoryGB/2 || len(s.running) == 0
}

func (s *scheduler) hasCoresFor(j *job) bool {
	var used [quiet + 1]float64
	for _, r := range s.running {
		used[r.lane] += r.cores
	}
	cores, usedLive := float64(len(s.cpus)), used[live]+used[loaded]
	switch j.lane {
	case computing:
		return used[computing] < cores // a thread too many costs nothing, and a large job must not keep the others waiting
	case quiet:
		othersWait := slices.ContainsFunc(s.waiting, func(w *job) bool { return w.lane != quiet })
		return !othersWait && usedLive+used[computing] == 0 && (used[quiet] == 0 || used[quiet]+j.cores <= cores && !s.isCrowdedFor(j))
	default:
		return usedLive == 0 || usedLive+j.cores <= cores*5/8 && !s.isCrowdedFor(j)
	}
}

func (s *scheduler) start(j *job) {
	if j.lane == quiet {
		j.cpus = slices.DeleteFunc(slices.Clone(s.cpus), func(cpu int) bool {
			return slices.ContainsFunc(s.running, func(r *job) bool { return slices.Contains(r.cpus, cpu) })
		})[:int(j.cores)]
	}
	s.started[j] = time.Now()
	s.waiting, s.running = without(s.waiting, j), append(s.running, j)
}

func without(jobs []*job, j *job) []*job {
	return slices.DeleteFunc(jobs, func(other *job) bool { return other == j })
}
