//go:build long

package backup

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"kestrel.example/kestrel/internal/ops/admin"
)

// Each history draws changes of the map, absences of the backup, dropped logs and prunings.
func TestWhatAStoreClaimsCanBeRestored(t *testing.T) {
	for seed := uint64(100); seed < 140; seed++ {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			withRig(t, func(r *rig) {
				w, random := newWorld(r), rand.New(rand.NewPCG(seed, 0))
				away := w.absences([]time.Duration{7 * second, time.Hour}[random.IntN(2)])
				changes := func() {
					for range 1 + random.IntN(4) {
						switch shards := w.truth.Topology.Shards; random.IntN(7) {
						case 0, 1:
							w.addShard()
						case 2, 3:
							w.removeShard(slices.Max(shards))
						case 4:
							w.removeShard(shards[0])
						case 5:
							r.set(func() { r.dropped = r.applied() - 1 })
						case 6:
							if _, err := Prune(r.t.Context(), r.reader(), r.credential, time.Now().Add(-time.Duration(random.IntN(30))*second)); err != nil && !errors.Is(err, ErrNoBase) {
								r.t.Fatal(err)
							}
						}
						time.Sleep(time.Duration(random.IntN(1000)) * time.Millisecond)
						w.watch(time.Duration(random.IntN(6)) * second)
					}
				}
				for range 8 {
					if random.IntN(2) == 0 {
						away[absences[random.IntN(len(absences))]](changes)
					} else {
						changes()
					}
				}
				time.Sleep(2 * admin.LingerTime)
				if claim := w.watch(20 * second); time.Since(claim) > 5*second {
					r.t.Errorf("long after the last fault, it claims all payments up to %s, with the troubles %q", claim, r.status().Troubles)
				}
			})
		})
	}
}
