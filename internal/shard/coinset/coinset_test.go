package coinset

import (
	"errors"
	"slices"
	"testing"

	"kestrel.example/kestrel/internal/lab/world"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/protocol/wire"
	"kestrel.example/kestrel/internal/replica/storage"
)

func TestDiskStaysBoundedAsTheSetGrowsChurnsAndShrinks(t *testing.T) {
	const coins, allowance, saveChanges = 100_000, 64 << 10, 500
	options := Options{PartBits: 8, JournalAllowanceBytes: allowance}
	dir := &meter{}
	s := empty(t, options)
	defer s.Close()
	var oldest, next uint64
	run := func(phase string, saves int, adds, removes int) {
		dir.written = 0
		for range saves {
			for range saveChanges * adds {
				s.Add(new(random(next)))
				next++
			}
			for range saveChanges * removes {
				s.Remove(new(random(oldest)))
				oldest++
			}
			check(t, s.Maintain())
			var size, largest int64
			for _, blob := range finish(t, dir, s.Save()).Blobs {
				size, largest = size+blob.Size, max(largest, blob.Size)
			}
			if most := s.Len()*48 + allowance + largest; size > most {
				t.Fatalf("%s: %d coins take %d bytes, more than %d", phase, s.Len(), size, most)
			}
		}
	}
	run("growing", coins/saveChanges, 1, 0)
	run("level", 400, 1, 1)
	// Images are 2.5 times the changes, and the changes at most swapBytes a swap.
	if perSwap := dir.written / (400 * saveChanges); perSwap > int64(swapBytes)*7/2 {
		t.Errorf("a swap writes %d bytes", perSwap)
	}
	if run("idle", 10, 0, 0); dir.written > 0 {
		t.Errorf("an idle set wrote %d bytes", dir.written)
	}
	run("shrinking while busy", 100, 1, 2)
	run("shrinking", 100, 0, 1)
	if s.Len() != 0 {
		t.Errorf("%d coins are left", s.Len())
	}
}

func TestManySmallSavesLeaveFewFiles(t *testing.T) {
	s, dir := empty(t, Options{PartBits: 2}), &meter{}
	for n := range uint64(3 * maxRoundSaves) {
		s.Add(new(random(n)))
		check(t, s.Maintain())
		save := s.Save()
		cp, err := save.Write(dir)
		check(t, err)
		if save.Done(); len(cp.Blobs) > maxRoundSaves+1 {
			t.Fatalf("%d files after %d saves", len(cp.Blobs), n)
		}
	}
}

func TestLargeSetIsCreatedInBoundedBlobs(t *testing.T) {
	const coins = 1_100_000
	dir, options := world.NewDisk(1).FS(), Options{PartBits: 3}
	cp, err := Create(dir, options, series(coins))
	check(t, err)
	if len(cp.Blobs) != 2 || cp.Blobs[0].Size > 32<<20+1 {
		t.Errorf("blobs: %v", cp.Blobs)
	}
	s, err := Open(dir, cp, options)
	check(t, err)
	defer s.Close()
	if s.Len() != coins || !s.Has(new(random(coins-1))) || s.Has(new(random(coins))) {
		t.Errorf("%d coins, or the wrong ones", s.Len())
	}
}

func TestCreateRefusesARepeatedCoin(t *testing.T) {
	if _, err := Create(&meter{}, Options{}, slices.Values([]protocol.Hash{random(1), random(2), random(1)})); err == nil {
		t.Error("no error")
	}
}

func TestMaintainNoticesAnyFlippedBit(t *testing.T) {
	for bit := range 8 * hashBytes {
		s := empty(t, Options{JournalAllowanceBytes: 1})
		s.Add(new(random(0)))
		for _, run := range s.coins.Runs(0) {
			run[0][bit/8] ^= 1 << (bit % 8)
		}
		if s.Maintain() == nil {
			t.Errorf("bit %d", bit)
		}
	}
}

// rolled returns a small checkpoint with images, additions and removals, whose
// first blobs have been dropped.
func rolled(t testing.TB, dir storage.FS, options Options) storage.Checkpoint {
	c := newChurn(t, dir, options, 4*batchSwaps)
	defer c.set.Close()
	for range 6 {
		c.swap(t)
		c.save(t)
	}
	if c.set.saved.dropped == 0 || len(c.cp.Blobs) < 3 {
		t.Fatalf("%d blobs dropped and %d left", c.set.saved.dropped, len(c.cp.Blobs))
	}
	return c.cp
}

var rolledOptions = Options{PartBits: 3, JournalAllowanceBytes: 20_000}

func TestOpenNoticesDamage(t *testing.T) {
	disk := world.NewDisk(1)
	good := rolled(t, disk.FS(), rolledOptions)
	image, last := disk.Image(), len(good.Blobs)-1
	for name, damage := range map[string]func(*storage.Checkpoint){
		"blob altered":        func(cp *storage.Checkpoint) { disk.Corrupt(cp.Blobs[1].Name(), 99) },
		"blob missing":        func(cp *storage.Checkpoint) { check(t, disk.FS().Remove(cp.Blobs[1].Name())) },
		"first blob left out": func(cp *storage.Checkpoint) { cp.Blobs = cp.Blobs[1:] },
		"last blob left out":  func(cp *storage.Checkpoint) { cp.Blobs = cp.Blobs[:last] },
		"blobs out of order":  func(cp *storage.Checkpoint) { slices.Reverse(cp.Blobs) },
		"digest altered":      func(cp *storage.Checkpoint) { cp.Head[12]++ },
		"head short":          func(cp *storage.Checkpoint) { cp.Head = cp.Head[:9] },
		"head missing":        func(cp *storage.Checkpoint) { cp.Head = nil },
	} {
		cp := storage.Checkpoint{Head: slices.Clone(good.Head), Blobs: slices.Clone(good.Blobs)}
		damage(&cp)
		if _, err := Open(disk.FS(), cp, rolledOptions); !errors.Is(err, storage.ErrDamaged) {
			t.Errorf("%s: %v", name, err)
		}
		disk.RollBack(image)
	}
	_, err := Open(disk.FS(), good, rolledOptions)
	check(t, err)
}

// A replica gives up a damaged disk, which would be the wrong cure for these.
func TestAnotherVersionOrShapeIsNotDamage(t *testing.T) {
	dir := world.NewDisk(1).FS()
	cp := rolled(t, dir, rolledOptions)
	_, shape := Open(dir, cp, Options{PartBits: 4})
	cp.Head[0]++
	_, version := Open(dir, cp, rolledOptions)
	for _, err := range []error{shape, version} {
		if err == nil || errors.Is(err, storage.ErrDamaged) {
			t.Errorf("got %v", err)
		}
	}
}

// FuzzOpen gives the blob a good checksum, so that the decoder sees it.
func TestAFileOfAnUnknownFormatIsNotDamage(t *testing.T) {
	options, dir := Options{PartBits: 1}, world.NewDisk(1).FS()
	cp := finish(t, dir, empty(t, options).Save())
	blob, err := storage.WriteBlob(dir, "newer", []byte{formatVersion + 1})
	check(t, err)
	cp.Blobs = append(cp.Blobs, blob)
	if _, err := Open(dir, cp, options); !errors.Is(err, wire.ErrVersion) || errors.Is(err, storage.ErrDamaged) {
		t.Errorf("got %v", err)
	}
}

func FuzzOpen(f *testing.F) {
	options := Options{PartBits: 1, JournalAllowanceBytes: 1000}
	for _, changes := range []uint64{3, 90} {
		s, dir := empty(f, options), world.NewDisk(1).FS()
		for n := range changes {
			s.Add(new(random(n)))
			s.Remove(new(random(n - 2)))
			check(f, s.Maintain())
		}
		cp := finish(f, dir, s.Save())
		content, err := storage.ReadBlob(dir, cp.Blobs[0], nil)
		check(f, err)
		f.Add(cp.Head, content)
	}
	f.Fuzz(func(t *testing.T, head, content []byte) {
		dir := world.NewDisk(1).FS()
		blob, err := storage.WriteBlob(dir, "fuzzed", content)
		check(t, err)
		s, err := Open(dir, storage.Checkpoint{Head: head, Blobs: []storage.Blob{blob}}, options)
		if err != nil {
			return
		}
		defer s.Close()
		s.Add(new(random(1000)))
		check(t, s.Maintain())
		again, err := Open(dir, finish(t, dir, s.Save()), options)
		check(t, err)
		defer again.Close()
		if again.Digest() != s.Digest() {
			t.Error("an accepted checkpoint does not survive the next save")
		}
	})
}

func TestARemovalIsWrittenAsAnyOtherHeaderIs(t *testing.T) {
	for bits := range 27 + 16 + 1 { // of the largest position and part
		for _, argument := range []uint64{1<<bits - 1, 1 << bits, 0x5a5a5a5a5a5a & (1<<bits - 1)} {
			room := make([]byte, 8)
			if got, want := room[:putRemoval(room, argument)], appendHeader(nil, kindRemove, argument); !slices.Equal(got, want) {
				t.Errorf("%#x is written as %x, want %x", argument, got, want)
			}
		}
	}
}
