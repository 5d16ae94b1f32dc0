package gateway

import (
	"sync"
	"time"

	"kestrel.example/kestrel/internal/protocol/health"
	"kestrel.example/kestrel/internal/validator/intake"
)

// born is the zero of the meters' clock.
var born = time.Now()

// stageWaits times requests and batches, and counts each once for every payment in it.
type stageWaits struct {
	mu                           sync.Mutex
	queue, verify, stamp, settle health.Meter
	open                         map[*settlingCall]struct{}
}

// A settlingCall is some payments that were given to the core together. The core answers each exactly once.
type settlingCall struct {
	began time.Time
	age   time.Duration // that they had then
	left  int
}

func (s *stageWaits) add(stage *health.Meter, since time.Time, payments int) {
	now := time.Now()
	s.mu.Lock()
	defer s.mu.Unlock()
	stage.Add(now.Sub(born), now.Sub(since), payments)
}

func (s *stageWaits) verified(since time.Time, payments int) { s.add(&s.verify, since, payments) }
func (s *stageWaits) stamped(since time.Time, payments int)  { s.add(&s.stamp, since, payments) }

func (s *stageWaits) addQueued(jobs []intake.Job) {
	for i := range jobs {
		if _, pays := jobs[i].Request.(*submission); pays {
			s.add(&s.queue, jobs[i].Arrived, jobs[i].To-jobs[i].From)
		}
	}
}

func (s *stageWaits) beginSettling(payments int, age time.Duration) *settlingCall {
	call := &settlingCall{time.Now(), age, payments}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.open == nil {
		s.open = map[*settlingCall]struct{}{}
	}
	if payments > 0 {
		s.open[call] = struct{}{}
	}
	return call
}

// settled counts the answer to one payment of a call.
func (s *stageWaits) settled(call *settlingCall) {
	wait := time.Since(call.began)
	s.mu.Lock()
	defer s.mu.Unlock()
	s.settle.Add(call.began.Sub(born)+wait, wait, 1)
	if call.left--; call.left == 0 {
		delete(s.open, call)
	}
}

// openWaits returns how long the payments that are with the core have been there, and how long they have waited in all.
func (s *stageWaits) openWaits() (settling, whole health.Waits) {
	now := time.Now()
	s.mu.Lock()
	defer s.mu.Unlock()
	for call := range s.open {
		settling.Add(now.Sub(call.began), call.left)
		whole.Add(now.Sub(call.began)+call.age, call.left)
	}
	return settling, whole
}

// Stages says what payments have waited for. Any goroutine may call it.
func (g *Gateway) Stages() []health.StageWaits {
	s, now := &g.counters.stages, time.Since(born)
	open, _ := s.openWaits()
	s.mu.Lock()
	defer s.mu.Unlock()
	settling := s.settle.Report(health.Settling, now)
	settling.Open = open
	return []health.StageWaits{s.queue.Report(health.InQueue, now), s.verify.Report(health.Verifying, now), s.stamp.Report(health.Stamping, now), settling}
}
