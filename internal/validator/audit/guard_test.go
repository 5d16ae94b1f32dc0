package audit

import (
	"testing"
	"time"

	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/replica/witness/guard"
)

func TestAFlippedBitInATallyUnbalancesNoAudit(t *testing.T) {
	for name, tally := range map[string]func(a *Auditor) *protocol.Tally{
		"at the reader":  func(a *Auditor) *protocol.Tally { return &a.jobs[0][0].Tally },
		"at the auditor": func(a *Auditor) *protocol.Tally { return &a.rounds[0].stretches[0].earlier },
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			r.part = r.part[:protocol.HashBytes]
			r.After(100*time.Millisecond, func() { tally(r.Host(caller).Process().(validator).Auditor).Coins ^= 1 << 20 })
			defer func() {
				if cause := recover(); cause != guard.ErrChanged {
					t.Errorf("the validator stopped with %v", cause)
				}
			}()
			r.audit(caller)
		})
	}
}
