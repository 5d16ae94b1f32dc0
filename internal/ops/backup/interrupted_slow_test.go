//go:build long || tooling

package backup

import "testing"

func TestABaseEndsThoughTheBackupIsKilledBeforeAnyOneRunCouldCopyIt(t *testing.T) {
	withRig(t, func(r *rig) {
		for range 10 {
			longHistory{r}.shipFor(25 * second)
		}
		r.wantWhole()
	})
}
