package coordinator

import (
	"testing"
	"time"

	"kestrel.example/kestrel/internal/base/timing"
	"kestrel.example/kestrel/internal/coordinator/window"
)

// A validator repeats no payment that is younger than the backlog. So one that was lost must come to be older.
func TestALineForTheProcessorIsReportedWithABoundedAge(t *testing.T) {
	const perSecond = 1 << 20
	in := intake{common: new(common), queue: window.New[*request](window.Config{}, 0, window.Legacy{Usual: perSecond})}
	for _, c := range []struct{ line, want time.Duration }{{timing.Tick, 0}, {time.Second, time.Second}, {time.Minute, timing.GiveUp}} {
		in.crowded = int(perSecond * c.line.Seconds())
		if m, _ := in.describeQueue(); m.Backlog != c.want {
			t.Errorf("with a line of %v the backlog is %v old", c.line, m.Backlog)
		}
	}
}
