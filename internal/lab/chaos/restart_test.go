//go:build long && timed

// The race detector makes every node several times slower, and a limit in
// seconds would then measure the detector.

package chaos

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"kestrel.example/kestrel/internal/base/sleep"
	"kestrel.example/kestrel/internal/lab/fault"
	"kestrel.example/kestrel/internal/protocol"
)

func TestRollingRestartKeepsEveryPaymentUnderTwoSeconds(t *testing.T) {
	mustPass(t, func(o Options) (Result, error) {
		result, err := runLocal(t.Context(), o, func(s *script) {
			for site := range protocol.Site(protocol.Sites) {
				sleep.For(s.ctx, time.Second/2)
				s.begin(fault.Stop, s.injector.Site(site))()
				s.awaitHealth()
			}
		})
		if wait := time.Duration(result.LongestWaitMS) * time.Millisecond; wait >= settledWithin {
			err = errors.Join(err, fmt.Errorf("a payment waited %v", wait))
		}
		return result, err
	})
}
