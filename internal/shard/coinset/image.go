package coinset

import (
	"slices"

	"kestrel.example/kestrel/internal/base/table"
	"kestrel.example/kestrel/internal/protocol"
)

// chunkHashes is how many hashes fill a chunk, as one record.
const chunkHashes = chunkBytes/hashBytes - 1

// fullChunkHeader begins such a record.
var fullChunkHeader = appendHeader(nil, kindAdd, uint64(chunkHashes))

// An image is a copy of a part, which is made over many calls while the part goes on changing. It is kept up to date, and
// enters the journal all at once when it is whole. So a save never has half of one, and it needs no format of its own.
type image struct {
	scan   *table.Scan[protocol.Hash]
	chunks [][]byte // each a full record, so that it can join the journal as it is
}

// beginImage begins the image of the next part.
func (s *Set) beginImage() {
	m := new(image)
	s.image, m.scan = m, s.coins.ScanCopy(int(s.pace.NextPart), func(position uint32, hashes []protocol.Hash) {
		for at, rest := int(position), table.Bytes(hashes); len(rest) > 0; {
			for len(m.chunks) <= at/chunkHashes {
				m.chunks = append(m.chunks, s.journal.takeSpare(len(m.chunks) == 0))
			}
			n := min(len(rest), (chunkHashes-at%chunkHashes)*hashBytes)
			chunk, offset := &m.chunks[at/chunkHashes], len(fullChunkHeader)+at%chunkHashes*hashBytes
			*chunk = slices.Grow(*chunk, max(offset+n-len(*chunk), 0))[:max(len(*chunk), offset+n)]
			copy((*chunk)[offset:], rest[:n])
			at, rest = at+n/hashBytes, rest[n:]
		}
	})
}

// advanceImage copies about so many coins at most, and journals the image if it is then whole.
func (s *Set) advanceImage(coins int) (read int, err error) {
	m, part := s.image, int(s.pace.NextPart)
	read, done, sound := s.coins.Advance(m.scan, coins)
	if !sound {
		s.image = nil
		return read, changedInMemory(part)
	} else if !done {
		return read, nil
	}
	s.journal.beginImage(part)
	full, rest := s.PartLen(part)/chunkHashes, s.PartLen(part)%chunkHashes
	for _, records := range m.chunks[:full] {
		copy(records, fullChunkHeader)
		s.journal.chunks = append(s.journal.chunks, chunk{records: records})
	}
	if rest > 0 {
		s.journal.add(m.chunks[full][len(fullChunkHeader):][:rest*hashBytes])
	}
	for _, records := range m.chunks[full:] {
		s.journal.keepSpare(records)
	}
	s.image, s.pace.NextPart = nil, uint32((part+1)%s.coins.Parts())
	return read, nil
}
