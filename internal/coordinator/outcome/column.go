package outcome

import (
	"fmt"
	"slices"

	"kestrel.example/kestrel/internal/base/table"
	"kestrel.example/kestrel/internal/protocol"
)

// This file finds and puts the outcomes of a batch of payments together. It deals their tags out by bucket, and gives each table a whole column.

// A hand is the tags that have been dealt to a bucket. It is empty between calls of the store.
type hand struct {
	tags      []protocol.Tag
	places    []uint32 // of their payments in the batch
	positions []uint32 // scratch space
	added     []bool   // likewise
}

func (h *hand) take(tag *protocol.Tag, place int) {
	h.tags, h.places = append(h.tags, *tag), append(h.places, uint32(place))
}

// find returns the positions of the hand's tags in a table, or nothing if that is empty.
func (h *hand) find(tags *table.Table[protocol.Tag]) []uint32 {
	if tags.Len() == 0 && tags.Digest() == 0 { // both, so that no flipped bit hides a table
		return nil
	}
	h.positions = slices.Grow(h.positions[:0], len(h.tags))
	tags.FindAll(h.tags, h.positions[:len(h.tags)])
	return h.positions[:len(h.tags)]
}

// deal gives the tags of n payments to their live buckets, and passes the places of the others to stray.
func (s *Store) deal(n int, ref func(i int) *protocol.Ref, stray func(i int)) {
	var b *bucket
	for i := range n {
		r := ref(i)
		if number := s.bucketOf(r.Expiry); b == nil || b.number != number {
			if at, live := s.findLive(number); live {
				b = s.live[at]
			} else {
				b = nil
			}
		}
		if b == nil || r.Expiry < s.pruneBefore {
			stray(i)
		} else {
			b.hand.take(&r.Tag, i)
		}
	}
}

// dealt yields the buckets that have been dealt tags, and then empties their hands.
func (s *Store) dealt(yield func(*bucket) bool) {
	for _, b := range s.live {
		if len(b.hand.tags) > 0 {
			yield(b)
			b.hand.tags, b.hand.places = b.hand.tags[:0], b.hand.places[:0]
		}
	}
}

// WhereAll returns where [Store.Get] would say that each payment's outcome is, if it had no tail.
// So Found says that the tag is taken, perhaps by another payment.
func (s *Store) WhereAll(refs []protocol.Ref) []Where {
	wheres := make([]Where, len(refs))
	s.deal(len(refs), func(i int) *protocol.Ref { return &refs[i] }, func(i int) { _, wheres[i] = s.Get(refs[i]) })
	for b := range s.dealt {
		for _, tags := range [...]*table.Table[protocol.Tag]{b.confirmed, b.rejected} {
			for i, position := range b.hand.find(tags) {
				if position != table.Absent {
					wheres[b.hand.places[i]] = Found
				}
			}
		}
	}
	return wheres
}

// Prefetch makes the next Get of n payments quick.
func (s *Store) Prefetch(n int, ref func(i int) *protocol.Ref) {
	s.deal(n, ref, func(int) {})
	for b := range s.dealt {
		b.confirmed.Prefetch(b.hand.tags)
		b.rejected.Prefetch(b.hand.tags)
	}
}

// Put is [Store.PutAll] for one payment.
func (s *Store) Put(ref protocol.Ref, answer protocol.Answer) { s.PutAll([]protocol.Ref{ref}, answer) }

// PutAll records that some payments are Confirmed, or rejected as InputAbsent. Repeating
// an outcome does nothing. Changing one, or breaking the promise made by
// [Store.SealBefore], stops the process.
func (s *Store) PutAll(refs []protocol.Ref, answer protocol.Answer) {
	var b *bucket
	for i := range refs {
		ref := &refs[i]
		if ref.Expiry < s.sealBefore || answer != protocol.Confirmed && answer != protocol.InputAbsent {
			panic(fmt.Sprintf("outcome: putting answer %d at expiry %d, with all before %d sealed", answer, ref.Expiry, s.sealBefore))
		}
		if number := s.bucketOf(ref.Expiry); b == nil || b.number != number {
			b = s.liveBucket(number)
		}
		b.hand.take(&ref.Tag, i)
	}
	for b := range s.dealt {
		fresh := puts{b.number, answer == protocol.InputAbsent, make([]name, 0, len(b.hand.tags))}
		for i, added := range b.addHand(fresh.rejected, func(place uint32) protocol.Tail { return refs[place].Tail }) {
			if n := (name{b.hand.tags[i], refs[b.hand.places[i]].Tail}); added {
				fresh.names = append(fresh.names, n)
				s.digest += digest(&n, fresh.rejected)
			} else if known, _ := b.get(&n); known != answer {
				panic(fmt.Sprintf("outcome: payment %x had answer %d and is given %d", n.tag, known, answer))
			}
		}
		s.unsaved = append(s.unsaved, fresh)
	}
}

// addHand gives the tags of a bucket's hand one answer, and returns which were new. If one has the other answer, none is.
func (b *bucket) addHand(rejected bool, tailAt func(place uint32) protocol.Tail) (added []bool) {
	h := &b.hand
	own, tails := b.half(rejected)
	other, _ := b.half(!rejected)
	h.added = append(h.added[:0], make([]bool, len(h.tags))...)[:0]
	if added = h.added[:len(h.tags)]; !slices.ContainsFunc(h.find(other), func(position uint32) bool { return position != table.Absent }) {
		own.AddAll(h.tags, added)
	}
	for i := range added {
		if added[i] {
			tails.add(own.PartOf(&h.tags[i]), &name{h.tags[i], tailAt(h.places[i])})
		}
	}
	return added
}
