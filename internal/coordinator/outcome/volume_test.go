package outcome

import (
	"encoding/binary"
	"errors"
	"slices"
	"testing"

	"kestrel.example/kestrel/internal/lab/world"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/replica/storage"
)

// In these tests the nth payment expires at second n/perBucket, but every fourth
// bucket is empty.
const perBucket = 10

var smallVolumes = Options{BucketSeconds: 1, VolumeBuckets: 8}

func payment(n uint64) (protocol.Ref, protocol.Answer) {
	ref := protocol.Ref{Tag: random(n), Expiry: int64(n / perBucket)}
	if ref.Expiry%4 == 2 {
		return ref, 0
	}
	return ref, fate(n)
}

// live lives through the seconds from one up to another, and saves once.
func live(t failer, s *Store, from, to int64) storage.Checkpoint {
	for n := uint64(from * perBucket); n < uint64(to*perBucket); n++ {
		if ref, answer := payment(n); answer != 0 {
			s.Put(ref, answer)
		}
	}
	s.SealBefore(to)
	return finish(t, s.dir, s.Save())
}

// bound returns a store whose first eight seconds are one volume.
func bound(t failer, dir storage.FS) (*Store, storage.Blob) {
	s := openWith(t, dir, storage.Checkpoint{}, smallVolumes)
	live(t, s, 0, 8)
	return s, live(t, s, 8, 8).Blobs[0]
}

func checkAnswers(t failer, s *Store, from, to int64) {
	t.Helper()
	for n := uint64(from * perBucket); n < uint64(to*perBucket); n++ {
		ref, want := payment(n)
		if got, err := ask(s, ref); got != want || err != nil {
			t.Fatalf("payment %d has answer %d, %v; want %d", n, got, err, want)
		}
	}
}

func TestVolumeDependsOnlyOnItsOutcomes(t *testing.T) {
	_, got := bound(t, world.NewDisk(1).FS())
	if want := (storage.Blob{Label: "volume-0-to-7", Size: 1105, Sum: 0x2b637edf40050dec}); got != want {
		t.Errorf("bound to %#v, want %#v", got, want)
	}
}

func TestBindingKeepsUpAndPruningDropsVolumes(t *testing.T) {
	const seconds, span = 1000, 32
	disk := world.NewDisk(1)
	s := openWith(t, disk.FS(), storage.Checkpoint{}, Options{BucketSeconds: 1, VolumeBuckets: span})
	for now := range int64(seconds) {
		live(t, s, now, now+1)
		if files := len(disk.Files()); files > int(now/span)+2*span {
			t.Fatalf("%d files after %d seconds", files, now)
		}
	}
	checkAnswers(t, s, 0, seconds)
	if perOutcome := float64(s.SealedBytes()) / (seconds * perBucket * 3 / 4); perOutcome < entryBytes || perOutcome > 18.5 {
		t.Errorf("%.2f bytes an outcome", perOutcome)
	}
	s.PruneBefore(seconds - 100)
	live(t, s, seconds, seconds)
	if first := s.sealed[0].first; first <= seconds-100-span {
		t.Errorf("bucket %d is still on disk", first)
	}
	checkAnswers(t, s, seconds-100, seconds)
	s.PruneBefore(seconds)
	live(t, s, seconds, seconds)
	if len(disk.Files()) > 0 || s.SealedBytes() > 0 {
		t.Errorf("%v are left of a history that is all pruned", disk.Files())
	}
}

func TestDamagedVolumeGivesAnErrorOrTheRightAnswer(t *testing.T) {
	dir := world.NewDisk(1).FS()
	s, blob := bound(t, dir)
	good, err := storage.ReadBlob(dir, blob, nil)
	check(t, err)
	for offset := range good {
		flipped := slices.Clone(good)
		flipped[offset] ^= 1 << (offset % 8)
		check(t, storage.WriteFile(dir, blob.Name(), flipped))
		noticed := false
		for n := uint64(0); n < 8*perBucket; n += perBucket / 2 {
			ref, want := payment(n)
			answer, named, err := s.Read(ref)()
			if errors.Is(err, storage.ErrDamaged) && named == blob {
				noticed = true
			} else if answer != want || err != nil {
				t.Fatalf("byte %d: payment %d has answer %d, %v", offset, n, answer, err)
			}
		}
		if !noticed {
			t.Errorf("damage to byte %d went unnoticed", offset)
		}
	}
}

func TestDamagedBucketIsReportedAndBoundOnlyOnceMended(t *testing.T) {
	_, want := bound(t, world.NewDisk(1).FS())
	disk := world.NewDisk(1)
	s := openWith(t, disk.FS(), storage.Checkpoint{}, smallVolumes)
	victim := live(t, s, 0, 7).Blobs[3]
	good, err := storage.ReadBlob(disk.FS(), victim, nil)
	check(t, err)
	disk.Corrupt(victim.Name(), 20)
	live(t, s, 7, 8)
	for range 10 {
		if cp := live(t, s, 8, 8); !slices.Contains(cp.Blobs, victim) {
			t.Fatalf("a damaged bucket was bound: %v", cp.Blobs)
		}
	}
	if got := slices.Compact(s.TakeDamaged()); !slices.Equal(got, []storage.Blob{victim}) {
		t.Fatalf("%v reported, want %v", got, victim)
	}
	check(t, storage.WriteFile(disk.FS(), victim.Name(), good))
	for range 10 {
		live(t, s, 8, 8)
	}
	if len(s.sealed) != 1 || s.sealed[0].Blob != want || s.TakeDamaged() != nil {
		t.Errorf("bound to %v, want %v", s.sealed, want)
	}
	check(t, storage.VerifyBlob(disk.FS(), want))
}

// FuzzVolume gives the index a good checksum, so that its decoder sees it.
func FuzzVolume(f *testing.F) {
	front := volumeFront([]sealedBlob{{storage.Blob{Size: 26}, 0, 0}, {storage.Blob{Size: 43}, 5, 5}})
	f.Add(front[:len(front)-checksumBytes], make([]byte, 26+43), int64(5))
	f.Fuzz(func(t *testing.T, front, buckets []byte, bucket int64) {
		dir := world.NewDisk(1).FS()
		sum := binary.BigEndian.AppendUint64(nil, checksum(0, indexBlock, front))
		blob, err := storage.WriteBlob(dir, "volume-0-to-7", front, sum, buckets)
		check(t, err)
		file, err := storage.OpenBlob(dir, blob)
		check(t, err)
		defer file.Close()
		offset, size, err := sealedBlob{blob, 0, 7}.locate(file, bucket)
		if offset < 0 || size < 0 || offset+size > blob.Size || err != nil && size > 0 {
			t.Errorf("%d bytes at %d, %v, in a file of %d", size, offset, err, blob.Size)
		}
	})
}
