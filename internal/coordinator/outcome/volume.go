package outcome

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"
	"strings"

	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/protocol/wire"
	"kestrel.example/kestrel/internal/replica/storage"
)

// A volume is the files of some sealed buckets, unchanged, behind an index:
//
//	volume = version (1) ‖ length of the index (4) ‖ index ‖ checksum (8) ‖ buckets
//	index  = for each bucket, its distance from the one before and its size, as varints
//
// The checksum covers all before it, and is seeded like that of a block number -1.
const (
	// With 10-second buckets a volume spans up to 11 hours, and its index takes one read.
	defaultVolumeBuckets = 4096
	// DefaultVolumeBytes bounds the disk that binding needs, and what one repair fetches.
	DefaultVolumeBytes = 4 << 30

	indexOffset = 5
	indexBlock  = -1
)

// IsVolume reports whether a sealed file is a volume, rather than one bucket.
func IsVolume(blob storage.Blob) bool { return strings.HasPrefix(blob.Label, volumePrefix) }

// InVolume reports whether [Store.Read] would search a volume for a payment.
func (s *Store) InVolume(ref protocol.Ref) bool {
	i, sealed := s.findSealed(s.bucketOf(ref.Expiry))
	return sealed && IsVolume(s.sealed[i].Blob)
}

// volumeFront returns all that comes before the buckets in their volume.
func volumeFront(buckets []sealedBlob) []byte {
	front := wire.Marshal(make([]byte, indexOffset), func(c *wire.Codec) {
		for i, b := range buckets {
			step := b.first - buckets[max(i-1, 0)].first
			wire.Numbers(c, &step, &b.Size)
		}
	})
	front[0] = sealedVersion
	binary.BigEndian.PutUint32(front[1:], uint32(len(front)-indexOffset))
	return binary.BigEndian.AppendUint64(front, checksum(buckets[0].first, indexBlock, front))
}

// A span is where a bucket is in a file.
type span struct{ bucket, offset, size int64 }

// spanOf returns zero for a bucket that had no outcomes.
func spanOf(spans []span, bucket int64) span {
	if i, found := slices.BinarySearchFunc(spans, bucket, func(s span, n int64) int { return cmp.Compare(s.bucket, n) }); found {
		return spans[i]
	}
	return span{}
}

// locate finds a bucket in a volume. The size is 0 after an error, or if the
// bucket had no outcomes.
func (s sealedBlob) locate(file storage.File, bucket int64) (offset, size int64, err error) {
	spans, err := s.readSpans(file)
	at := spanOf(spans, bucket)
	return at.offset, at.size, err
}

// readSpans returns a volume's buckets, in ascending order.
func (s sealedBlob) readSpans(file storage.File) ([]span, error) {
	index, err := s.readIndex(file)
	if err != nil {
		return nil, err
	}
	spans, end := make([]span, 0, len(index)/2), int64(indexOffset+len(index)+checksumBytes)
	err = wire.Unmarshal(index, func(c *wire.Codec) {
		for number := s.first; c.More(); {
			var step, n int64
			wire.Numbers(c, &step, &n)
			c.Require(n > 0 && n <= s.Size-end && (number+step > number || len(spans) == 0))
			number += step
			spans, end = append(spans, span{number, end, n}), end+n
		}
	})
	if err != nil || end != s.Size {
		return nil, damaged("the index of %s is malformed", s.Name())
	}
	return spans, nil
}

func (s sealedBlob) readIndex(file storage.File) ([]byte, error) {
	front, err := s.readFront(file, indexOffset)
	if err != nil {
		return nil, err
	}
	end := indexOffset + int64(binary.BigEndian.Uint32(front[1:]))
	if uint64(end-indexOffset-1)/(2*binary.MaxVarintLen64) > uint64(s.last-s.first) {
		return nil, damaged("the index of %s has an impossible length", s.Name())
	}
	if front, err = s.readFront(file, end+checksumBytes); err != nil {
		return nil, err
	}
	if checksum(s.first, indexBlock, front[:end]) != binary.BigEndian.Uint64(front[end:]) {
		return nil, damaged("the index of %s fails its checksum", s.Name())
	}
	if front[0] != sealedVersion {
		return nil, unknownFormat(s.Blob, front[0])
	}
	return front[indexOffset:end], nil
}

func (s sealedBlob) readFront(file storage.File, size int64) ([]byte, error) {
	if size > s.Size {
		return nil, damaged("%s ends within its index", s.Name())
	}
	front := make([]byte, size)
	if n, err := file.ReadAt(front, 0); n < len(front) {
		return nil, fmt.Errorf("reading %s: %w", s.Name(), err)
	}
	return front, nil
}
