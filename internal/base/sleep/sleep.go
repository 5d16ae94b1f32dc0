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
