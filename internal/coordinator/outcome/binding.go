package outcome

import (
	"errors"
	"fmt"
	"io"
	"slices"

	"kestrel.example/kestrel/internal/replica/storage"
)

// Which buckets make a volume follows from their numbers and sizes alone, so a
// volume is the same on every replica, whenever it is bound. Each save binds a
// little, so that none is slow and there is no other writer to keep in step with.
const (
	// A save stops copying at these fractions of a volume: by default, 16 MiB or 256 files.
	stepsByBytes   = 256
	stepsByBuckets = 16
)

// A binding is a volume on its way. A restart begins it again.
type binding struct {
	first    int64 // bucket
	copied   int   // buckets
	assembly storage.Assembly
}

// bind takes the next volume one step further.
func (v *saving) bind(dir storage.FS, newBuckets int) error {
	from, to := v.nextVolume()
	if from == to {
		v.binding = binding{}
		return storage.DiscardAssembly(dir)
	}
	buckets := v.sealed[from:to]
	if v.binding.first != buckets[0].first {
		v.binding = binding{first: buckets[0].first}
	}
	var err error
	if v.binding.copied < len(buckets) {
		err = v.copyBuckets(dir, buckets, newBuckets+1) // binding must gain on sealing
	} else {
		// The buckets last one save more, for a peer that has just found its own damaged.
		err = v.finishVolume(dir, from, to)
	}
	if errors.Is(err, storage.ErrAssemblyLost) {
		v.binding = binding{}
		return nil
	}
	return err
}

// nextVolume returns the range of the sealed files to bind next, which may be
// empty. It passes over any span that pruning has reached, since a peer may have
// bound the buckets that are gone.
func (v *saving) nextVolume() (from, to int) {
	span := func(bucket int64) int64 { return divideDown(bucket, v.options.VolumeBuckets) }
	from = slices.IndexFunc(v.sealed, func(b sealedBlob) bool {
		return !IsVolume(b.Blob) && span(b.first)*v.options.VolumeBuckets >= v.firstKept
	})
	if from < 0 {
		return 0, 0
	}
	own, size := span(v.sealed[from].first), int64(0)
	for to = from; to < len(v.sealed) && span(v.sealed[to].first) == own; to++ {
		if size += v.sealed[to].Size; size >= v.options.VolumeBytes {
			return from, to + 1
		}
	}
	if own >= span(v.firstLive) { // more may come
		return 0, 0
	}
	return from, to
}

// copyBuckets adds to the assembly a step's worth of a volume's buckets, and at
// least some number. If one is damaged it adds none, and the next save tries again.
func (v *saving) copyBuckets(dir storage.FS, buckets []sealedBlob, atLeast int) error {
	next := v.binding.copied
	assembly, err := v.binding.assembly.Extend(dir, func(out io.Writer) error {
		if next == 0 {
			if _, err := out.Write(volumeFront(buckets)); err != nil {
				return err
			}
		}
		files, bytes := v.options.VolumeBuckets/stepsByBuckets, v.options.VolumeBytes/stepsByBytes
		for ; next < len(buckets) && (atLeast > 0 || files > 0 && bytes > 0); next++ {
			if err := storage.CopyBlob(out, dir, buckets[next].Blob); err != nil {
				return err
			}
			atLeast, files, bytes = atLeast-1, files-1, bytes-buckets[next].Size
		}
		return nil
	})
	switch {
	case errors.Is(err, storage.ErrDamaged):
		v.damaged = []storage.Blob{buckets[next].Blob}
	case err != nil:
		return err
	default:
		v.binding.assembly, v.binding.copied = assembly, next
	}
	return nil
}

// finishVolume puts the volume in the place of its buckets.
func (v *saving) finishVolume(dir storage.FS, from, to int) error {
	first, last := v.sealed[from].first, v.sealed[to-1].last
	blob, err := v.binding.assembly.Finish(dir, fmt.Sprintf(volumeLabel, first, last))
	if err != nil {
		return err
	}
	v.sealed = slices.Concat(v.sealed[:from], []sealedBlob{{blob, first, last}}, v.sealed[to:])
	v.binding = binding{}
	return nil
}
