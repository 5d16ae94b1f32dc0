package admin

import (
	"testing"
	"testing/synctest"
	"time"

	"kestrel.example/kestrel/internal/clustermap"
)

func TestEachStepOfACutsWaitIsTimedFromWhenItWasSeen(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		job := &clustermap.Job{Number: 2, Step: clustermap.Waiting, Cut: &clustermap.Cut{WaitSeconds: 24 * 3600}}
		m, began := &clustermap.Map{Jobs: []*clustermap.Job{job}}, time.Now()
		var wait countdown
		for ; job.Cut.WaitSeconds > 0; time.Sleep(time.Second) {
			if command, due := wait.due(m); due {
				job.Cut.WaitSeconds = command.Seconds
			}
		}
		if took := time.Since(began); took < clustermap.Day || took > clustermap.Day+time.Minute {
			t.Errorf("the wait took %v", took)
		}
	})
}
