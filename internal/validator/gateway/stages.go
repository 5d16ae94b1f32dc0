package gateway

import (
	"sync"
	"time"

	"kestrel.example/kestrel/internal/protocol/health"
	"kestrel.example/kestrel/internal/validator/intake"
)

// stageWaits times requests and batches, and counts each once for every payment in it. So a payment costs no clock and no lock.
type stageWaits struct {
	mu    sync.Mutex
	waits [len(health.Stages)]health.Waits
}

func (s *stageWaits) add(stage health.Stage, since time.Time, payments int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.waits[stage].Add(time.Since(since), payments)
}

func (s *stageWaits) addQueued(jobs []intake.Job) {
	now := time.Now()
	s.mu.Lock()
	defer s.mu.Unlock()
	for i := range jobs {
		if _, pays := jobs[i].Request.(*submission); pays {
			s.waits[health.InQueue].Add(now.Sub(jobs[i].Arrived), jobs[i].To-jobs[i].From)
		}
	}
}

func (s *stageWaits) report() [len(health.Stages)]health.Waits {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.waits
}
