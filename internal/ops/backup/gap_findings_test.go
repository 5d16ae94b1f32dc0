//go:build findings

package backup

import (
	"testing"
	"time"
)

// Bug 873. The replicas' logs do not reach back to where the backup stopped.
func TestABackupThatStopsForLongerThanTheLogLastsHasNoGap(t *testing.T) {
	withRig(t, func(r *rig) {
		kill := r.ship(time.Hour)
		time.Sleep(10 * second)
		kill()
		time.Sleep(10 * second)
		r.set(func() { r.dropped = r.applied() })
		r.ship(time.Hour)
		time.Sleep(30 * second)
		for record, err := range r.reader().records(r.t.Context(), 1, r.newest().Number) {
			if must(record, err).Gap != "" {
				r.t.Fatalf("record %d has a gap: %s", record.Number, record.Gap)
			}
		}
	})
}
