package backup

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cespare/xxhash/v2"

	"kestrel.example/kestrel/internal/ops/admin"
	"kestrel.example/kestrel/internal/ops/store"
	"kestrel.example/kestrel/internal/replica/directory"
	"kestrel.example/kestrel/internal/replica/storage"
)

// A longHistory has forty more volumes, each of which takes two seconds to copy.
type longHistory struct{ *rig }

func (l longHistory) Borrow(ctx context.Context, h admin.Host, least uint64) (directory.Loan, error) {
	loan, err := l.rig.Borrow(ctx, h, least)
	for i := range 40 {
		label := fmt.Sprintf("volume-%d-to-%d", i+2, i+3)
		content := h.At(0).String() + label
		loan.Blobs = slices.Insert(loan.Blobs, 0, storage.Blob{Label: label, Size: int64(len(content)), Sum: xxhash.Sum64String(content)})
	}
	return loan, err
}

func (l longHistory) Piece(ctx context.Context, h admin.Host, form admin.Form, blob storage.Blob, number int64) ([]byte, error) {
	time.Sleep(2 * second)
	return l.rig.Piece(ctx, h, form, blob, number)
}

func (l longHistory) shipFor(span time.Duration) {
	kill := l.shipFrom(l, time.Hour)
	time.Sleep(span)
	must(0, kill())
}

func TestAResumedBaseCopiesAgainWhatTheStoreHasLost(t *testing.T) {
	withRig(t, func(r *rig) {
		longHistory{r}.shipFor(25 * second)
		for name, content := range r.store.clone().objects {
			if string(content) == "shard-0-avolume-41-to-42" {
				must(0, r.store.Delete(r.t.Context(), name))
			}
		}
		longHistory{r}.shipFor(100 * second)
		r.wantWhole()
	})
}

func TestABackupEndsOnceItsSessionTokenHasExpired(t *testing.T) {
	withRig(t, func(r *rig) {
		kill := r.ship(time.Hour)
		time.Sleep(10 * second)
		r.store.setHook(func(context.Context, string) (bool, error) { return false, store.ErrKeysExpired })
		time.Sleep(10 * second)
		if err := kill(); !errors.Is(err, store.ErrKeysExpired) {
			r.t.Errorf("it ran on with keys that can never work again, or ended with %v", err)
		}
	})
}
