package outcome

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/replica/storage"
	"kestrel.example/kestrel/internal/replica/witness/guard"
)

// This file searches complete buckets, beside the goroutine that owns the store. That goroutine only says where each bucket is.
// "No outcome" is taken for "expired", so all that leads to it is guarded while it waits.

var errPruned = errors.New("the outcome has been pruned since it was asked for")

// A Finding is what a search gives for one payment.
type Finding struct {
	Answer protocol.Answer // or 0 if there is none
	// Blob is any file that was read. After an error it should be fetched again, unless a save has dropped it meanwhile.
	Blob storage.Blob
	Err  error
}

// A place is where a bucket is: in memory, in a file, or nowhere, since it had no outcomes.
type place struct {
	bucket int64
	live   *bucket
	file   sealedBlob
}

// A wish is a payment that is sought, and its position in the call.
type wish struct {
	name
	index int
}

// A visit is all that a search wants of one bucket.
type visit struct {
	place  guard.Value[place]
	err    error // in finding that
	wishes []guard.Value[wish]
}

// ReadAll returns the search for some payments whose buckets are complete, which calls found once for each. The search checks all that it reads
// against its sums, in memory or on disk. It may run on any goroutine. It opens each file once, holds one at a time, and reads each in order.
func (s *Store) ReadAll(refs []protocol.Ref) func(found func(i int, f Finding)) {
	pruned := &visit{err: errPruned}
	visits, byBucket := []*visit{pruned}, map[int64]*visit{}
	for i, ref := range refs {
		if !s.Complete(ref) {
			panic(fmt.Sprintf("outcome: reading expiry %d, whose bucket is not complete", ref.Expiry))
		}
		number := s.bucketOf(ref.Expiry)
		v := byBucket[number]
		if v == nil {
			v = &visit{place: guard.Keep(s.placeOf(number)), err: s.checkWayTo(number)}
			byBucket[number], visits = v, append(visits, v)
		}
		if ref.Expiry < s.PrunedBefore() { // its file may be gone
			v = pruned
		}
		v.wishes = append(v.wishes, guard.Keep(wish{name{ref.Tag, ref.Tail}, i}))
	}
	dir := s.dir
	return func(found func(int, Finding)) {
		slices.SortFunc(visits, func(a, b *visit) int { return cmp.Compare(a.place.Get().bucket, b.place.Get().bucket) })
		r := sealedReader{dir: dir}
		defer r.close()
		for i, v := range visits {
			r.foresee(visits[i:])
			v.make(&r, found)
		}
	}
}

// Read is [Store.ReadAll] for one payment.
func (s *Store) Read(ref protocol.Ref) func() (protocol.Answer, storage.Blob, error) {
	search := s.ReadAll([]protocol.Ref{ref})
	return func() (protocol.Answer, storage.Blob, error) {
		only := Finding{Err: ErrChanged}
		search(func(_ int, f Finding) { only = f })
		return only.Answer, only.Blob, only.Err
	}
}

func (s *Store) placeOf(number int64) place {
	if i, live := s.findLive(number); live {
		return place{bucket: number, live: s.live[i]}
	} else if i, sealed := s.findSealed(number); sealed {
		return place{bucket: number, file: s.sealed[i]}
	}
	return place{bucket: number}
}

// foresee opens the file of the first of some visits, if that is another volume. It says where each search in it will begin.
func (r *sealedReader) foresee(visits []*visit) {
	volume := visits[0].place.Get().file
	if visits[0].err != nil || volume == r.blob || !IsVolume(volume.Blob) {
		return
	}
	r.open(volume)
	file, foresees := storage.AsForeseer(r.file)
	if !foresees {
		return
	}
	var offsets []int64
	for _, v := range visits {
		at := v.place.Get()
		if at.file != volume {
			break
		}
		for in, i := spanOf(r.spans, at.bucket), 0; in.size > 0 && i < len(v.wishes); i++ {
			share := float64(sortKeyOf(new(v.wishes[i].Get().tag)).hi) / (1 << 64)
			offsets = append(offsets, in.offset+int64(share*float64(in.size)))
		}
	}
	file.Foresee(offsets)
}

func (v *visit) make(r *sealedReader, found func(int, Finding)) {
	at, search := v.place.Get(), func(*name) (protocol.Answer, error) { return 0, v.err }
	switch {
	case v.err != nil:
		at.file = sealedBlob{}
	case at.live != nil:
		search = at.live.search
	case at.file != sealedBlob{}:
		slices.SortFunc(v.wishes, func(a, b guard.Value[wish]) int {
			return sortKeyOf(new(a.Get().tag)).compare(sortKeyOf(new(b.Get().tag)))
		})
		search = r.searchIn(at.file, at.bucket)
	}
	var w wish
	for i := range v.wishes {
		w = v.wishes[i].Get()
		answer, err := search(&w.name)
		found(w.index, Finding{answer, at.file.Blob, err})
	}
}
