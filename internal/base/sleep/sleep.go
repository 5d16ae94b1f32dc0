// Package sleep waits for a time, unless a context ends first.
package sleep

import (
	"context"
	"time"
)

// For waits for d or the end of ctx, and reports whether ctx is still alive.
func For(ctx context.Context, d time.Duration) bool {
	if d > 0 { // a timer that is already due can crash the race detector; see journal/ci.md
		select {
		case <-time.After(d):
		case <-ctx.Done():
		}
	}
	return ctx.Err() == nil
}

// Until is [For] up to a time of day.
func Until(ctx context.Context, t time.Time) bool { return For(ctx, time.Until(t)) }

// began is the first of this process's beats. Other processes have other beats, so those that ask one node do not all come at once.
var began = time.Now()

// ToBeat returns the time until the next multiple of a period since the process began. A wake-up costs more than most periodic jobs do,
// and jobs that wait for the same beat share one.
func ToBeat(period time.Duration) time.Duration {
	return period - (time.Since(began)%period+period)%period
}

// UntilBeat is [For] up to the next beat.
func UntilBeat(ctx context.Context, period time.Duration) bool { return For(ctx, ToBeat(period)) }
