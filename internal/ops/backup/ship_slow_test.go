//go:build long || tooling

package backup

import (
	"context"
	"errors"
	"maps"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"
)

func TestShippingCanBeKilledAtEveryWrite(t *testing.T) {
	withRig(t, func(r *rig) {
		for write := range int64(2 * 36) { // more than a base takes
			r.store = &memory{objects: map[string][]byte{}}
			var writes atomic.Int64
			r.store.setHook(func(ctx context.Context, _ string) (bool, error) {
				if n := writes.Add(1); n > write/2 {
					<-ctx.Done()
					return n == write/2+1 && write%2 == 0, ctx.Err()
				}
				return true, nil
			})
			r.set(func() { r.began = time.Now() })
			kill := r.ship(time.Hour)
			for writes.Load() <= write/2 {
				time.Sleep(second)
			}
			kill()
			if _, err := r.problems(r.reader()); err != nil && !errors.Is(err, ErrNoBase) {
				r.t.Fatalf("killed at write %d: %v", write/2, err)
			}
			r.store.setHook(nil)
			kill = r.ship(time.Hour)
			time.Sleep(5 * second)
			r.wantWhole()
			r.wantTrouble("")
			kill()
		}
	})
}

func TestAStoreTakesOneBackupOfOneCluster(t *testing.T) {
	var other *memory
	withRig(t, func(r *rig) {
		first := r.ship(time.Hour)
		time.Sleep(6 * second)
		other = r.store.clone()
		second := r.ship(time.Hour)
		time.Sleep(time.Minute)
		if errs := []error{first(), second()}; (errs[0] == nil) == (errs[1] == nil) || !strings.Contains(errors.Join(errs...).Error(), "another backup") {
			r.t.Errorf("two backups in one store end with %v", errs)
		}
		r.wantWhole()
	})
	withRig(t, func(r *rig) {
		r.store = other.clone()
		kill := r.ship(time.Hour)
		time.Sleep(6 * second)
		if err := kill(); err == nil || !slices.Equal(slices.Sorted(maps.Keys(r.store.objects)), slices.Sorted(maps.Keys(other.objects))) {
			r.t.Errorf("a backup in another cluster's store ends with %v", err)
		}
	})
}
