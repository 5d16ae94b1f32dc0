package outcome

import (
	"fmt"
	"slices"

	"kestrel.example/kestrel/internal/base/hot"
	"kestrel.example/kestrel/internal/protocol"
)

// This file finds and puts the outcomes of a batch of payments together, so that their lines of the index are fetched from memory together.

// A finder finds live buckets. Neighbours in a batch mostly have the same, so it remembers the last.
type finder struct {
	last     *bucket // nil if that is not live
	from, to int64   // its expiries
}

// live returns an expiry's bucket, or nil.
func (f *finder) live(s *Store, expiry int64) *bucket {
	if expiry < f.from || expiry >= f.to {
		f.move(s, expiry)
	}
	return f.last
}

func (f *finder) move(s *Store, expiry int64) {
	number := s.bucketOf(expiry)
	f.last, f.from, f.to = nil, number*s.options.BucketSeconds, (number+1)*s.options.BucketSeconds
	if f.from > expiry { // so early that it has wrapped
		f.to = f.from
	}
	if at, live := s.findLive(number); live {
		f.last = s.live[at]
	}
}

// fetch starts to fetch the lines of the next [hot.Stride] payments, if i is the first of those.
func (f *finder) fetch(s *Store, refs []protocol.Ref, i int) {
	if i%hot.Stride == 0 {
		f.fetchAll(s, refs[i:min(i+hot.Stride, len(refs))])
	}
}

func (f *finder) fetchAll(s *Store, refs []protocol.Ref) {
	var burst hot.Burst
	for i := range refs {
		if b := f.live(s, refs[i].Expiry); b != nil {
			b.aim(&burst, &refs[i].Tag)
		}
	}
	burst.Fetch()
}

// WhereAll returns where [Store.Get] would say that each payment's outcome is, if it had no tail.
// So Found says that the tag is taken, perhaps by another payment.
func (s *Store) WhereAll(refs []protocol.Ref) []Where {
	var f finder
	wheres := make([]Where, len(refs))
	for i := range refs {
		f.fetch(s, refs, i)
		if b := f.live(s, refs[i].Expiry); b == nil || refs[i].Expiry < s.pruneBefore {
			_, wheres[i] = s.Get(refs[i])
		} else if found, _ := b.find(&refs[i].Tag); found != nil {
			wheres[i] = Found
		}
	}
	return wheres
}

// Prefetch makes the next Get of some payments quick. It suits about [hot.Stride] of them.
func (s *Store) Prefetch(refs []protocol.Ref) {
	var f finder
	for some := range slices.Chunk(refs, hot.Stride) {
		f.fetchAll(s, some)
	}
}

// Put is [Store.PutAll] for one payment.
func (s *Store) Put(ref protocol.Ref, answer protocol.Answer) { s.PutAll([]protocol.Ref{ref}, answer) }

// PutAll records that some payments are Confirmed, or rejected as InputAbsent. Repeating
// an outcome does nothing. Changing one, or breaking the promise made by
// [Store.SealBefore], stops the process.
func (s *Store) PutAll(refs []protocol.Ref, answer protocol.Answer) {
	var (
		f     finder
		fresh []puts // one for each bucket
		last  *puts
	)
	rejected := answer == protocol.InputAbsent
	for i := range refs {
		ref := &refs[i]
		if ref.Expiry < s.sealBefore || answer != answerOf(rejected) {
			panic(fmt.Sprintf("outcome: putting answer %d at expiry %d, with all before %d sealed", answer, ref.Expiry, s.sealBefore))
		}
		if f.fetch(s, refs, i); f.live(s, ref.Expiry) == nil {
			f.last = s.liveBucket(s.bucketOf(ref.Expiry))
		}
		b, n := f.last, name{ref.Tag, ref.Tail}
		if found, _ := b.find(&n.tag); found != nil {
			if known, _ := b.get(&n); known != answer {
				panic(fmt.Sprintf("outcome: payment %x had answer %d and is given %d", n.tag, known, answer))
			}
			continue
		}
		if last == nil || last.bucket != b.number {
			at := slices.IndexFunc(fresh, func(p puts) bool { return p.bucket == b.number })
			if at < 0 {
				at, fresh = len(fresh), append(fresh, puts{b.number, rejected, make([]name, 0, (len(refs)-i)>>len(fresh))})
			}
			last = &fresh[at]
		}
		s.digest += b.add(&n, rejected)
		last.names = append(last.names, n)
	}
	s.unsaved = append(s.unsaved, fresh...)
}
