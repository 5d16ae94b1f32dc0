package archive

import (
	"bytes"
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/time/rate"

	"kestrel.example/kestrel/internal/ops/store"
	"kestrel.example/kestrel/internal/replica/storage"
)

var errService = errors.New("the service has failed")

// A memoryBucket is an S3 service that has faults when it is told to.
type memoryBucket struct {
	mu      sync.Mutex
	objects map[string][]byte
	calls   int
	failAt  int  // the number of the one call that fails
	lands   bool // though it has had its effect
	down    bool
	garbles bool                         // what it stores
	delay   func(call int) time.Duration // of a read
}

func (m *memoryBucket) call(effect func() error) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.calls++
	if m.down || m.calls == m.failAt && !m.lands {
		return errService
	} else if err := effect(); m.calls != m.failAt {
		return err
	}
	return errService
}

func (m *memoryBucket) Put(_ context.Context, name string, content []byte) error {
	return m.call(func() error {
		if _, taken := m.objects[name]; taken {
			return fs.ErrExist
		}
		if m.objects[name] = bytes.Clone(content); m.garbles && len(content) > 0 {
			m.objects[name][len(content)-1]++
		}
		return nil
	})
}

func (m *memoryBucket) Get(ctx context.Context, name string) ([]byte, error) {
	return m.GetRange(ctx, name, 0, store.MaxObjectBytes)
}

func (m *memoryBucket) GetRange(ctx context.Context, name string, offset, size int64) (content []byte, _ error) {
	var delay time.Duration
	err := m.call(func() error {
		whole, found := m.objects[name]
		if m.delay != nil {
			delay = m.delay(m.calls)
		}
		if !found {
			return fs.ErrNotExist
		}
		content = whole[min(offset, int64(len(whole))):min(offset+size, int64(len(whole)))]
		return nil
	})
	select {
	case <-time.After(delay):
		return content, err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func (m *memoryBucket) List(_ context.Context, folder string) (names []string, _ error) {
	err := m.call(func() error {
		names = slices.DeleteFunc(slices.Sorted(maps.Keys(m.objects)), func(name string) bool { return !strings.HasPrefix(name, folder+"/") })
		return nil
	})
	return names, err
}

func (m *memoryBucket) Delete(_ context.Context, name string) error {
	return m.call(func() error { delete(m.objects, name); return nil })
}

// patientIn returns a directory that does not take a busy machine for a bucket that is away.
func patientIn(t *testing.T, data storage.FS, objects store.Bucket) *Dir {
	d := New(t.Context(), data, "s3://bucket", slog.New(slog.DiscardHandler)).in(objects)
	d.patience = time.Minute
	return d
}

// newBucketRig returns a directory with one volume of some size, which has yet to move.
func newBucketRig(t *testing.T, objects store.Bucket, size int) *rig {
	r := &rig{t: t, data: t.TempDir(), content: make([]byte, size)}
	rand.NewChaCha8([32]byte{}).Read(r.content)
	data := must(storage.OpenDir(r.data))
	t.Cleanup(func() { data.Close() })
	r.Dir = patientIn(t, data, objects)
	r.volume = must(storage.WriteBlob(r, "volume-1-to-2", r.content))
	return r
}

func newMemoryBucket() *memoryBucket { return &memoryBucket{objects: map[string][]byte{}} }

func (r *rig) restart() {
	r.Dir = patientIn(r.t, r.FS, r.bucket.objects)
	must(0, r.Reconcile())
}

func (r *rig) tryMove() error { return r.moveAll(rate.NewLimiter(rate.Inf, 0)) }

// liveInBucket takes a volume of several parts through damage, the loss of its data directory, and its pruning.
func liveInBucket(t *testing.T, objects store.Bucket) {
	r, ctx := newBucketRig(t, objects, partBytes+100_000), t.Context()
	r.moveNow()
	r.wantMoved()
	across := make([]byte, 100)
	if must(must(r.Open(r.volume.Name())).ReadAt(across, partBytes-50)); !bytes.Equal(across, r.content[partBytes-50:][:100]) {
		t.Error("a read across two parts is wrong")
	}
	last := partName(r.volume.Name(), 1)
	for name, content := range map[string][]byte{"missing": nil, "short": {1}, "altered": make([]byte, 100_000)} {
		if must(0, objects.Delete(ctx, last)); content != nil {
			must(0, objects.Put(ctx, last, content))
		}
		r.restart()
		if err := storage.VerifyBlob(r, r.volume); !errors.Is(err, storage.ErrDamaged) || errors.Is(err, storage.ErrAway) {
			t.Errorf("a part that is %s gives %v", name, err)
		}
		r.fetch()
		r.moveNow()
		r.wantMoved()
	}
	must(0, storage.RemoveFiles(r.FS, func(string) bool { return true }))
	r.restart()
	r.wantMoved()
	must(0, storage.SweepBlobs(r, nil))
	r.moveNow()
	r.wantMoved() // since no checkpoint of this directory has listed it
	must(0, storage.SweepBlobs(r, []storage.Blob{r.volume}))
	must(0, storage.SweepBlobs(r, nil))
	r.moveNow()
	if left := append(must(objects.List(ctx, partsFolder)), must(objects.List(ctx, volumesFolder))...); len(left) > 0 || r.watch() != nil {
		t.Errorf("after the pruning the bucket has %q, and the watch gives %v", left, r.watch())
	}
}

func TestAVolumeLivesInABucket(t *testing.T) { liveInBucket(t, newMemoryBucket()) }

func TestNoFailedCallToABucketLosesAVolume(t *testing.T) {
	for _, lands := range []bool{false, true} {
		for at, failed := 1, true; failed; at++ {
			service := newMemoryBucket()
			r := newBucketRig(t, service, 1000)
			service.failAt, service.lands = at, lands
			failed, service.failAt = r.tryMove() != nil, 0
			r.restart()
			must(0, storage.VerifyBlob(r, r.volume))
			r.moveNow()
			r.wantMoved()

			must(0, storage.SweepBlobs(r, nil))
			service.failAt = service.calls + at
			failed, service.failAt = r.tryMove() != nil || failed, 0
			r.restart()
			if r.moveNow(); len(service.objects) > 0 {
				t.Errorf("call %d of the pruning fails, and leaves %d objects", at, len(service.objects))
			}
		}
	}
}

func TestAVolumeStaysOnItsDiskUntilTheBucketGivesItBack(t *testing.T) {
	service := newMemoryBucket()
	r := newBucketRig(t, service, 1000)
	if service.garbles = true; r.tryMove() == nil || !exists(r.data, r.volume.Name()) || len(must(service.List(t.Context(), volumesFolder))) > 0 {
		t.Fatal("a copy that is wrong has been taken for the volume")
	}
	service.garbles = false
	r.moveNow()
	r.wantMoved()
}

func TestADamagedVolumeReplacesNoPartInABucket(t *testing.T) {
	r := newBucketRig(t, newMemoryBucket(), partBytes+1)
	r.moveNow()
	path := filepath.Join(r.data, r.volume.Name())
	must(0, os.WriteFile(path, make([]byte, r.volume.Size), 0o600))
	r.moveNow()
	must(0, os.Remove(path))
	r.restart()
	r.wantMoved()
}

func TestABucketThatFailsOrHasNoKeysIsAway(t *testing.T) {
	service := newMemoryBucket()
	r := newBucketRig(t, service, 1000)
	r.moveNow()
	service.down = true
	for _, d := range []*Dir{r.Dir, NewInBucket(t.Context(), r.FS, r.folder, store.S3Options{}, r.log)} {
		must(0, d.Reconcile())
		if err := storage.VerifyBlob(d, r.volume); !errors.Is(err, storage.ErrAway) || d.watch() == nil {
			t.Errorf("reading gives %v, and the watch %v", err, d.watch())
		}
	}
	service.down = false
	r.wantMoved()
}

func TestOneRequestThatHangsDoesNotMakeABucketAway(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		service := newMemoryBucket()
		r := newBucketRig(t, service, 1000)
		r.moveNow()
		r.patience = patience
		next := service.calls + 1
		service.delay = func(call int) time.Duration { return map[int]time.Duration{next: time.Hour}[call] }
		r.wantMoved()
	})
}
