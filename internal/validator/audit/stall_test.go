package audit

import (
	"errors"
	"testing"
	"time"

	"kestrel.example/kestrel/internal/protocol"
)

// The coordinator cuts the audit short every 8 s for another caller, who may be at the same validator.
func TestStartingOverIsNoProgressWhileAShardIsAway(t *testing.T) {
	for _, sameValidator := range []bool{false, true} {
		r := newRig(t)
		r.part = r.part[:protocol.HashBytes]
		r.kill(func(n protocol.Node) bool { return n.Role == protocol.Shard && n.Group == 1 })
		host := r.Host(caller)
		host.Process().(validator).MeasuredTrip = func(uint16) time.Duration { return 0 }
		request := func(reply func(Result, error)) { host.Do(func() { host.Process().(validator).Request(reply) }) }
		for i := range 8 {
			r.After(time.Duration(i+1)*8*time.Second, func() {
				if r.cutShort++; sameValidator {
					request(func(Result, error) {})
				}
			})
		}
		var answer error
		request(func(_ Result, err error) { answer = err })
		if !r.RunUntil(progressTimeout*3/2, func() bool { return errors.Is(answer, ErrStalled) }) {
			t.Errorf("the answer is %v after %v", answer, r.Now())
		}
	}
}
