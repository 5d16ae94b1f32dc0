package admin

import (
	"time"

	"kestrel.example/kestrel/internal/clustermap"
)

// A countdown times the wait of a cut of the retention, by the monotonic clock of one replica of the map.
type countdown struct {
	job         uint64
	leftSeconds int64
	since       time.Time // when this process first saw that so much was left
}

// due returns the command that counts the next step of the wait, once that much time has passed.
func (c *countdown) due(m *clustermap.Map) (command clustermap.Command, due bool) {
	job := m.PendingCut()
	if job == nil {
		return command, false
	}
	if c.job != job.Number || c.leftSeconds != job.Cut.WaitSeconds {
		*c = countdown{job.Number, job.Cut.WaitSeconds, time.Now()}
	}
	step := m.WaitStep(job.Cut)
	return clustermap.Command{Verb: clustermap.Wait, Job: c.job, Seconds: c.leftSeconds - step}, time.Since(c.since) >= time.Duration(step)*time.Second
}
