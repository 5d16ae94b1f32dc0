package gateway

import (
	"cmp"
	"math"
	"slices"
	"sync"
	"time"
)

// Work is weighed in bytes of payment, which bound both the memory that it
// holds and the signatures that it can contain.
const (
	minItemBytes = 64        // what a question, or an empty payment, counts for
	jobBytes     = 32 << 10  // a request is cut into jobs of about this size
	batchBytes   = 384 << 10 // about a thousand purchases; larger batches are no cheaper
	maxLineBytes = 64 << 20  // a second of the whole cluster's peak
)

const (
	// gatherTime is how long a job waits for others to share its batch.
	gatherTime = 10 * time.Millisecond

	// A line may be backlogWait long while it is being worked off, as after a
	// failover. Once it has failed to shrink for a whole trialTime it is
	// overloaded, and held to overloadWait until trialTime after the last refusal.
	backlogWait  = time.Second
	overloadWait = 80 * time.Millisecond
	trialTime    = 700 * time.Millisecond

	// usageHalfLife is how soon a provider's past use stops counting against it.
	usageHalfLife = 200 * time.Millisecond
	// wasteFine multiplies the weight of a payment that is badly signed or already
	// answered, so that a flood of them gets a small share when others are waiting.
	wasteFine = 32
)

// How a provider's record of bad signatures sets the size of its groups.
const (
	recordPayments = 8192        // the length of the record
	suspectRate    = 1.0 / 65536 // above this, its payments are kept out of others' batches
	maxGroupSize   = 4096
	minGroupSize   = 4 // below this, signatures are cheaper singly
)

// A job is items from up to to of a request.
type job struct {
	request  request
	from, to int
	bytes    int
	arrived  time.Time
	account  *account
	// heavy is set, when the job is taken, if its provider is among the busiest.
	heavy bool
}

// A line is one provider's place in the queue, whose lock guards it.
type line struct {
	known bool // to the queue
	jobs  []job
	bytes int

	usage   float64 // bytes taken lately, and fines
	badRate float64 // the fraction of its recent payments that were badly signed

	trialEnds       time.Time // zero unless the line is longer than overloadWait
	trialBytes      int       // at the trial's start; 0 in the first, while a backlog is still arriving
	overloadedUntil time.Time
}

// A queue holds jobs until a worker is free, and chooses which go next: those
// of the provider that has been served least of late. So a provider that asks
// for less than an equal share never waits behind one that asks for more.
type queue struct {
	pushed chan struct{} // signalled when a push may have brought the next batch forward

	mu      sync.Mutex
	lines   []*line
	bytes   int
	items   int
	decayed time.Time
}

// A batch is the jobs whose signatures are checked together, groupSize at a time.
type batch struct {
	jobs      []job
	groupSize int
}

// push reports whether there was room for the job.
func (q *queue) push(j job) bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	l := &j.account.line
	if l.bytes+j.bytes > maxLineBytes {
		return false
	}
	if !l.known {
		l.known, q.lines = true, append(q.lines, l)
	}
	if q.bytes == 0 || q.bytes+j.bytes >= batchBytes {
		signal(q.pushed)
	}
	l.jobs = append(l.jobs, j)
	q.add(l, j, 1)
	return true
}

func (q *queue) pop(l *line) job {
	j := l.jobs[0]
	l.jobs[0], l.jobs = job{}, l.jobs[1:]
	q.add(l, j, -1)
	return j
}

func (q *queue) add(l *line, j job, sign int) {
	l.bytes += sign * j.bytes
	q.bytes += sign * j.bytes
	q.items += sign * (j.to - j.from)
}

func signal(c chan<- struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}

func (q *queue) len() int {
	q.mu.Lock()
	defer q.mu.Unlock()
	return q.items
}

// untilDue returns how long the next batch should still gather, if nothing more is pushed.
func (q *queue) untilDue(now time.Time) time.Duration {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.bytes >= batchBytes {
		return 0
	}
	wait := time.Hour
	for _, l := range q.lines {
		if len(l.jobs) > 0 {
			wait = min(wait, gatherTime-l.waited(now))
		}
	}
	return wait
}

// take returns the next batch, and the jobs that have waited too long to be worth doing.
func (q *queue) take(now time.Time) (next batch, late []job) {
	q.mu.Lock()
	defer q.mu.Unlock()
	for _, l := range q.lines {
		l.judge(now)
		for l.waited(now) > l.maxWait(now) {
			late = append(late, q.pop(l))
			if now.Before(l.overloadedUntil) {
				l.overloadedUntil = now.Add(trialTime)
			}
		}
	}
	return q.fill(q.decay(now)), late
}

// decay ages every line's usage, and returns the greatest.
func (q *queue) decay(now time.Time) (most float64) {
	factor := math.Exp2(-float64(now.Sub(q.decayed)) / float64(usageHalfLife))
	q.decayed = now
	for _, l := range q.lines {
		l.usage *= factor
		most = max(most, l.usage)
	}
	return most
}

func (q *queue) fill(mostUsage float64) (b batch) {
	waiting := slices.DeleteFunc(slices.Clone(q.lines), (*line).empty)
	if len(waiting) == 0 {
		return b
	}
	first := slices.MinFunc(waiting, (*line).compare)
	b.groupSize = first.groupSize()
	waiting = slices.DeleteFunc(waiting, func(l *line) bool { return l != first && (l.suspect() || first.suspect()) })
	for bytes := 0; bytes < batchBytes && len(waiting) > 0; waiting = slices.DeleteFunc(waiting, (*line).empty) {
		l := slices.MinFunc(waiting, (*line).compare)
		j := q.pop(l)
		l.usage += float64(j.bytes)
		j.heavy = l.usage >= mostUsage/2
		b.jobs, bytes = append(b.jobs, j), bytes+j.bytes
	}
	return b
}

// verified records how many of a job's payments were verified, and how many failed.
func (q *queue) verified(j *job, payments, bad int) {
	q.fine(j, bad)
	q.mu.Lock()
	defer q.mu.Unlock()
	l := &j.account.line
	l.badRate += (float64(bad) - l.badRate*float64(payments)) / recordPayments
}

// fine charges a job's provider for payments that were a waste to verify.
func (q *queue) fine(j *job, payments int) {
	if payments == 0 {
		return
	}
	q.mu.Lock()
	defer q.mu.Unlock()
	j.account.line.usage += float64(wasteFine * payments * j.bytes / (j.to - j.from))
}

func (l *line) empty() bool   { return len(l.jobs) == 0 }
func (l *line) suspect() bool { return l.badRate > suspectRate }

func (l *line) compare(other *line) int { return cmp.Compare(l.usage, other.usage) }

// groupSize is such that about one group in eight holds a bad signature, which
// is where what large groups save and what spoiled groups cost are in balance.
func (l *line) groupSize() int {
	size := int(min(1/(8*l.badRate), maxGroupSize))
	if size < minGroupSize {
		return 1
	}
	return size
}

// waited returns the age of the oldest job, or 0.
func (l *line) waited(now time.Time) time.Duration {
	if l.empty() {
		return 0
	}
	return now.Sub(l.jobs[0].arrived)
}

func (l *line) maxWait(now time.Time) time.Duration {
	if now.Before(l.overloadedUntil) {
		return overloadWait
	}
	return backlogWait
}

// judge tells a backlog, which shrinks, from an overload, which does not.
// Refusing a backlog would only bring it back a moment later.
func (l *line) judge(now time.Time) {
	switch {
	case l.waited(now) <= overloadWait:
		l.trialEnds = time.Time{}
	case l.trialEnds.IsZero():
		l.trialEnds, l.trialBytes = now.Add(trialTime), 0
	case now.After(l.trialEnds):
		if l.trialBytes > 0 && l.bytes > l.trialBytes*19/20 {
			l.overloadedUntil = now.Add(trialTime)
		}
		l.trialEnds, l.trialBytes = now.Add(trialTime), l.bytes
	}
}
