package backup

import (
	"context"
	"errors"
	"strings"
	"syscall"
	"testing"
	"time"
)

func TestAFullStoreCanBePruned(t *testing.T) {
	withRig(t, func(r *rig) {
		kill := r.ship(2 * second)
		time.Sleep(10 * second)
		kill()
		full := len(r.store.objects)
		prune := func(refusal error) error {
			r.store.setHook(func(_ context.Context, name string) (bool, error) {
				if strings.HasPrefix(name, prunedFolder) && len(r.store.clone().objects) > full-3 {
					return false, refusal
				}
				return true, nil
			})
			_, err := Prune(r.t.Context(), r.reader(), r.credential, time.Now())
			return err
		}
		if err := prune(syscall.EACCES); !errors.Is(err, syscall.EACCES) || len(r.store.objects) != full {
			r.t.Fatalf("a store that forbids the mark gives %v, and keeps %d objects of %d", err, len(r.store.objects), full)
		}
		if err := prune(syscall.ENOSPC); err != nil || len(r.store.objects) >= full {
			r.t.Fatalf("a full store gives %v, and keeps %d objects of %d", err, len(r.store.objects), full)
		}
		r.wantWhole()
	})
}
