package storage_test

import (
	"testing"

	"kestrel.example/kestrel/internal/lab/world"
	"kestrel.example/kestrel/internal/replica/storage"
)

var someProof = storage.Proof{Incarnation: 7, Since: storage.Origin}

// reopen opens a disk's log with its anchors.
func reopen(t *testing.T, dir storage.FS) (log *storage.Log, wentBack bool) {
	t.Helper()
	log = must(storage.OpenLog(dir, storage.Owner{}, 1<<20))
	if err := log.Anchor("anchor", false, func() error { wentBack = true; return nil }); err != nil {
		t.Fatal(err)
	}
	return log, wentBack
}

func provenLog(t *testing.T, dir storage.FS) *storage.Log {
	t.Helper()
	if err := storage.CreateLog(dir, storage.Owner{}, storage.Origin); err != nil {
		t.Fatal(err)
	}
	log, _ := reopen(t, dir)
	if err := log.SetProof(someProof); err != nil {
		t.Fatal(err)
	}
	return log
}

// replaceAll writes one record, after which the log has an entry of that term for each byte.
func replaceAll(t *testing.T, log *storage.Log, term uint64, bytes string) {
	t.Helper()
	run := storage.Run{After: storage.Origin}
	for _, b := range []byte(bytes) {
		run.Entries = append(run.Entries, storage.Entry{Term: term, Data: []byte{b}})
	}
	if err := log.Append(storage.HardState{Term: term}, run); err != nil {
		t.Fatal(err)
	}
}

func TestALongerLogWithAnotherRecordIsBehindItsAnchor(t *testing.T) {
	disk, clone := world.NewDisk(1), world.NewDisk(2)
	replaceAll(t, provenLog(t, disk.FS()), 2, "a")
	other := provenLog(t, clone.FS())
	for _, bytes := range []string{"b", "bc"} { // first as long, with the same last position, and then longer
		replaceAll(t, other, 2, bytes)
		disk.KeepsMemory = true
		disk.RollBack(clone.Image())
		if log, wentBack := reopen(t, disk.FS()); !wentBack || log.Proof() != (storage.Proof{Barred: true}) {
			t.Errorf("the clone's log %q passes, with the proof %v", bytes, log.Proof())
		}
	}
}

func TestALogThatRaftHasShortenedKeepsItsProof(t *testing.T) {
	dir := world.NewDisk(1).FS()
	log := provenLog(t, dir)
	replaceAll(t, log, 2, "abc")
	replaceAll(t, log, 3, "d")
	if log, wentBack := reopen(t, dir); wentBack || log.Proof() != someProof {
		t.Errorf("it went back: %t, and has the proof %v", wentBack, log.Proof())
	}
}

// anchorWrites notes what is done to a directory's durable anchor.
type anchorWrites struct {
	storage.FS
	ends  []int64 // of each write
	syncs int
}

type notedAnchor struct {
	storage.File
	notes *anchorWrites
}

func (w *anchorWrites) OpenAnchors(name string) (memory, durable storage.File, err error) {
	memory, durable, err = w.FS.OpenAnchors(name)
	return memory, notedAnchor{durable, w}, err
}

func (f notedAnchor) WriteAt(b []byte, offset int64) (int, error) {
	f.notes.ends = append(f.notes.ends, offset+int64(len(b)))
	return f.File.WriteAt(b, offset)
}

func (f notedAnchor) Sync() error {
	f.notes.syncs++
	return f.File.Sync()
}

func TestAnAppendReplacesTheAnchorByOneWriteWithinASector(t *testing.T) {
	disk := world.NewDisk(1)
	disk.DurableAnchors = true
	dir := &anchorWrites{FS: disk.FS()}
	log := provenLog(t, dir)
	*dir = anchorWrites{FS: dir.FS}
	replaceAll(t, log, 2, "a")
	if len(dir.ends) != 1 || dir.ends[0] > 512 || dir.syncs != 1 {
		t.Errorf("the anchor's writes end at %v, with %d syncs", dir.ends, dir.syncs)
	}
}
