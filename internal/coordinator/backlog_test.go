package coordinator

import (
	"testing"
	"time"

	"kestrel.example/kestrel/internal/coordinator/window"
	"kestrel.example/kestrel/internal/timing"
)

// A validator repeats no payment that is younger than the backlog. So one that was lost must come to be older.
func TestALineForTheProcessorIsReportedWithABoundedAge(t *testing.T) {
	in := intake{common: new(common), queue: window.New[*request](window.Config{}, 0, 0)}
	for _, c := range []struct{ crowdedFor, want time.Duration }{{timing.Tick, 0}, {time.Second, time.Second}, {time.Minute, timing.GiveUp}} {
		for in.now < c.crowdedFor {
			in.now += timing.Tick
			in.queue.Take(in.now, in.now, 0)
		}
		if age, supplied := in.backlog(); age != c.want || supplied != c.want {
			t.Errorf("after %v the backlog is %v old, and supplied is %v", c.crowdedFor, age, supplied)
		}
	}
}
