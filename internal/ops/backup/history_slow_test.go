//go:build long || tooling

package backup

import (
	"testing"
	"time"

	"kestrel.example/kestrel/internal/ops/admin"
)

func TestAStoreThatMissedAShardsWholeLifeClaimsNothingUntilItsNextBase(t *testing.T) {
	for _, absence := range absences {
		t.Run(absence, func(t *testing.T) {
			withRig(t, func(r *rig) {
				w := newWorld(r)
				away := w.absences(time.Hour)[absence]
				w.watch(6 * second)
				away(func() {
					added := w.addShard()
					w.watch(5 * second)
					w.removeShard(added)
					w.watch(admin.LingerTime + second)
				})
				if claim := w.watch(12 * second); time.Since(claim) > 5*second {
					r.t.Errorf("in the end it claims all payments up to %s", claim)
				}
			})
		})
	}
}

func TestABackupClaimsNothingByAMapThatTheGroupsHaveLeftBehind(t *testing.T) {
	withRig(t, func(r *rig) {
		w := newWorld(r)
		r.shipFrom(w, 4*second)
		w.watch(6 * second)
		w.set(func() { w.mapStale = true })
		w.addShard()
		w.watch(14 * second)
		r.wantTrouble("cluster.toml")
		w.set(func() { w.mapStale = false })
		if claim := w.watch(8 * second); time.Since(claim) > 5*second {
			r.t.Errorf("in the end it claims all payments up to %s", claim)
		}
	})
}

func TestNoBaseIsTakenByAMapThatMayBeOld(t *testing.T) {
	withRig(t, func(r *rig) {
		w := newWorld(r)
		away := w.absences(4 * second)["cut off from the map"]
		w.watch(6 * second)
		away(func() {
			w.addShard()
			w.watch(10 * second)
		})
		if claim := w.watch(10 * second); time.Since(claim) > 5*second {
			r.t.Errorf("in the end it claims all payments up to %s", claim)
		}
	})
}
