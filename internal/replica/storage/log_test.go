package storage_test

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"

	"kestrel.example/kestrel/internal/lab/world"
	"kestrel.example/kestrel/internal/protocol/wire"
	"kestrel.example/kestrel/internal/replica/storage"
)

const segmentBytes = 500

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// A model is what a log should hold if nothing had been compacted.
type model struct {
	state storage.HardState
	run   storage.Run
}

// matches reports whether the log holds the model, from an index no later than keepAfter.
func (m model) matches(log *storage.Log, keepAfter uint64) bool {
	base, last := log.Bounds()
	if log.State() != m.state || last != m.run.Last() || base.Index < m.run.After.Index || base.Index > keepAfter {
		return false
	}
	_, want := m.run.Cut(int(base.Index - m.run.After.Index))
	got, err := log.Read(base.Index, last.Index, math.MaxInt64)
	return base == last || err == nil && reflect.DeepEqual(got, want)
}

// change makes one random change to a log, and returns the model that it was meant to give.
func (m model) change(log *storage.Log, rng *rand.Rand) (model, error) {
	last := m.run.Last()
	switch rng.IntN(20) {
	case 0:
		m.state.Term++
		m.run = storage.Run{After: storage.Position{Index: m.state.Commit + rng.Uint64N(9), Term: m.state.Term}}
		m.state.Commit = m.run.After.Index
		return m, log.Restart(m.state, m.run.After)
	case 1, 2:
		return m, log.Compact(m.state.Commit, rng.Int64N(4*segmentBytes))
	case 3:
		m.state.Vote = rng.Uint64()
		return m, log.Append(m.state, storage.Run{After: last})
	case 4, 5: // a new leader replaces what is not committed
		m.state.Term++
		m.run, _ = m.run.Cut(int(m.state.Commit + rng.Uint64N(last.Index-m.state.Commit+1) - m.run.After.Index))
	}
	added := storage.Run{After: m.run.Last()}
	for range 1 + rng.IntN(3) {
		added.Entries = append(added.Entries, storage.Entry{Term: m.state.Term, Kind: uint8(rng.Uint32()), Data: fmt.Append(nil, rng.Uint64())})
	}
	m.run.Entries = append(slices.Clip(m.run.Entries), added.Entries...)
	m.state.Commit += rng.Uint64N(m.run.Last().Index-m.state.Commit+1) / 2
	return m, log.Append(m.state, added)
}

func TestAPowerCutLosesAtMostTheWriteUnderWay(t *testing.T) {
	for seed := range uint64(300) {
		disk, rng := world.NewDisk(seed), rand.New(rand.NewPCG(seed, 0))
		check(t, storage.CreateLog(disk.FS(), storage.Owner{}, storage.Position{}))
		var saved, meant model
		for range 10 {
			log, err := storage.OpenLog(disk.FS(), storage.Owner{}, segmentBytes)
			if err != nil {
				t.Fatalf("seed %d: %v", seed, err)
			}
			check(t, log.TakeDamage())
			if meant.matches(log, meant.state.Commit) {
				saved = meant
			} else if !saved.matches(log, saved.state.Commit) {
				t.Fatalf("seed %d: the log is neither as before the cut write nor as after it", seed)
			}
			for disk.CrashAfter(rng.IntN(60)); err == nil; {
				if meant, err = saved.change(log, rng); err == nil {
					saved = meant
				}
			}
		}
	}
}

func TestAFailedSyncFailsTheAppend(t *testing.T) {
	disk := world.NewDisk(1)
	check(t, storage.CreateLog(disk.FS(), storage.Owner{}, storage.Position{}))
	log := must(storage.OpenLog(disk.FS(), storage.Owner{}, segmentBytes))
	disk.FailSyncs = true
	if err := log.Append(storage.HardState{Term: 1}, storage.Run{}); !errors.Is(err, world.ErrSyncFailed) {
		t.Errorf("got %v", err)
	}
}

// fullLog returns a disk with twenty records of one entry, and its segments.
func fullLog(t testing.TB) (*world.Disk, []string) { return fullLogOf(t, storage.Owner{}) }

func fullLogOf(t testing.TB, owner storage.Owner) (*world.Disk, []string) {
	disk := world.NewDisk(1)
	check(t, storage.CreateLog(disk.FS(), owner, storage.Position{}))
	log := must(storage.OpenLog(disk.FS(), owner, segmentBytes))
	for i := range uint64(20) {
		run := storage.Run{After: storage.Position{Index: i, Term: 1}, Entries: []storage.Entry{{Term: 1, Data: []byte("entry")}}}
		check(t, log.Append(storage.HardState{Term: 1}, run))
	}
	return disk, slices.DeleteFunc(disk.Files(), isMark)
}

func isMark(name string) bool { return strings.HasPrefix(name, storage.MarkPrefix) }

func readAll(disk *world.Disk) (storage.Run, error) {
	log, err := storage.OpenLog(disk.FS(), storage.Owner{}, segmentBytes)
	if err != nil {
		return storage.Run{}, err
	}
	base, last := log.Bounds()
	if err := log.TakeDamage(); err != nil {
		return storage.Run{}, err
	}
	return log.Read(base.Index, last.Index, math.MaxInt64)
}

func TestAFlippedBitIsDamageExceptInTheLastRecord(t *testing.T) {
	const recordBytes = 86 // a header, and a run of one entry
	disk, names := fullLog(t)
	check(t, storage.RemoveFiles(disk.FS(), isMark))
	image := disk.Image()
	for i, name := range names {
		for offset, size := 0, disk.Size(name); offset < size; offset++ {
			disk.Corrupt(name, offset)
			run, err := readAll(disk)
			switch {
			case i == len(names)-2 && offset >= size-recordBytes:
				if err != nil || len(run.Entries) != 19 {
					t.Fatalf("byte %d of the last record: %d entries, %v", offset, len(run.Entries), err)
				}
			case err == nil && len(run.Entries) == 20 && i == 0 && offset < recordBytes: // a run of no entries is never read
			case !errors.Is(err, storage.ErrDamaged):
				t.Fatalf("byte %d of %s: %d entries, %v", offset, name, len(run.Entries), err)
			}
			disk.RollBack(image)
		}
	}
}

func TestTheLogBeginsAfterDamageAndKeepsItsPromises(t *testing.T) {
	disk, names := fullLog(t)
	image := disk.Image()
	for _, name := range names[:len(names)-2] {
		for _, damage := range []func(){
			func() { disk.Corrupt(name, disk.Size(name)-1) }, func() { disk.Corrupt(name, 5) }, func() { disk.BreakSector(name, 0) },
		} {
			damage()
			log := must(storage.OpenLog(disk.FS(), storage.Owner{}, segmentBytes))
			_, _ = log.Read(0, 20, math.MaxInt64) // which finds what opening does not read
			base, last := log.Bounds()
			if run, err := log.Read(base.Index, 20, math.MaxInt64); err != nil || run.Last() != last || last.Index != 20 || log.State().Term != 1 || log.TakeDamage() == nil {
				t.Errorf("with %s damaged, the log runs from %v to %v, and reading it gives %v", name, base, last, err)
			}
			disk.RollBack(image)
		}
	}
}

func TestLosingAnyOfTheEndIsDamageAndChangesNothing(t *testing.T) {
	disk, names := fullLog(t)
	name, image := names[len(names)-2], disk.Image()
	for offset := range disk.Size(name) {
		for _, zeroes := range []int{0, disk.Size(name) - offset} {
			file := must(disk.FS().Open(name))
			check(t, file.Truncate(int64(offset)))
			must(file.WriteAt(make([]byte, zeroes), int64(offset)))
			if _, err := storage.OpenLog(disk.FS(), storage.Owner{}, segmentBytes); !errors.Is(err, storage.ErrDamaged) || disk.Size(name) != offset+zeroes {
				t.Fatalf("with %d zeroes from byte %d: %v", zeroes, offset, err)
			}
			disk.RollBack(image)
		}
	}
}

// The mark is gone. A header that is left still shows that more was written.
func TestZeroesBeyondARecordAreNoTornWrite(t *testing.T) {
	disk, names := fullLog(t)
	name := names[len(names)-2]
	check(t, storage.RemoveFiles(disk.FS(), isMark))
	must(must(disk.FS().Open(name)).WriteAt(make([]byte, 90), int64(disk.Size(name)-90)))
	if _, err := storage.OpenLog(disk.FS(), storage.Owner{}, segmentBytes); !errors.Is(err, storage.ErrDamaged) {
		t.Errorf("got %v", err)
	}
}

func TestARecordOfANewerFormatIsNeitherDamagedNorTorn(t *testing.T) {
	disk, names := fullLog(t)
	name := names[len(names)-2]
	check(t, storage.RemoveFiles(disk.FS(), isMark))
	data := disk.Content(name)
	at := bytes.LastIndex(data, []byte("KLG\x02"))
	data[at+3] = 3
	place := binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(nil, uint64(len(names)-1)), uint64(at))
	sum := crc32.Checksum(append(place, data[at:at+72]...), crc32.MakeTable(crc32.Castagnoli))
	binary.LittleEndian.PutUint32(data[at+72:], sum)
	check(t, storage.WriteFile(disk.FS(), name, data))
	if _, err := readAll(disk); !errors.Is(err, wire.ErrVersion) || errors.Is(err, storage.ErrDamaged) || disk.Size(name) != len(data) {
		t.Errorf("got %v, and %d of %d bytes are left", err, disk.Size(name), len(data))
	}
}

func TestNothingIsBuiltOnARecordWhoseSyncFailed(t *testing.T) {
	for seed := range uint64(50) {
		disk := world.NewDisk(seed)
		check(t, storage.CreateLog(disk.FS(), storage.Owner{}, storage.Position{}))
		disk.CachesFailedWrites = true
		for term := range uint64(4) {
			log := must(storage.OpenLog(disk.FS(), storage.Owner{}, 1<<20))
			_, last := log.Bounds()
			disk.FailSyncs = term == 1
			_ = log.Append(storage.HardState{Term: term}, storage.Run{After: last, Entries: []storage.Entry{{Term: term}}})
			disk.FailSyncs = false
		}
		disk.Crash()
		if run, err := readAll(disk); err != nil || run.Last().Term != 3 {
			t.Fatalf("seed %d: %v, %v", seed, run, err)
		}
	}
}

func TestAMissingSegmentIsDamage(t *testing.T) {
	_, names := fullLog(t)
	for _, name := range names[1 : len(names)-1] { // the first may have been compacted, and the last is empty
		disk, _ := fullLog(t)
		check(t, disk.FS().Remove(name))
		if _, err := readAll(disk); !errors.Is(err, storage.ErrDamaged) {
			t.Errorf("without %s: %v", name, err)
		}
	}
}

// The log is tried at every length, so that its newest segment is sometimes full, and sometimes just begun.
// The first try loses only the empty segment. The others lose the newest too, with the mark removed or after a power cut.
func TestOnlyTheEmptySegmentMayBeMissingAtTheEnd(t *testing.T) {
	for records := uint64(1); records <= 20; records++ {
		for try := range uint64(10) {
			disk, lost := world.NewDisk(try), min(int(try)+1, 2)
			check(t, storage.CreateLog(disk.FS(), storage.Owner{}, storage.Position{}))
			log := must(storage.OpenLog(disk.FS(), storage.Owner{}, segmentBytes))
			for range records {
				_, last := log.Bounds()
				check(t, log.Append(storage.HardState{Term: 1}, storage.Run{After: last, Entries: []storage.Entry{{Term: 1, Data: make([]byte, 50)}}}))
			}
			if try > 1 {
				disk.Crash()
			}
			before := slices.DeleteFunc(disk.Files(), isMark)
			segments := slices.DeleteFunc(slices.Clone(before), func(name string) bool { return !strings.HasSuffix(name, storage.SegmentSuffix) })
			for _, name := range segments[len(segments)-lost:] {
				check(t, disk.FS().Remove(name))
			}
			if try == 1 {
				check(t, storage.RemoveFiles(disk.FS(), isMark))
			}
			log, err := storage.OpenLog(disk.FS(), storage.Owner{}, segmentBytes)
			switch {
			case lost == 2 && !errors.Is(err, storage.ErrDamaged):
				t.Errorf("%d records, without the newest two segments: %v", records, err)
			case lost == 1 && (err != nil || log.State().Term != 1 || !slices.Equal(slices.DeleteFunc(disk.Files(), isMark), before)):
				t.Errorf("%d records, without the empty segment: %v, and the files are %v", records, err, disk.Files())
			}
		}
	}
}

func TestReadStopsAtItsBounds(t *testing.T) {
	disk, _ := fullLog(t)
	log := must(storage.OpenLog(disk.FS(), storage.Owner{}, segmentBytes))
	if run := must(log.Read(3, 7, math.MaxInt64)); run.After.Index != 3 || run.Last().Index != 7 {
		t.Errorf("read from %v to %v", run.After, run.Last())
	}
	if run := must(log.Read(3, 20, 1)); len(run.Entries) != 1 {
		t.Errorf("read %d entries with room for none", len(run.Entries))
	}
	check(t, log.Compact(15, 0))
	if _, err := log.Read(3, 20, 1); !errors.Is(err, storage.ErrCompacted) {
		t.Errorf("reading what was compacted: %v", err)
	}
}

func FuzzSegment(f *testing.F) {
	disk, names := fullLog(f)
	for i, name := range names {
		data := make([]byte, disk.Size(name))
		must(disk.FS().Open(name)).ReadAt(data, 0)
		f.Add(uint8(i), data)
	}
	f.Fuzz(func(t *testing.T, which uint8, data []byte) {
		disk, names := fullLog(t)
		check(t, storage.WriteFile(disk.FS(), names[int(which)%len(names)], data))
		run, err := readAll(disk)
		for _, entry := range run.Entries {
			if string(entry.Data) != "entry" {
				t.Fatalf("read %q", entry.Data)
			}
		}
		// The fuzzer's cache may hold whole records of the first format, which must be refused as such.
		older := errors.Is(err, wire.ErrVersion) && bytes.Contains(data, []byte("KLG\x01"))
		if err != nil && !older && !errors.Is(err, storage.ErrDamaged) && !errors.Is(err, storage.ErrCompacted) {
			t.Fatal(err)
		}
	})
}

func FuzzParseRun(f *testing.F) {
	f.Add(storage.AppendRun(nil, storage.Run{Entries: []storage.Entry{{Term: 1, Kind: 2, Data: []byte("x")}, {Term: 300}}}))
	f.Fuzz(func(t *testing.T, data []byte) {
		if run, err := storage.ParseRun(data); err == nil && !reflect.DeepEqual(run, must(storage.ParseRun(storage.AppendRun(nil, run)))) {
			t.Errorf("%+v does not survive encoding", run)
		}
	})
}

// A checkpoint that was begun before the error does not cover the entries that the log has forgotten.
func TestCompactingAfterAPassingReadErrorRemovesNoLaterEntry(t *testing.T) {
	disk, _ := fullLog(t)
	log := must(storage.OpenLog(disk.FS(), storage.Owner{}, segmentBytes))
	disk.FailReads = 100
	if _, err := log.Read(14, 15, math.MaxInt64); !errors.Is(err, storage.ErrDamaged) {
		t.Fatalf("the read gave %v", err)
	}
	disk.FailReads = 0
	check(t, log.Compact(2, 0))
	if run := must(readAll(disk)); run.After.Index > 2 {
		t.Errorf("after a restart the log begins after entry %d", run.After.Index)
	}
}

// Another log has records of the same lengths at the same places. Each of its files in turn is copied over ours, before the log is opened and after.
func TestNoRecordOfAnotherOwnerIsRead(t *testing.T) {
	other, names := fullLogOf(t, storage.Owner{1})
	for _, name := range names[:len(names)-1] {
		disk, _ := fullLog(t)
		log := must(storage.OpenLog(disk.FS(), storage.Owner{}, segmentBytes))
		check(t, storage.WriteFile(disk.FS(), name, other.Content(name)))
		if _, err := log.Read(0, 20, math.MaxInt64); !errors.Is(err, storage.ErrDamaged) {
			t.Errorf("with %s, reading gave %v", name, err)
		}
		if log, err := storage.OpenLog(disk.FS(), storage.Owner{}, segmentBytes); !errors.Is(err, storage.ErrDamaged) && log.TakeDamage() == nil {
			t.Errorf("with %s, opening found no damage", name)
		}
	}
}

// Junk in the empty segment passes for a torn first write to it. The marks must still vouch for the segment before.
func TestJunkInTheEmptySegmentHidesNoLostRecord(t *testing.T) {
	const recordBytes = 86
	for _, opensBetween := range []bool{false, true} {
		disk, names := fullLog(t)
		check(t, storage.WriteFile(disk.FS(), names[len(names)-1], []byte("junk")))
		if opensBetween {
			must(readAll(disk))
		}
		last := names[len(names)-2]
		check(t, storage.WriteFile(disk.FS(), last, disk.Content(last)[:disk.Size(last)-recordBytes]))
		if run, err := readAll(disk); !errors.Is(err, storage.ErrDamaged) {
			t.Errorf("opened between: %t; the log has %d of 20 entries, and the error is %v", opensBetween, len(run.Entries), err)
		}
	}
}
