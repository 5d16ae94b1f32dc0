//go:build long || tooling

package backup

import (
	"testing"
	"time"

	"kestrel.example/kestrel/internal/protocol"
)

func TestARestartEndsNoAlarm(t *testing.T) {
	withRig(t, func(r *rig) {
		r.liars = protocol.SetOf(0)
		kill := r.ship(time.Hour)
		time.Sleep(10 * second)
		r.set(func() { r.liars, r.dropped = 0, r.applied() })
		r.store.alter(r.newest().Setup.Map.String())
		time.Sleep(20 * second)
		for range 2 {
			kill()
			kill = r.ship(time.Hour)
			time.Sleep(3 * second)
			for _, words := range []string{"differ", "dropped entries", "does not match its name"} {
				r.wantTrouble(words)
			}
		}
		time.Sleep(lasts[logGap])
		if troubles := r.status().Troubles; len(troubles) != 2 {
			r.t.Errorf("once the alarm for the gap is over, the troubles are %q", troubles)
		}
	})
}
