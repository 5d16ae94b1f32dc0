package outcome

import (
	"errors"
	"math/rand/v2"
	"testing"

	"kestrel.example/kestrel/internal/lab/world"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/replica/storage"
)

// A countingFS counts what searches ask of a disk.
type countingFS struct {
	storage.FS
	opens, reads int
}

type countedFile struct {
	storage.File
	dir *countingFS
}

func (d *countingFS) Open(name string) (storage.File, error) {
	d.opens++
	file, err := d.FS.Open(name)
	return countedFile{file, d}, err
}

func (f countedFile) ReadAt(b []byte, offset int64) (int, error) {
	f.dir.reads++
	return f.File.ReadAt(b, offset)
}

func findAll(s *Store, refs []protocol.Ref) []Finding {
	all := make([]Finding, len(refs))
	s.ReadAll(refs)(func(i int, f Finding) { all[i] = f })
	return all
}

func TestASearchOpensEachFileOnceAndReadsNoBlockTwice(t *testing.T) {
	const buckets, inEach = 11, 2000 // bucket 2 stays empty, and the last stays in memory
	dir := &countingFS{FS: world.NewDisk(1).FS()}
	s := openWith(t, dir, storage.Checkpoint{}, Options{BucketSeconds: 1, VolumeBuckets: 4})
	var refs []protocol.Ref
	want := map[protocol.Ref]protocol.Answer{}
	for n := range uint64(buckets * inEach) {
		ref := protocol.Ref{Tag: random(n), Expiry: int64(n % buckets)}
		if refs = append(refs, ref); n%5 > 0 && ref.Expiry != 2 {
			want[ref] = fate(n)
			s.Put(ref, fate(n))
		}
	}
	for s.SealBefore(buckets - 1); !s.InVolume(protocol.Ref{}); {
		finish(t, dir, s.Save())
	}
	s.SealBefore(buckets)
	refs = append(refs, refs[:100]...)
	rand.New(rand.NewPCG(1, 1)).Shuffle(len(refs), func(i, j int) { refs[i], refs[j] = refs[j], refs[i] })
	dir.opens, dir.reads = 0, 0
	for i, f := range findAll(s, refs) {
		if f.Answer != want[refs[i]] || f.Err != nil {
			t.Fatalf("%v has answer %d, %v; want %d", refs[i], f.Answer, f.Err, want[refs[i]])
		}
	}
	// A key that falls between two blocks has both read, and so may the next.
	if blocks := int(s.SealedBytes()/blockBytes) + buckets; dir.opens != len(s.sealed) || dir.reads > 2*blocks {
		t.Errorf("%d files of %d blocks were opened %d times, and read %d times", len(s.sealed), blocks, dir.opens, dir.reads)
	}
}

func TestADamagedBlockFailsOnlyTheSearchesThatNeedIt(t *testing.T) {
	const outcomes = 20 * blockEntries
	dir := world.NewDisk(1).FS()
	s, cp := sealed(t, dir, outcomes)
	content, err := storage.ReadBlob(dir, cp.Blobs[0], nil)
	check(t, err)
	content[7*blockBytes+100] ^= 1
	check(t, storage.WriteFile(dir, cp.Blobs[0].Name(), content))
	refs, failed := make([]protocol.Ref, outcomes), 0
	for n := range refs {
		refs[n].Tag = random(uint64(n))
	}
	for n, f := range findAll(s, refs) {
		if errors.Is(f.Err, storage.ErrDamaged) && f.Blob == cp.Blobs[0] {
			failed++
		} else if f.Answer != fate(uint64(n)) {
			t.Fatalf("payment %d has answer %d, %v", n, f.Answer, f.Err)
		}
	}
	if failed < blockEntries || failed > 3*blockEntries {
		t.Errorf("%d searches failed", failed)
	}
}

// A question may wait for a reader while its file is dropped.
func TestAnOutcomeThatIsPrunedBeforeItsSearchIsNotCalledMissing(t *testing.T) {
	dir := world.NewDisk(1).FS()
	s, _ := sealed(t, dir, 10)
	s.PruneBefore(60)
	finish(t, dir, s.Save())
	if f := findAll(s, []protocol.Ref{{Tag: random(0)}})[0]; f.Err == nil {
		t.Errorf("the search found %+v", f)
	}
}

// A reader keeps a volume's index, and its last block, from one search to the next. On a slow archive that is seconds.
func TestAFlippedBitInWhatAReaderKeepsChangesNoAnswer(t *testing.T) {
	dir := world.NewDisk(1).FS()
	s := openWith(t, dir, storage.Checkpoint{}, Options{BucketSeconds: 1, VolumeBuckets: 4})
	for n := range uint64(4) {
		s.Put(protocol.Ref{Tag: random(n), Expiry: int64(n)}, protocol.InputAbsent)
	}
	for s.SealBefore(10); !s.InVolume(protocol.Ref{}); {
		finish(t, dir, s.Save())
	}
	sought := &name{tag: random(3)}
	for what, flip := range map[string]func(*sealedReader) func(*name) (protocol.Answer, error){
		"the index": func(r *sealedReader) func(*name) (protocol.Answer, error) {
			r.spans[3].bucket ^= 4
			return r.searchIn(s.sealed[0], 3)
		},
		"the block": func(r *sealedReader) func(*name) (protocol.Answer, error) {
			search := r.searchIn(s.sealed[0], 3)
			search(sought)
			r.buffer[entryBytes] ^= 1
			return search
		},
	} {
		r := &sealedReader{dir: dir}
		r.open(s.sealed[0])
		if answer, err := flip(r)(sought); answer != protocol.InputAbsent && !errors.Is(err, ErrChanged) {
			t.Errorf("after a flip in %s, a rejected payment has answer %d, %v", what, answer, err)
		}
		r.close()
	}
}

// BenchmarkReconcile asks about payments at random, in buckets of a second at the peak.
func BenchmarkReconcile(b *testing.B) {
	const buckets, inEach, inJob = 8, 170_000, 1024
	dir, err := storage.OpenDir(b.TempDir())
	check(b, err)
	defer dir.Close()
	s := open(b, dir, storage.Checkpoint{}, 1)
	refOf := func(n uint64) protocol.Ref { return protocol.Ref{Tag: random(n), Expiry: int64(n / inEach)} }
	for n := range uint64(buckets * inEach) {
		s.Put(refOf(n), fate(n))
	}
	for s.SealBefore(buckets); len(s.live) > 0; {
		finish(b, dir, s.Save())
	}
	for name, among := range map[string]uint64{"one-bucket": inEach, "all-buckets": buckets * inEach} {
		b.Run(name, func(b *testing.B) {
			refs := make([]protocol.Ref, inJob)
			for range b.N/inJob + 1 {
				for i := range refs {
					refs[i] = refOf(rand.Uint64N(among))
				}
				s.ReadAll(refs)(func(_ int, f Finding) { check(b, f.Err) })
			}
		})
	}
	b.Run("singly", func(b *testing.B) {
		for b.Loop() {
			_, err := ask(s, refOf(rand.Uint64N(buckets*inEach)))
			check(b, err)
		}
	})
}
