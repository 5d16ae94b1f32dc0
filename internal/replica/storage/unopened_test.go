package storage_test

import (
	"errors"
	"math"
	"slices"
	"syscall"
	"testing"

	"kestrel.example/kestrel/internal/lab/world"
	"kestrel.example/kestrel/internal/replica/storage"
)

// An unopenedDir has one file that the device fails to open.
type unopenedDir struct {
	storage.FS
	name string
}

func (d *unopenedDir) Open(name string) (storage.File, error) {
	if name == d.name {
		return nil, syscall.EIO
	}
	return d.FS.Open(name)
}

func TestABlobOrManifestThatCannotBeOpenedIsDamage(t *testing.T) {
	dir := world.NewDisk(1).FS()
	blob := must(storage.WriteBlob(dir, "blob", []byte("content")))
	if err := storage.VerifyBlob(&unopenedDir{dir, blob.Name()}, blob); !errors.Is(err, storage.ErrDamaged) {
		t.Errorf("verifying gave %v", err)
	}
	if _, err := storage.ReadManifest(&unopenedDir{dir, storage.ManifestName}); !errors.Is(err, storage.ErrDamaged) {
		t.Errorf("reading the manifest gave %v", err)
	}
}

func TestASegmentThatCannotBeOpenedIsDamageAndChangesNothing(t *testing.T) {
	_, names := fullLog(t)
	for i, name := range names {
		disk, _ := fullLog(t)
		log, err := storage.OpenLog(&unopenedDir{disk.FS(), name}, storage.Owner{}, segmentBytes)
		if err == nil {
			if _, last := log.Bounds(); last.Index != 20 {
				t.Errorf("without %s the log ends at %d", name, last.Index)
			}
			err = log.TakeDamage()
		} else if i < len(names)-3 {
			t.Errorf("%s holds none of the end, and yet the log is lost: %v", name, err)
		}
		if !errors.Is(err, storage.ErrDamaged) {
			t.Errorf("without %s: %v", name, err)
		}
		if run, err := readAll(disk); err != nil || len(run.Entries) != 20 {
			t.Errorf("once %s opened again there were %d entries: %v", name, len(run.Entries), err)
		}
	}
}

func TestARunningLogTakesASegmentThatCannotBeOpenedForDamage(t *testing.T) {
	for reader, read := range map[string]func(*storage.Log){
		"a peer": func(log *storage.Log) { log.Read(0, 20, math.MaxInt64) },
		"a scrub": func(log *storage.Log) {
			for in := log.Inspection(0); !in.Ended(); {
				check(t, in.Continue(log, math.MaxInt32))
			}
		},
	} {
		disk, names := fullLog(t)
		dir := &unopenedDir{FS: disk.FS()}
		log := must(storage.OpenLog(dir, storage.Owner{}, segmentBytes))
		dir.name = names[1] // the first holds no entry
		if read(log); log.TakeDamage() == nil {
			t.Errorf("%s found no damage", reader)
		}
	}
}

func TestALogIsCompactedPastASegmentThatWasEmptyOrCouldNotBeOpened(t *testing.T) {
	for _, emptied := range []bool{false, true} {
		disk, names := fullLog(t)
		dir := &unopenedDir{disk.FS(), names[1]}
		if emptied {
			dir.name = ""
			must(dir.Create(names[1]))
		}
		log := must(storage.OpenLog(dir, storage.Owner{}, segmentBytes))
		check(t, log.Compact(20, 0))
		if left := slices.DeleteFunc(disk.Files(), isMark); len(left) > 3 {
			t.Errorf("of %d segments, %d are left", len(names), len(left))
		}
		if _, last := must(storage.OpenLog(disk.FS(), storage.Owner{}, segmentBytes)).Bounds(); last.Index != 20 {
			t.Errorf("the log ends at %d", last.Index)
		}
	}
}

func TestAnOldSegmentThatIsCutAnywhereCostsOnlyEntries(t *testing.T) {
	disk, names := fullLog(t)
	for size := range int64(disk.Size(names[1])) {
		disk, _ := fullLog(t)
		check(t, must(disk.FS().Open(names[1])).Truncate(size))
		log, err := storage.OpenLog(disk.FS(), storage.Owner{}, segmentBytes)
		if err != nil {
			t.Fatalf("with %d bytes left: %v", size, err)
		}
		base, last := log.Bounds()
		if _, err := log.Read(base.Index, last.Index, math.MaxInt64); err != nil || last.Index != 20 || log.TakeDamage() == nil {
			t.Fatalf("with %d bytes left the log goes from %d to %d, or shows no damage: %v", size, base.Index, last.Index, err)
		}
	}
}
