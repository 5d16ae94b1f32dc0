package pace

import (
	"testing"
	"time"
)

func TestOnlyAQueueThatIsTooLongAndNoShorterIsOverloaded(t *testing.T) {
	const step, short, harmless = 50 * time.Millisecond, 200 * time.Millisecond, 600 * time.Millisecond
	for name, c := range map[string]struct {
		wait       func(now time.Duration) time.Duration
		overloaded bool
	}{
		"it keeps growing":     {func(now time.Duration) time.Duration { return now / 2 }, true},
		"it stays long":        {func(time.Duration) time.Duration { return time.Second }, true},
		"it stays harmless":    {func(time.Duration) time.Duration { return harmless }, false},
		"a burst's is drained": {func(now time.Duration) time.Duration { return min(4*now, 4200*time.Millisecond-now/5) }, false},
	} {
		var o Overload
		now, overloaded := time.Duration(0), false
		for ; now < 10*time.Second; now += step {
			overloaded = o.Watch(now, c.wait(now), c.wait(now).Seconds(), short, harmless) || overloaded
		}
		if overloaded != c.overloaded || o.Watch(now+overloadMemory, short, 0, short, harmless) {
			t.Errorf("%s: overloaded is %t, or the verdict does not end", name, overloaded)
		}
	}
}
