package outcome

import (
	"crypto/sha256"
	"encoding/binary"
	"io"

	"kestrel.example/kestrel/internal/replica/storage"
)

// WriteContents writes how far the store is sealed and pruned, and a SHA-256 of each bucket that is kept, but for those in
// the files that are to be skipped. That is the same on every replica, whether a bucket is in memory, in its own file or in a volume.
func (s *Store) WriteContents(out io.Writer, skip func(storage.Blob) bool) error {
	firstKept := s.bucketOf(s.pruneBefore)
	writeBucket := func(number int64, write func(io.Writer) error) error {
		if number < firstKept {
			return nil
		}
		hash := sha256.New()
		if err := write(hash); err != nil {
			return err
		}
		_, err := out.Write(hash.Sum(binary.BigEndian.AppendUint64(nil, uint64(number))))
		return err
	}
	for _, file := range s.sealed {
		if file.last >= firstKept && !skip(file.Blob) {
			if err := file.eachBucket(s.dir, writeBucket); err != nil {
				return err
			}
		}
	}
	for _, b := range s.live {
		if b.len() > 0 {
			if err := writeBucket(b.number, b.writeSealed); err != nil {
				return err
			}
		}
	}
	return binary.Write(out, binary.BigEndian, []int64{s.sealBefore, s.pruneBefore})
}

// eachBucket gives visit the number of each of the file's buckets, and a way to write out its bytes.
func (s sealedBlob) eachBucket(dir storage.FS, visit func(number int64, write func(io.Writer) error) error) error {
	file, err := storage.OpenBlob(dir, s.Blob)
	if err != nil {
		return err
	}
	defer file.Close()
	for number := s.first; number <= s.last; number++ {
		offset, size := int64(0), s.Size
		if IsVolume(s.Blob) {
			if offset, size, err = s.locate(file, number); err != nil {
				return err
			} else if size == 0 {
				continue
			}
		}
		if err := visit(number, func(out io.Writer) error {
			_, err := io.Copy(out, io.NewSectionReader(file, offset, size))
			return err
		}); err != nil {
			return err
		}
	}
	return nil
}

// SealedBefore returns the latest expiry that [Store.SealBefore] has been given.
func (s *Store) SealedBefore() int64 { return s.sealBefore }
