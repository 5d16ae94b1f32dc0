package coinset

import (
	"encoding/binary"
	"errors"
	"fmt"
	"iter"
	"slices"

	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/storage"
	"kestrel.example/kestrel/internal/table"
)

const (
	// formatVersion starts the head and every blob.
	formatVersion = 1
	blobLabel     = "coins"

	// swapBytes is the most by which an addition and a removal together make the
	// disk outgrow the set: both their records, or the removal's and a stale hash.
	swapBytes = 1 + hashBytes + 5

	// journalPercent is the size, relative to the set, of the changes made during
	// one round of images. The rest of the 50% is for a set that is shrinking.
	journalPercent = 40

	// maxRoundSaves bounds the saves in one round of images, and so the files.
	maxRoundSaves = 1024
)

// A head is the head of a checkpoint, in big-endian order.
type head struct {
	Version, PartBits uint8
	Whole             bool
	Coins             int64
	Digest            uint64
	Pace              pace
}

// A pace says which part's image is next, and counts the changes that no image
// has yet made up for.
type pace struct {
	NextPart             uint32
	Adds, Removes, Saves uint64
}

type savedBlob struct {
	storage.Blob
	images int
}

// Maintain journals the images that are due, which is rarely more than one. Call
// it after every batch of changes. An error means that memory has been corrupted,
// and that the set must not be used or saved.
func (s *Set) Maintain() error {
	parts := uint64(s.coins.Parts())
	roundBytes := s.Len()*int64(hashBytes)*journalPercent/100 + s.options.allowanceBytes()
	swaps := max(1, uint64(roundBytes)/uint64(swapBytes)/parts)
	for range parts {
		p := &s.pace
		if max(p.Adds, p.Removes) < swaps && p.Saves < maxRoundSaves {
			break
		}
		p.Adds -= min(p.Adds, swaps)
		p.Removes -= min(p.Removes, swaps)
		p.Saves -= min(p.Saves, maxRoundSaves)
		if err := s.journalImage(); err != nil {
			return err
		}
	}
	return nil
}

// journalImage journals the next part.
func (s *Set) journalImage() error {
	part := int(s.pace.NextPart)
	if !s.coins.Intact(part) {
		return fmt.Errorf("part %d of the coin set changed in memory: check this machine's RAM, then restart the node", part)
	}
	s.coins.Pack(part) // an image has no gaps, and later removals refer to its positions
	s.journal.beginImage(part)
	for _, run := range s.coins.Runs(part) {
		s.journal.add(table.Bytes(run))
	}
	s.pace.NextPart = uint32((part + 1) % s.coins.Parts())
	return nil
}

// Save captures the set, at a cost that does not depend on its size. Every save
// must be done before the next begins.
func (s *Set) Save() storage.Save {
	chunks := s.journal.take()
	if len(chunks) > 0 {
		s.pace.Saves += uint64(s.coins.Parts()) // an image makes up for maxRoundSaves of these
	}
	blobs, parts := slices.Clone(s.saved), s.coins.Parts()
	h := head{formatVersion, uint8(s.options.PartBits), s.whole, s.Len(), s.Digest(), s.pace}
	return storage.Save{
		Write: func(dir storage.FS) (cp storage.Checkpoint, err error) {
			if blobs, err = writeBlobs(dir, blobs, chunks); err != nil {
				return cp, err
			}
			if n := superseded(blobs, parts); n > 0 {
				blobs, h.Whole = blobs[n:], false
			}
			for _, blob := range blobs {
				cp.Blobs = append(cp.Blobs, blob.Blob)
			}
			cp.Head, err = binary.Append(nil, binary.BigEndian, h)
			return cp, err
		},
		Done: func() {
			s.saved, s.whole = blobs, h.Whole
			s.journal.reuse(chunks)
		},
	}
}

// writeBlobs writes chunks, and appends their blobs.
func writeBlobs(dir storage.FS, blobs []savedBlob, chunks []chunk) ([]savedBlob, error) {
	for group := range slices.Chunk(chunks, blobChunks) {
		content, images := [][]byte{{formatVersion}}, 0
		for _, c := range group {
			content, images = append(content, c.records), images+c.images
		}
		blob, err := storage.WriteBlob(dir, blobLabel, content...)
		if err != nil {
			return nil, err
		}
		blobs = append(blobs, savedBlob{blob, images})
	}
	return blobs, nil
}

// superseded returns how many of the oldest blobs precede a full round of images.
func superseded(blobs []savedBlob, parts int) int {
	for i, blob := range slices.Backward(blobs) {
		if parts -= blob.images; parts <= 0 {
			return i
		}
	}
	return 0
}

// Create writes the checkpoint of a set that holds the given coins, which must be
// distinct. It needs the memory of that set and of one blob.
func Create(dir storage.FS, options Options, coins iter.Seq[protocol.Hash]) (storage.Checkpoint, error) {
	if err := options.check(); err != nil {
		return storage.Checkpoint{}, err
	}
	builder := table.NewBuilder[protocol.Hash](options.table())
	for h := range coins {
		builder.Add(&h)
	}
	built, distinct := builder.Finish()
	if !distinct {
		return storage.Checkpoint{}, errors.New("the first coins of a set must be distinct")
	}
	s := &Set{options: options, coins: built}
	defer s.Close()
	for range built.Parts() {
		if err := s.journalImage(); err != nil {
			return storage.Checkpoint{}, err
		}
		if err := s.writeFullBlobs(dir); err != nil {
			return storage.Checkpoint{}, err
		}
	}
	return s.Save().Write(dir)
}

func (s *Set) writeFullBlobs(dir storage.FS) (err error) {
	chunks := s.journal.chunks
	if full := len(chunks) / blobChunks * blobChunks; full > 0 {
		s.saved, err = writeBlobs(dir, s.saved, chunks[:full])
		s.journal.chunks = chunks[full:]
		s.journal.reuse(chunks[:full])
	}
	return err
}
