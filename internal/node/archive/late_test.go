package archive

import (
	"context"
	"os"
	"testing"
	"testing/synctest"
	"time"

	"kestrel.example/kestrel/internal/replica/storage"
)

// start is the start of a process, on a fake clock.
func (r *rig) start() (stop func()) {
	ctx, cancel := context.WithCancel(r.t.Context())
	r.Dir = New(ctx, r.FS, r.folder, r.log)
	must(0, r.Reconcile())
	go r.Run(func() bool { return true })
	synctest.Wait()
	return func() { cancel(); synctest.Wait() }
}

func (r *rig) pass(d time.Duration) {
	time.Sleep(d)
	synctest.Wait()
}

// A restored directory has no stubs, and no peer has the volume either.
func TestAVolumeThatReachesTheArchiveAfterTheStartIsTakenUp(t *testing.T) {
	for name, fault := range map[string]func(*rig) error{
		"not mounted": func(r *rig) error { return os.RemoveAll(r.folder) },
		"not copied":  func(r *rig) error { return os.Remove(r.archived()) },
		"empty":       func(r *rig) error { return os.Truncate(r.archived(), 0) },
		"half copied": func(r *rig) error { return os.Truncate(r.archived(), r.volume.Size/2) },
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				r := newRig(t)
				must(0, storage.RemoveFiles(r.FS, func(string) bool { return true }))
				must(0, fault(r))
				defer r.start()()
				must(0, storage.SweepBlobs(r, []storage.Blob{r.volume}))
				if r.pass(2 * moveInterval); storage.FindBlob(r, r.volume) == nil {
					t.Error("the volume seems to be there before it is")
				}
				must(0, os.MkdirAll(r.folder, 0o700))
				must(0, os.WriteFile(r.archived(), r.content, 0o600))
				r.pass(2 * moveInterval)
				r.wantMoved()

				must(0, storage.SweepBlobs(r, []storage.Blob{r.volume}))
				must(0, storage.SweepBlobs(r, nil))
				if r.pass(2 * moveInterval); exists(r.archived()) || storage.FindBlob(r, r.volume) == nil {
					t.Error("the volume is still there after it was pruned")
				}
			})
		})
	}
}

// An earlier release gave a stub the size that a half-copied volume had.
func TestAStartDropsAStubThatHasTheWrongSize(t *testing.T) {
	r := newRig(t)
	must(0, r.writeStub(r.volume.Name(), r.volume.Size/2))
	must(0, r.Reconcile())
	r.wantMoved()
}

type hungSyncs struct {
	storage.FS
	ended chan struct{}
}

func (h hungSyncs) Sync() error {
	<-h.ended
	return h.FS.Sync()
}

func TestAMoveThatHangsIsReportedThoughReadsAnswer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t)
		r.fetch()
		hung := hungSyncs{r.FS, make(chan struct{})}
		r.FS = hung
		go r.Run(func() bool { return true })
		if r.pass(2 * time.Minute); r.Trouble() == "" || r.LacksVolumes() {
			t.Errorf("its trouble is %q, and it lacks volumes: %t", r.Trouble(), r.LacksVolumes())
		}
		close(hung.ended)
		if r.pass(2 * moveInterval); r.Trouble() != "" {
			t.Errorf("after the move its trouble is %q", r.Trouble())
		}
		r.wantMoved()
	})
}
