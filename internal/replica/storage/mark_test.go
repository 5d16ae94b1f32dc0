package storage_test

import (
	"errors"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"kestrel.example/kestrel/internal/lab/world"
	"kestrel.example/kestrel/internal/replica/storage"
)

// Once Append has returned, the record may have been acknowledged. Damage to it must not pass for a torn write.
func TestAPowerCutDoesNotHideDamageToTheLastSyncedRecord(t *testing.T) {
	const seeds = 100
	hidden := 0
	for seed := range uint64(seeds) {
		disk, at := world.NewDisk(seed), storage.Position{Index: 1, Term: 1}
		check(t, storage.CreateLog(disk.FS(), storage.Owner{}, at))
		log := must(storage.OpenLog(disk.FS(), storage.Owner{}, 1<<20))
		check(t, log.Append(storage.HardState{Term: 1, Commit: 1}, storage.Run{After: at, Entries: []storage.Entry{{Term: 1, Data: []byte("paid")}}}))
		disk.Crash()
		name := disk.Files()[slices.IndexFunc(disk.Files(), func(name string) bool { return strings.HasSuffix(name, storage.SegmentSuffix) })]
		disk.Corrupt(name, disk.Size(name)-1)
		if _, err := storage.OpenLog(disk.FS(), storage.Owner{}, 1<<20); !errors.Is(err, storage.ErrDamaged) {
			hidden++
		}
	}
	if hidden > 0 {
		t.Errorf("a synced record was cut off as a torn tail after %d of %d power cuts", hidden, seeds)
	}
}

// These are the real tools, on a real directory. The backup lacks one record.
func TestOnlyTheLogThatWasWrittenIsOriginal(t *testing.T) {
	for command, original := range map[string]bool{
		"true": true, "chmod -R g+r data": true, "chown -R $(id -u) data": true, "set -- data/log-end-* && rm $1": true,
		"find data -type f -empty -delete":                            true,
		"set -- data/log-end-* && { ! cmp -s $1 $2 || ln -f $1 $2; }": true, // as a tool that joins equal files does

		"cp -a backup/. data":                      false,
		"cp -r backup/. data":                      false,
		"rm data/log-end-* && cp -a backup/. data": false,
		"tar -C backup -c . | tar -C data -x":      false,
		"rsync -a backup/ data":                    false,
		"rsync -a --delete backup/ data":           false,
		"rsync -a --delete --inplace backup/ data": false,

		"rm backup/log-end-* && rsync -a --delete --inplace backup/ data":  false,
		"rm backup/log-end-* && rsync -r --delete --inplace backup/ data":  false,
		"rm backup/log-end-* && rsync -rc --delete --inplace backup/ data": false,
		"rm backup/log-end-* data/log-end-* && cp -r backup/. data":        false,
		"rm backup/log-end-* data/log-end-* && cp -a backup/. data":        false,
	} {
		t.Run(command, func(t *testing.T) {
			if _, err := exec.LookPath("rsync"); err != nil && strings.Contains(command, "rsync") {
				t.Skip(err)
			}
			root := t.TempDir()
			run := func(command string) {
				shell := exec.Command("sh", "-c", command)
				shell.Dir = root
				if output, err := shell.CombinedOutput(); err != nil {
					t.Fatalf("%v: %s", err, output)
				}
			}
			dir := must(storage.OpenDir(filepath.Join(root, "data")))
			defer dir.Close()
			check(t, storage.CreateLog(dir, storage.Owner{}, storage.Position{}))
			log := must(storage.OpenLog(dir, storage.Owner{}, segmentBytes))
			run("cp -a data backup")
			check(t, log.Append(storage.HardState{Term: 1}, storage.Run{}))
			log.Close()
			run(command)
			if got := must(storage.LogIsOriginal(dir)); got != original {
				t.Errorf("the log is taken for the original: %t", got)
			}
		})
	}
}

func TestALogNoticesThatItsEndHasBeenRemovedOrReplaced(t *testing.T) {
	for name, harm := range map[string]func(disk *world.Disk, segment string) error{
		"segment removed": func(disk *world.Disk, segment string) error { return disk.FS().Remove(segment) },
		"segment replaced": func(disk *world.Disk, segment string) error {
			return storage.WriteFile(disk.FS(), segment, disk.Content(segment))
		},
	} {
		disk, names := fullLog(t)
		log := must(storage.OpenLog(disk.FS(), storage.Owner{}, segmentBytes))
		check(t, log.CheckPresent())
		if check(t, harm(disk, names[len(names)-2])); log.CheckPresent() == nil {
			t.Errorf("%s: nothing was noticed", name)
		}
	}
}

func TestAnInspectionFindsAFlippedBitInAnyRecordAfterTheCheckpoint(t *testing.T) {
	disk, names := fullLog(t)
	image := disk.Image()
	for _, name := range names[1:] {
		for offset := range disk.Size(name) {
			log := must(storage.OpenLog(disk.FS(), storage.Owner{}, segmentBytes))
			disk.Corrupt(name, offset)
			for in := log.Inspection(2); !in.Ended(); {
				check(t, in.Continue(log, 100))
			}
			if base, _ := log.Bounds(); log.TakeDamage() == nil || base.Index <= 2 {
				t.Fatalf("after damage to byte %d of %s, the log begins after %v", offset, name, base)
			}
			disk.RollBack(image)
		}
	}
}

// The directory can still be synced, so only the record's own sync shows the failure.
func TestAFailedSyncOfTheRecordAloneFailsTheAppend(t *testing.T) {
	disk := world.NewDisk(1)
	check(t, storage.CreateLog(disk.FS(), storage.Owner{}, storage.Position{}))
	log := must(storage.OpenLog(neverFailsToSync{disk.FS()}, storage.Owner{}, segmentBytes))
	disk.FailSyncs = true
	if err := log.Append(storage.HardState{Term: 1}, storage.Run{}); !errors.Is(err, world.ErrSyncFailed) {
		t.Errorf("got %v", err)
	}
}

type neverFailsToSync struct{ storage.FS }

func (neverFailsToSync) Sync() error { return nil }

func TestAPowerCutIsNoDamageWhenEachRecordFillsASegment(t *testing.T) {
	for seed := range uint64(300) {
		disk := world.NewDisk(seed)
		check(t, storage.CreateLog(disk.FS(), storage.Owner{}, storage.Position{}))
		log, saved := must(storage.OpenLog(disk.FS(), storage.Owner{}, 1)), uint64(0)
		for disk.CrashAfter(int(seed % 30)); log.Append(storage.HardState{Term: saved + 1}, storage.Run{}) == nil; {
			saved++
		}
		if log, err := storage.OpenLog(disk.FS(), storage.Owner{}, 1); err != nil || log.State().Term < saved {
			t.Fatalf("seed %d: after %d appends: %v", seed, saved, err)
		}
	}
}

func removeAMark(disk *world.Disk) error {
	return disk.FS().Remove(disk.Files()[slices.IndexFunc(disk.Files(), func(name string) bool { return strings.HasPrefix(name, storage.MarkPrefix) })])
}

// A mark that has gone may be the first sign of something worse.
func TestAnAppendPutsBackAMarkOnlyIfNothingElseIsWrong(t *testing.T) {
	for name, harm := range map[string]func(disk *world.Disk, segment, oldMark string) error{
		"nothing":         func(*world.Disk, string, string) error { return nil },
		"the other mark":  func(disk *world.Disk, _, _ string) error { return removeAMark(disk) },
		"the segment":     func(disk *world.Disk, segment, _ string) error { return disk.FS().Remove(segment) },
		"a backup's mark": func(disk *world.Disk, _, oldMark string) error { return storage.WriteFile(disk.FS(), oldMark, nil) },
	} {
		disk := world.NewDisk(1)
		check(t, storage.CreateLog(disk.FS(), storage.Owner{}, storage.Position{}))
		log, before := must(storage.OpenLog(disk.FS(), storage.Owner{}, 1<<20)), disk.Files()
		check(t, log.Append(storage.HardState{Term: 1}, storage.Run{}))
		check(t, errors.Join(removeAMark(disk), harm(disk, before[0], before[len(before)-1])))
		if err := log.Append(storage.HardState{Term: 2}, storage.Run{}); (err == nil) != (name == "nothing") {
			t.Errorf("with %s besides, the append returned %v", name, err)
		}
	}
}

func TestAPowerCutWhileAMarkIsPutBackLeavesTheOriginal(t *testing.T) {
	for seed := range uint64(600) {
		disk := world.NewDisk(seed)
		check(t, storage.CreateLog(disk.FS(), storage.Owner{}, storage.Position{}))
		log, saved := must(storage.OpenLog(disk.FS(), storage.Owner{}, 1<<20)), uint64(0)
		disk.CrashAfter(int(seed % 40))
		for removeAMark(disk) == nil && log.Append(storage.HardState{Term: saved + 1}, storage.Run{}) == nil {
			saved++
		}
		original := must(storage.LogIsOriginal(disk.FS()))
		if log, err := storage.OpenLog(disk.FS(), storage.Owner{}, 1<<20); err != nil || !original || log.State().Term < saved {
			t.Fatalf("seed %d: after %d appends, original is %t, and the error %v", seed, saved, original, err)
		}
	}
}
