package outcome

import (
	"errors"
	"slices"
	"testing"

	"kestrel.example/kestrel/internal/lab/world"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/replica/storage"
)

// filled returns a store whose first n payments all expire in bucket 0.
func filled(t failer, dir storage.FS, bucketSeconds int64, n uint64) *Store {
	s := open(t, dir, storage.Checkpoint{}, bucketSeconds)
	for i := range n {
		s.Put(protocol.Ref{Tag: random(i)}, fate(i))
	}
	return s
}

// sealed is filled, and then sealed.
func sealed(t failer, dir storage.FS, n uint64) (*Store, storage.Checkpoint) {
	s := filled(t, dir, 60, n)
	s.SealBefore(60)
	return s, finish(t, dir, s.Save())
}

// A replica fetches a damaged file from a peer by its name, so the bytes may
// depend on nothing but the outcomes: not on the platform, nor on the release.
func TestSealedFileDependsOnlyOnItsOutcomes(t *testing.T) {
	const outcomes = 5000
	want := storage.Blob{Label: "sealed-0", Size: 85189, Sum: 0x57e3b37c2fd6c6d5}
	first, cp := sealed(t, world.NewDisk(1).FS(), outcomes)

	dir := world.NewDisk(1).FS()
	other := open(t, dir, storage.Checkpoint{}, 1) // which has fewer parts
	for n := uint64(outcomes); n > 0; n-- {
		other.Put(protocol.Ref{Tag: random(n - 1)}, fate(n-1))
		if n%1000 == 0 {
			other = open(t, dir, finish(t, dir, other.Save()), 1)
		}
	}
	if other.Digest() != first.Digest() {
		t.Errorf("digests differ: %x before sealing, %x after", other.Digest(), first.Digest())
	}
	other.SealBefore(1)
	for _, blobs := range [][]storage.Blob{cp.Blobs, finish(t, dir, other.Save()).Blobs} {
		if !slices.Equal(blobs, []storage.Blob{want}) {
			t.Errorf("sealed to %#v, want %#v", blobs, want)
		}
	}
}

func TestDigestCoversTagsAndAnswers(t *testing.T) {
	seen := map[uint64]bool{0: true}
	for n := range uint64(2) {
		for _, answer := range []protocol.Answer{protocol.Confirmed, protocol.InputAbsent} {
			s := filled(t, nil, 1, 0)
			s.Put(protocol.Ref{Tag: random(n)}, answer)
			if seen[s.Digest()] {
				t.Errorf("payment %d with answer %d repeats a digest", n, answer)
			}
			seen[s.Digest()] = true
		}
	}
}

func TestEveryPaymentIsFoundInALargeSealedBucket(t *testing.T) {
	const outcomes = 50_000
	s, _ := sealed(t, world.NewDisk(1).FS(), outcomes)
	if perOutcome := float64(s.SealedBytes()) / outcomes; perOutcome < entryBytes || perOutcome > 17.1 {
		t.Errorf("%.2f bytes an outcome", perOutcome)
	}
	for n := range uint64(outcomes + 10_000) {
		want := fate(n)
		if n >= outcomes {
			want = 0
		}
		if got, err := ask(s, protocol.Ref{Tag: random(n)}); got != want || err != nil {
			t.Fatalf("payment %d has answer %d, %v; want %d", n, got, err, want)
		}
	}
}

func TestDamagedSealedFileGivesAnErrorOrTheRightAnswer(t *testing.T) {
	const outcomes = 3*blockEntries + 10
	dir := world.NewDisk(1).FS()
	s, cp := sealed(t, dir, outcomes)
	blob := cp.Blobs[0]
	good, err := storage.ReadBlob(dir, blob, nil)
	check(t, err)
	damages := [][]byte{
		nil,
		good[:3*blockBytes],
		make([]byte, len(good)),
		slices.Concat(good[blockBytes:2*blockBytes], good[:blockBytes], good[2*blockBytes:]),
	}
	for offset := 0; offset < len(good); offset += 141 {
		flipped := slices.Clone(good)
		flipped[offset] ^= 1
		damages = append(damages, flipped)
	}
	for i, content := range damages {
		check(t, storage.WriteFile(dir, blob.Name(), content))
		noticed := false
		for n := range uint64(outcomes) {
			answer, named, err := s.Read(protocol.Ref{Tag: random(n)})()
			if errors.Is(err, storage.ErrDamaged) && named == blob {
				noticed = true
			} else if answer != fate(n) {
				t.Fatalf("damage %d: payment %d has answer %d, %v", i, n, answer, err)
			}
		}
		if !noticed {
			t.Errorf("damage %d went unnoticed", i)
		}
	}
}

func TestOpenNoticesAMissingOrAlteredBlob(t *testing.T) {
	disk := world.NewDisk(1)
	s, _ := sealed(t, disk.FS(), 10)
	s.Put(protocol.Ref{Tag: random(10), Expiry: 60}, protocol.Confirmed)
	cp := finish(t, disk.FS(), s.Save())
	sealedName, journalName, image := cp.Blobs[0].Name(), cp.Blobs[1].Name(), disk.Image()
	for name, damage := range map[string]func(*storage.Checkpoint){
		"sealed file missing":   func(*storage.Checkpoint) { check(t, disk.FS().Remove(sealedName)) },
		"sealed file short":     func(*storage.Checkpoint) { check(t, storage.WriteFile(disk.FS(), sealedName)) },
		"sealed file not named": func(cp *storage.Checkpoint) { cp.Blobs = cp.Blobs[1:] },
		"journal altered":       func(*storage.Checkpoint) { disk.Corrupt(journalName, 5) },
		"journal not named":     func(cp *storage.Checkpoint) { cp.Blobs = cp.Blobs[:1] },
		"head short":            func(cp *storage.Checkpoint) { cp.Head = cp.Head[:9] },
	} {
		damaged := cp
		damage(&damaged)
		if _, err := Open(disk.FS(), damaged, Options{BucketSeconds: 60}); !errors.Is(err, storage.ErrDamaged) {
			t.Errorf("%s: %v", name, err)
		}
		disk.RollBack(image)
	}
	open(t, disk.FS(), cp, 60)
	if _, err := Open(disk.FS(), cp, Options{BucketSeconds: 30}); err == nil || errors.Is(err, storage.ErrDamaged) {
		t.Errorf("with another size of bucket: %v", err)
	}
}

func TestMemoryAndJournalStayLevel(t *testing.T) {
	const perSecond, windowSeconds, bucketSeconds, keptSeconds = 500, 10, 4, 100
	dir := world.NewDisk(1).FS()
	s := filled(t, dir, bucketSeconds, 0)
	defer s.Close()
	for now := range int64(200) {
		for i := range int64(perSecond) {
			s.Put(protocol.Ref{Tag: random(uint64(now*perSecond + i)), Expiry: now + i%windowSeconds}, protocol.Confirmed)
		}
		s.SealBefore(now)
		s.PruneBefore(now - keptSeconds)
		if want := now > 0 && now%bucketSeconds == 0; s.WantsSave() != want {
			t.Fatalf("second %d: WantsSave is not %v", now, want)
		}
		var diskBytes int64
		for _, blob := range finish(t, dir, s.Save()).Blobs {
			diskBytes += blob.Size
		}
		const most = perSecond * (windowSeconds + bucketSeconds)
		if journal := diskBytes - s.SealedBytes(); s.Live() > most || len(s.unsaved) > 0 || journal <= 0 || journal > most*putBytes+100 {
			t.Fatalf("second %d: %d outcomes live, %d runs unsaved, %d bytes of journal", now, s.Live(), len(s.unsaved), journal)
		}
		if s.SealedBytes() > (keptSeconds+bucketSeconds)*perSecond*18 {
			t.Fatalf("second %d: %d bytes sealed, so pruning frees none", now, s.SealedBytes())
		}
	}
}

// The bucket is large enough to be mapped, so that freeing it too early would crash.
func TestSealingRunsBesideTheStoreAndOutlivesIt(t *testing.T) {
	const outcomes = 150_000
	dir, err := storage.OpenDir(t.TempDir())
	check(t, err)
	defer dir.Close()
	s := filled(t, dir, 60, outcomes)
	s.SealBefore(60)
	save, bucket := s.Save(), s.live[0]
	started, closed, written := make(chan bool), make(chan bool), make(chan error)
	go func() {
		_, err := save.Write(gate{dir, started, closed})
		written <- err
	}()
	for n := range uint64(outcomes) {
		s.Put(protocol.Ref{Tag: random(outcomes + n), Expiry: 60}, fate(n))
		if answer, _ := s.Get(protocol.Ref{Tag: random(n)}); answer != fate(n) {
			t.Fatalf("while it was being sealed, payment %d had answer %d", n, answer)
		}
	}
	<-started
	s.Close()
	close(closed)
	check(t, <-written)
	if bucket.bytes() != 0 {
		t.Error("nobody freed the bucket")
	}
	if _, err := save.Write(dir); err == nil {
		t.Error("a closed store was saved")
	}
}

// A gate is a directory whose writes announce themselves and wait to be let through.
type gate struct {
	storage.FS
	started, through chan bool
}

type gatedFile struct {
	storage.File
	gate gate
}

func (g gate) Create(name string) (storage.File, error) {
	file, err := g.FS.Create(name)
	return gatedFile{file, g}, err
}

func (f gatedFile) WriteAt(b []byte, offset int64) (int, error) {
	select {
	case f.gate.started <- true:
		<-f.gate.through
	case <-f.gate.through:
	}
	return f.File.WriteAt(b, offset)
}

func TestCorruptedMemoryIsNotSealed(t *testing.T) {
	dir := world.NewDisk(1).FS()
	s := filled(t, dir, 1, 100)
	s.live[0].rejected.at(0).tag[0] ^= 1
	s.SealBefore(1)
	if _, err := s.Save().Write(dir); err == nil {
		t.Error("a flipped answer was sealed")
	}
}

func TestBrokenPromisesStopTheProcess(t *testing.T) {
	for name, misuse := range map[string]func(*Store){
		"changed answer":    func(s *Store) { s.Put(protocol.Ref{Tag: random(0)}, protocol.InputAbsent) },
		"answer not final":  func(s *Store) { s.Put(protocol.Ref{Tag: random(1)}, protocol.Overloaded) },
		"put after sealing": func(s *Store) { s.SealBefore(1); s.Put(protocol.Ref{Tag: random(1)}, protocol.Confirmed) },
		"get after closing": func(s *Store) { s.Close(); s.Get(protocol.Ref{Tag: random(0)}) },
	} {
		t.Run(name, func(t *testing.T) {
			defer func() {
				if recover() == nil {
					t.Error("no panic")
				}
			}()
			misuse(filled(t, nil, 60, 1))
		})
	}
}
