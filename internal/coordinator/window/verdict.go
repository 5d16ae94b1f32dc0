package window

import (
	"time"

	"kestrel.example/kestrel/internal/base/pace"
	"kestrel.example/kestrel/internal/base/timing"
)

const (
	// harmlessWait leaves a payment ample time to settle. After a gap in the answers, such as an
	// election leaves, the group needs time to reach its speed. So twice as long is harmless for a while.
	harmlessWait   = 3 * timing.Failover / 5
	gap, gapMemory = 2 * timing.Repeat, timing.GiveUp
)

// A Verdict says whether the queue is overloaded. The leader gives it for all validators. If each judged
// for itself, the first to refuse payments would stop the queue from growing, and be left to refuse them alone.
type Verdict struct {
	overload           pace.Overload
	answered, gapUntil time.Duration
}

// Overloaded takes the wait in the queue and its length, whenever the leader answers any payment. Only the length
// shows whether it is growing, since the wait also falls while a new leader gathers speed.
func (v *Verdict) Overloaded(now, wait time.Duration, length int) bool {
	if now-v.answered > gap {
		v.gapUntil = now + gapMemory
	}
	harmless := harmlessWait
	if v.answered = now; now < v.gapUntil {
		harmless *= 2
	}
	return v.overload.Watch(now, wait, float64(length), pace.ShortWait, harmless)
}
