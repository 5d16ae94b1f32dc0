package outcome

import (
	"bytes"
	"encoding/binary"
	"slices"
	"testing"

	"kestrel.example/kestrel/internal/lab/world"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/replica/storage"
)

// FuzzOpen gives the journal a good checksum, so that the decoder sees it.
func FuzzOpen(f *testing.F) {
	dir := world.NewDisk(1).FS()
	s, _ := sealed(f, dir, 3)
	for n := range uint64(5) {
		s.Put(protocol.Ref{Tag: random(n), Expiry: 200 - 30*int64(n)}, fate(n))
	}
	seed := finish(f, dir, s.Save())
	journal, err := storage.ReadBlob(dir, seed.Blobs[1], nil)
	check(f, err)
	f.Add(seed.Head, seed.Blobs[0].Label, journal)

	f.Fuzz(func(t *testing.T, head []byte, label string, journal []byte) {
		dir := world.NewDisk(1).FS()
		sealedBlob, err := storage.WriteBlob(dir, label)
		check(t, err)
		journalBlob, err := storage.WriteBlob(dir, "journal", journal)
		check(t, err)
		s, err := Open(dir, storage.Checkpoint{Head: head, Blobs: []storage.Blob{sealedBlob, journalBlob}}, Options{BucketSeconds: 60})
		if err != nil {
			return
		}
		defer s.Close()
		again := open(t, dir, finish(t, dir, s.Save()), 60)
		defer again.Close()
		if again.Live() != s.Live() || again.Digest() != s.Digest() {
			t.Errorf("%d outcomes were accepted, and %d restored from them", s.Live(), again.Live())
		}
	})
}

// FuzzSealed may repair the checksums, so that the search sees unsorted blocks.
func FuzzSealed(f *testing.F) {
	for _, outcomes := range []uint64{1, blockEntries, 2*blockEntries + 1} {
		dir := world.NewDisk(1).FS()
		_, cp := sealed(f, dir, outcomes)
		content, err := storage.ReadBlob(dir, cp.Blobs[0], nil)
		check(f, err)
		f.Add(content, outcomes-1, true)
	}
	f.Fuzz(func(t *testing.T, content []byte, n uint64, repair bool) {
		content = slices.Clone(content)
		for i, block := range slices.Collect(slices.Chunk(content, blockBytes)) {
			if end := len(block) - checksumBytes; repair && end >= 0 {
				binary.BigEndian.PutUint64(block[end:], checksum(0, int64(i), block[:end]))
			}
		}
		dir, tag := world.NewDisk(1).FS(), random(n)
		blob, err := storage.WriteBlob(dir, "sealed-0", content)
		check(t, err)
		r := sealedReader{dir: dir}
		defer r.close()
		answer, err := r.searchIn(sealedBlob{Blob: blob}, 0)(&name{tag: tag})
		if answer != 0 && (err != nil || !bytes.Contains(content, slices.Concat(tag[4:], tag[:4]))) {
			t.Errorf("answer %d, %v for a payment that may not be there", answer, err)
		}
	})
}
