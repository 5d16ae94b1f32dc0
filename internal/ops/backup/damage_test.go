package backup

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cespare/xxhash/v2"

	"kestrel.example/kestrel/internal/ops/admin"
	"kestrel.example/kestrel/internal/ops/store"
	"kestrel.example/kestrel/internal/replica/directory"
	"kestrel.example/kestrel/internal/replica/storage"
)

func (m *memory) alter(name string) {
	m.Lock()
	defer m.Unlock()
	m.objects[name] = append([]byte{0}, m.objects[name]...)
}

func TestPruningRemovesNothingIfWhatWouldStayIsAltered(t *testing.T) {
	withRig(t, func(r *rig) {
		kill := r.ship(2 * second)
		time.Sleep(10 * second)
		kill()
		whole := r.store.clone()
		if must(Prune(r.t.Context(), r.reader(), r.credential, time.Now())).Removed == 0 {
			r.t.Fatal("there is nothing to prune")
		}
		pruned, tried := r.store, 0
		for name := range pruned.objects {
			r.store = pruned.clone()
			r.store.alter(name)
			if _, err := r.problems(r.reader()); err == nil || !strings.HasPrefix(name, objectsFolder) {
				continue
			}
			r.store, tried = whole.clone(), tried+1
			r.store.alter(name)
			if _, err := Prune(r.t.Context(), r.reader(), r.credential, time.Now()); !strings.Contains(fmt.Sprint(err), name) || len(r.store.objects) != len(whole.objects) {
				r.t.Errorf("with %s altered, it gives %v and leaves %d objects of %d", name, err, len(r.store.objects), len(whole.objects))
			}
		}
		if tried < 10 {
			r.t.Errorf("only %d objects are needed", tried)
		}
	})
}

// An archive is a cluster with many volumes, and whose audits can be made to fail.
type archive struct {
	*rig
	unbalanced atomic.Bool
}

func (a *archive) Borrow(ctx context.Context, h admin.Host, least uint64) (directory.Loan, error) {
	loan, err := a.rig.Borrow(ctx, h, least)
	for i := range 40 {
		label := fmt.Sprintf("volume-%d-to-%d", i+2, i+3)
		content := h.At(0).String() + label
		loan.Blobs = slices.Insert(loan.Blobs, 0, storage.Blob{Label: label, Size: int64(len(content)), Sum: xxhash.Sum64String(content)})
	}
	return loan, err
}

func (a *archive) Audit(ctx context.Context, h admin.Host) (admin.Audited, error) {
	audited, err := a.rig.Audit(ctx, h)
	audited.Balanced = !a.unbalanced.Load()
	return audited, err
}

func (r *rig) lastVolume() (piece string) {
	files := must(r.reader().base(r.t.Context(), r.newest().Base)).files()
	return must(r.reader().pieces(r.t.Context(), files[len(files)-1]))[0].String()
}

func TestADamagedVolumeAmongManyIsCopiedAgainEvenAfterARestart(t *testing.T) {
	withRig(t, func(r *rig) {
		nodes := &archive{rig: r}
		kill := r.shipFrom(nodes, time.Hour)
		time.Sleep(8 * second)
		nodes.unbalanced.Store(true)
		r.store.alter(r.lastVolume())
		time.Sleep(8 * second)
		if kill(); !must(r.reader().SourceAt(r.t.Context(), r.newest())).WholeUpTo().IsZero() {
			r.t.Error("the store claims payments, though its only base is damaged")
		}
		r.shipFrom(&archive{rig: r}, time.Hour)
		time.Sleep(leastRest - second/4)
		must(Prune(r.t.Context(), r.reader(), r.credential, time.Now()))
		r.wantWhole()
	})
}

func TestAStoreIsSoundAgainOnceWhatWasMissedIsPutBack(t *testing.T) {
	for _, pick := range []func(*rig) string{(*rig).lastVolume, func(r *rig) string { return numbered(indexFolder, r.newest().Number) }} {
		withRig(t, func(r *rig) {
			nodes, ctx := &archive{rig: r}, r.t.Context()
			kill := r.shipFrom(nodes, time.Hour)
			time.Sleep(8 * second)
			nodes.unbalanced.Store(true)
			name := pick(r)
			content := must(r.store.Get(ctx, name))
			must(0, r.store.Delete(ctx, name))
			time.Sleep(8 * second)
			kill()
			r.wantTrouble(name)
			must(0, r.store.Put(ctx, name, content))
			if r.wantWhole(); must(r.reader().SourceAt(ctx, r.newest())).WholeUpTo().IsZero() {
				r.t.Errorf("with %s put back, the store claims nothing", name)
			}
		})
	}
}

func TestAMissingVolumeIsNoticedOutOfItsTurn(t *testing.T) {
	withRig(t, func(r *rig) {
		kill := r.shipFrom(&archive{rig: r}, time.Hour)
		time.Sleep(8 * second)
		kill()
		lost := r.lastVolume()
		delete(r.store.objects, lost)
		slowly := func(context.Context, int) error { time.Sleep(volumesTime); return nil }
		if err := r.reader().checkInTurn(r.t.Context(), r.newest(), new(0), slowly); !strings.Contains(fmt.Sprint(err), lost) {
			r.t.Errorf("one pass gives %v", err)
		}
	})
}

func TestAnIndexThatHasLostItsEndIsNamed(t *testing.T) {
	withRig(t, func(r *rig) {
		kill := r.ship(time.Hour)
		time.Sleep(15 * second)
		kill()
		first := numbered(indexFolder, r.newest().Number-3)
		maps.DeleteFunc(r.store.objects, func(name string, _ []byte) bool { return strings.HasPrefix(name, indexFolder) && name >= first })
		if _, err := r.problems(r.reader()); !strings.Contains(fmt.Sprint(err), first) {
			r.t.Errorf("without its last four records, a check gives %v", err)
		}
	})
}

func TestAnObjectMayBeLargerThanTheStoreAllows(t *testing.T) {
	ctx, kept := t.Context(), &memory{objects: map[string][]byte{}}
	r, large := Reader{Store: store.Only(kept, "")}, bytes.Repeat([]byte("odd"), store.MaxObjectBytes/3+1)
	var ref Ref
	for _, size := range []int{0, store.MaxObjectBytes, len(large)} {
		clear(kept.objects)
		if ref = must(r.PutObject(ctx, 1, large[:size])); !bytes.Equal(must(r.Object(ctx, ref)), large[:size]) {
			t.Errorf("%d bytes do not come back", size)
		}
		for name := range kept.objects {
			if wholeName(name) != ref.String() {
				t.Errorf("%s would be pruned while %s is needed", name, ref)
			}
		}
	}
	delete(kept.objects, ref.part(1))
	_, err := r.Object(ctx, ref)
	if damage, _ := errors.AsType[*Damage](err); damage == nil || damage.Object != ref.part(1) {
		t.Errorf("without its second part, it gives %v", err)
	}
}
