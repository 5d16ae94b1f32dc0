package archive

import (
	"bytes"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"golang.org/x/time/rate"

	"kestrel.example/kestrel/internal/replica/storage"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

type rig struct {
	*Dir
	t               *testing.T
	data            string
	content         []byte
	volume, journal storage.Blob
}

// newRig returns a directory whose one volume has moved.
func newRig(t *testing.T) *rig {
	r := &rig{t: t, data: t.TempDir(), content: bytes.Repeat([]byte("outcome"), 1000)}
	data := must(storage.OpenDir(r.data))
	t.Cleanup(func() { data.Close() })
	r.Dir = New(t.Context(), data, t.TempDir(), slog.New(slog.DiscardHandler))
	r.volume, r.journal = must(storage.WriteBlob(r, "volume-1-to-2", r.content)), must(storage.WriteBlob(r, "outcomes-1", r.content))
	r.moveNow()
	return r
}

func (r *rig) moveNow()         { must(0, r.moveAll(rate.NewLimiter(rate.Inf, 0))) }
func (r *rig) archived() string { return filepath.Join(r.folder, r.volume.Name()) }

func exists(path ...string) bool {
	_, err := os.Stat(filepath.Join(path...))
	return err == nil
}

func (r *rig) wantMoved() {
	r.t.Helper()
	content, err := storage.ReadBlob(r, r.volume, nil)
	if !bytes.Equal(content, r.content) || err != nil || exists(r.data, r.volume.Name()) || !slices.Contains(must(r.List()), r.volume.Name()) {
		r.t.Fatalf("the volume has %d bytes (%v), and the directory lists %q", len(content), err, must(r.FS.List()))
	}
}

func (r *rig) fetch() {
	must(0, storage.WritePiece(r, r.volume, 0, r.content, false))
	must(0, storage.FinishBlob(r, r.volume))
}

func TestOnlyVolumesMoveAndTheyGoWhenPruned(t *testing.T) {
	r := newRig(t)
	if r.wantMoved(); !exists(r.data, r.journal.Name()) || exists(r.folder, r.journal.Name()) {
		t.Error("the journal has moved")
	}
	must(0, storage.SweepBlobs(r, []storage.Blob{r.volume, r.journal}))
	r.moveNow()
	r.wantMoved()
	must(0, storage.SweepBlobs(r, []storage.Blob{r.journal}))
	must(0, r.Reconcile()) // as after a restart, which must not bring it back
	if r.moveNow(); exists(r.archived()) || !slices.Equal(must(r.FS.List()), []string{r.journal.Name()}) {
		t.Errorf("after pruning, the directory lists %q", must(r.FS.List()))
	}
}

func TestADamagedVolumeDoesNotMoveAndOneInTheArchiveIsMended(t *testing.T) {
	r := newRig(t)
	for name, damage := range map[string]func() error{
		"missing": func() error { return os.Remove(r.archived()) },
		"short":   func() error { return os.Truncate(r.archived(), 10) },
		"altered": func() error { return os.WriteFile(r.archived(), bytes.ToUpper(r.content), 0o600) },
		"stub": func() error {
			return os.WriteFile(filepath.Join(r.data, r.volume.Name()+storage.ArchivedSuffix), []byte("x"), 0o600)
		},
	} {
		must(0, damage())
		if err := storage.VerifyBlob(r, r.volume); !errors.Is(err, storage.ErrDamaged) || errors.Is(err, storage.ErrAway) {
			t.Errorf("%s gives %v", name, err)
		}
		r.fetch()
		r.moveNow()
		r.wantMoved()
	}
	must(0, os.WriteFile(filepath.Join(r.data, r.volume.Name()), bytes.ToUpper(r.content), 0o600))
	if r.moveNow(); !bytes.Equal(must(os.ReadFile(r.archived())), r.content) {
		t.Error("a damaged volume has replaced the archive's")
	}
}

func TestAnArchiveThatIsMissingOrHangsFailsOnlyReads(t *testing.T) {
	for name, fault := range map[string]func(*rig) (end func()){
		"missing": func(r *rig) func() {
			must(0, os.Rename(r.folder, r.folder+".away"))
			return func() { must(0, os.Rename(r.folder+".away", r.folder)) }
		},
		"hangs": func(r *rig) func() { // since opening a pipe waits for its other end
			r.patience = 10 * time.Millisecond
			must(0, errors.Join(os.Rename(r.archived(), r.archived()+".away"), syscall.Mkfifo(r.archived(), 0o600)))
			return func() {
				must(os.OpenFile(r.archived(), os.O_WRONLY, 0)).Close()
				must(0, os.Rename(r.archived()+".away", r.archived()))
				for r.patience = time.Minute; r.overdue.Load() > 0; {
					time.Sleep(time.Millisecond)
				}
			}
		},
	} {
		r := newRig(t)
		end := fault(r)
		for range 3 {
			if err := storage.VerifyBlob(r, r.volume); !errors.Is(err, storage.ErrAway) || r.overdue.Load() > 1 {
				t.Errorf("%s: reading gives %v, and %d calls hang", name, err, r.overdue.Load())
			}
		}
		if err := errors.Join(r.Reconcile(), storage.FindBlob(r, r.volume), storage.SweepBlobs(r, []storage.Blob{r.volume})); err != nil || r.watch() == nil {
			t.Errorf("%s: a start and a checkpoint give %v, and the watch %v", name, err, r.watch())
		}
		end()
		r.wantMoved()
	}
}

func TestAStartFindsANewDataDirectoryOrANewArchive(t *testing.T) {
	r := newRig(t)
	must(0, storage.RemoveFiles(r.FS, func(string) bool { return true }))
	must(0, r.Reconcile())
	r.wantMoved()

	r.folder = t.TempDir()
	if must(0, r.Reconcile()); storage.FindBlob(r, r.volume) == nil {
		t.Error("an empty archive seems to have the volume, which would never be fetched")
	}
}

func TestFetchingWaitsWhileVolumesCannotMove(t *testing.T) {
	r := newRig(t)
	r.maxFetched = r.volume.Size
	r.fetch()
	fetched := make(chan struct{})
	go func() {
		defer close(fetched)
		must(0, storage.WritePiece(r, storage.Blob{Label: "volume-3-to-4", Size: 1}, 0, []byte{0}, false))
	}()
	select {
	case <-fetched:
		t.Fatal("another volume was fetched")
	case <-time.After(100 * time.Millisecond):
	}
	must(0, storage.WritePiece(r, r.journal, 0, r.content, false))
	r.moveNow()
	<-fetched
}

func TestAnOldDataDirectoryRemovesNothingFromTheArchive(t *testing.T) {
	r := newRig(t)
	must(0, storage.RemoveFiles(r.FS, func(string) bool { return true })) // as it was before the volume was made
	sweep := func(listed ...storage.Blob) {
		must(0, storage.SweepBlobs(r, listed))
		r.moveNow()
	}
	for range 2 {
		must(0, r.Reconcile())
		r.wantMoved() // as a peer may read it
		if sweep(); !exists(r.archived()) {
			t.Fatal("a checkpoint that never had the volume has removed it")
		}
	}
	sweep(r.volume)
	if sweep(); exists(r.archived()) {
		t.Error("the replica has caught up and pruned the volume, and the archive still has it")
	}
}

func TestAnArchiveThatOnlyShowsItsFolderIsAway(t *testing.T) {
	r := newRig(t)
	must(0, errors.Join(os.RemoveAll(r.folder), os.WriteFile(r.folder, nil, 0o600))) // so that it is found, and nothing in it can be opened
	go r.Run(func() bool { return false })
	for deadline := time.Now().Add(time.Minute); !r.LacksVolumes() || r.Trouble() == ""; time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("it lacks volumes: %t, and its trouble is %q", r.LacksVolumes(), r.Trouble())
		}
	}
}
