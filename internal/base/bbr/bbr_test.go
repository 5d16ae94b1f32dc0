package bbr

import (
	"testing"
	"time"
)

func TestAQueueOrALossIsLeftToBBR(t *testing.T) {
	const ms = time.Millisecond
	for name, c := range map[string]struct {
		path
		since time.Duration
		want  bool
	}{
		"a clear path":                   {path{55 * ms, 50 * ms, 100, false}, restartEvery, true},
		"a short one, on a busy host":    {path{3 * ms, ms / 10, 100, false}, restartEvery, true},
		"a queue":                        {path{90 * ms, 50 * ms, 100, false}, restartEvery, false},
		"a queue, as the pause nears":    {path{90 * ms, 50 * ms, 100, false}, longestRun, true},
		"a loss":                         {path{50 * ms, 50 * ms, 100, true}, longestRun, false},
		"a pause that has already begun": {path{50 * ms, 50 * ms, pauseWindow, false}, longestRun, false},
	} {
		if got := c.allowsRestart(c.since); got != c.want {
			t.Errorf("%s: got %v", name, got)
		}
	}
}
