package sleep

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

// Under the race detector of Go 1.26 this aborts if such a wait sets a timer.
func TestAWaitForNoTimeEndsAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ended, end := context.WithCancel(t.Context())
		end()
		began := time.Now()
		var all sync.WaitGroup
		for range 16 {
			all.Go(func() {
				for range 20_000 {
					if !For(t.Context(), 0) || For(ended, -1) {
						t.Error("a wait misreported whether its context had ended")
						return
					}
				}
			})
		}
		if all.Wait(); time.Since(began) > 0 {
			t.Errorf("the waits took %v", time.Since(began))
		}
	})
}
