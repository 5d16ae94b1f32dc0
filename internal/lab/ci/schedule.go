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
	// live jobs have real deadlines.
	live
	// loaded jobs are live ones that hold every payment to the 30 s, at a fixed rate. A validator verifies
	// at 15 more niceness than it was started with, so they start at the highest priority.
	loaded
	// quiet jobs hold payments to the two seconds. Each has cores of its own. They come after all others,
	// since even work on idle cores makes timers and syncs late.
	quiet
)

// pool returns the lane whose cores a job shares.
func (j *job) pool() lane {
	if j.lane == loaded {
		return live
	}
	return j.lane
}

const (
	// On average, live jobs use this share of the cores at most, which leaves room for their bursts.
	liveShare = 5.0 / 8
	// A computing job gets a thread for each threadSeconds of its work, so that none is left to run alone at the end.
	threadSeconds = 120
	// No computing job counts for more than this share of the cores. A wide one may use few of its threads, and would keep the rest idle.
	widestShare = 0.5
	// A live job counts for at least startingCores until the load shows it, since starting a cluster takes about ten core-seconds.
	startingCores = 1.5
	// After that, one that mostly sleeps still counts for this much.
	sleepingCores   = 0.25
	veryLongSeconds = 200
	// A job is far overdue once it has taken this share longer than usual.
	overdueShare = 0.25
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
		j.cores = max(j.usual.cores(), sleepingCores)
	}
	if j.lane == computing || j.lane == quiet {
		j.cores = max(j.cores, 1)
	}
	j.cores = min(j.cores, float64(len(m.cpus)))
}

// length is how long a job should take, if it gets the cores that it counts for.
func (j *job) length() float64 { return max(j.usual.seconds, j.usual.coreSeconds/j.cores) }

// urgency puts the longest jobs first, so that none is left to run alone. But the hundreds of small jobs come right after
// the very long ones: they find most failures, and repairs can begin while the rest runs.
func (j *job) urgency() float64 {
	if j.usual == meanSmallCost && j.lane != quiet {
		return veryLongSeconds
	}
	return j.length()
}

var errNoProgram = errors.New("its program did not build")

// schedule runs the jobs, each as soon as there is room for it, and the longest first. It reports them one at a time, as they end.
func schedule(ctx context.Context, m machine, jobs []*job, run, report func(*job)) {
	s, began, ended := newScheduler(m, jobs), time.Now(), make(chan *job)
	for {
		s.advance(time.Since(began))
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
		return cmp.Compare(b.urgency(), a.urgency())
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
	started          map[*job]time.Duration
	now              time.Duration
	measured         *load // or nil, if there is no time to wait for it to fall
}

func newScheduler(m machine, jobs []*job) *scheduler {
	return &scheduler{machine: m, waiting: m.inOrder(jobs), started: map[*job]time.Duration{}}
}

// advance tells the scheduler how long the run has taken.
func (s *scheduler) advance(now time.Duration) {
	s.now = now
	s.dropLate()
	s.measure()
}

// dropLate gives up the jobs that can no longer end within the limit, and the builds that only they need.
func (s *scheduler) dropLate() {
	if s.limit == 0 {
		return
	}
	left := (s.limit - s.now).Seconds()
	for _, j := range slices.Backward(slices.Clone(s.waiting)) {
		needed := slices.ContainsFunc(s.waiting, func(w *job) bool { return w.after == j })
		if j.step == "build" && !needed || j.step != "build" && j.length() > left {
			j.lacks, s.waiting = lacksTime, without(s.waiting, j)
		}
	}
}

func (s *scheduler) measure() {
	if s.measured = nil; s.timeNeeded() < (s.patience - s.now).Seconds() {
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
		if age := s.now - s.started[r]; r.lane != computing && age < loadWindow {
			unseen += s.coresOf(r) * (1 - age.Seconds()/loadWindow.Seconds())
		}
	}
	if j.lane == quiet {
		return unseen > 0 || s.measured.stolen > mostStolen
	}
	return s.measured.taken+(unseen+s.coresOf(j))/float64(len(s.cpus)) > mostTaken
}

// coresOf returns what a running job counts for now, or a waiting one would.
func (s *scheduler) coresOf(j *job) float64 {
	if at, started := s.started[j]; j.pool() == live && (!started || s.now-at < loadWindow) {
		return max(j.cores, startingCores)
	}
	if j.lane == computing && j.step != "build" {
		return min(j.cores, max(widestShare*float64(len(s.cpus)), 1))
	}
	return j.cores
}

// next returns a job that may start now, if there is one.
// The first job of a lane that lacks cores is overtaken only by those that will not delay it, or it would wait until the end.
func (s *scheduler) next() *job {
	first, building := map[lane]*job{}, false
	for _, j := range s.waiting {
		building = building || j.step == "build"
		switch blocked := first[j.pool()]; {
		case building && j.lane == computing && j.step != "build": // live jobs wait for those builds, and take longest
		case slices.Contains(s.running, j.after), slices.Contains(s.waiting, j.after), !s.hasMemoryFor(j):
		case !s.hasCoresFor(j):
			first[j.pool()] = cmp.Or(blocked, j)
		case blocked == nil || !s.wouldDelay(j, blocked):
			return j
		}
	}
	return nil
}

// wouldDelay reports whether a job that starts now would hold cores that another is waiting for, when the running jobs have left enough.
// A job that is far overdue may hang, so it is not expected to end.
func (s *scheduler) wouldDelay(j, blocked *job) bool {
	left := func(r *job) float64 { return r.length() - (s.now - s.started[r]).Seconds() }
	spare := s.coresFor(j.pool()) - s.used(j.pool()) - s.coresOf(blocked)
	for _, r := range slices.SortedFunc(slices.Values(s.running), func(a, b *job) int { return cmp.Compare(left(a), left(b)) }) {
		if spare >= 0 {
			break
		}
		if r.pool() == j.pool() && left(r) > -overdueShare*r.length() {
			if spare += s.coresOf(r); spare >= 0 && j.length() <= left(r) {
				return false
			}
		}
	}
	return spare >= 0 && j.cores > spare
}

// hasMemoryFor keeps half of the memory spare, since only the largest process of each job was measured.
func (s *scheduler) hasMemoryFor(j *job) bool {
	total := j.usual.memoryGB
	for _, r := range s.running {
		total += r.usual.memoryGB
	}
	return total <= s.memoryGB/2 || len(s.running) == 0
}

// coresFor returns how many cores the jobs of a pool may count for together.
func (s *scheduler) coresFor(pool lane) float64 {
	if pool == live {
		return liveShare * float64(len(s.cpus))
	}
	return float64(len(s.cpus))
}

func (s *scheduler) used(pool lane) (cores float64) {
	for _, r := range s.running {
		if r.pool() == pool {
			cores += s.coresOf(r)
		}
	}
	return cores
}

func (s *scheduler) hasCoresFor(j *job) bool {
	used, all := s.used(j.pool()), s.coresFor(j.pool())
	if j.lane == computing {
		return used < all // a thread too many costs nothing, and a large job must not keep the others waiting
	}
	if isOther := func(o *job) bool { return o.lane != quiet }; j.lane == quiet && slices.ContainsFunc(slices.Concat(s.running, s.waiting), isOther) {
		return false
	}
	return used == 0 || used+s.coresOf(j) <= all && !s.isCrowdedFor(j)
}

func (s *scheduler) start(j *job) {
	if j.lane == quiet {
		j.cpus = slices.DeleteFunc(slices.Clone(s.cpus), func(cpu int) bool {
			return slices.ContainsFunc(s.running, func(r *job) bool { return slices.Contains(r.cpus, cpu) })
		})[:int(j.cores)]
	}
	s.started[j] = s.now
	s.waiting, s.running = without(s.waiting, j), append(s.running, j)
}

func without(jobs []*job, j *job) []*job {
	return slices.DeleteFunc(jobs, func(other *job) bool { return other == j })
}
