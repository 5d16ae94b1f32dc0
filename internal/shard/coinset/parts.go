package coinset

import (
	"slices"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"kestrel.example/kestrel/internal/base/table"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/protocol/wire"
	"kestrel.example/kestrel/internal/replica/storage"
)

// A PartSource returns the coins of a part, which need stay as they are only until the next call.
type PartSource func(part int) []protocol.Hash

// CreateByPart is [Create] for coins that can be had a part at a time, of which there are about so many. It builds no set, so only [Open]
// finds coins that are not distinct. Each source is called on a goroutine of its own, which needs the memory of a blob and of a part.
func CreateByPart(dir storage.FS, options Options, about int64, sources []PartSource) (storage.Checkpoint, error) {
	if err := options.check(); err != nil {
		return storage.Checkpoint{}, err
	}
	parts := 1 << options.PartBits
	blobsFull := int(about*int64(hashBytes)/(blobChunks*chunkBytes*7/8)) + 1
	runParts := max(parts/blobsFull, 1) // a run of parts mostly fits one blob
	runs := make([][]savedBlob, (parts+runParts-1)/runParts)
	var (
		writers                  errgroup.Group
		next, blobs, coins, keys atomic.Uint64
	)
	for _, source := range sources {
		writers.Go(func() error {
			var j journal
			for run := int(next.Add(1)) - 1; run < len(runs); run = int(next.Add(1)) - 1 {
				for part := run * runParts; part < min((run+1)*runParts, parts); part++ {
					hashes := source(part)
					j.beginImage(part)
					for some := range slices.Chunk(hashes, chunkHashes/8) {
						j.add(table.Bytes(some))
					}
					coins.Add(uint64(len(hashes)))
					keys.Add(table.DigestOf(hashes))
				}
				count := uint64(len(j.chunks)+blobChunks-1) / blobChunks
				saved, err := savedJournal{dropped: blobs.Add(count) - count}.with(dir, j.chunks)
				if runs[run] = saved.blobs; err != nil {
					return err
				}
				j.release(len(j.chunks))
			}
			return nil
		})
	}
	err := writers.Wait()
	h := head{PartBits: uint8(options.PartBits), Coins: int64(coins.Load()), Digest: keys.Load()}
	cp := storage.Checkpoint{Head: wire.Marshal(nil, h.code)}
	for _, blob := range slices.Concat(runs...) {
		cp.Blobs = append(cp.Blobs, blob.Blob)
	}
	return cp, err
}
