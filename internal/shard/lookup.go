package shard

import (
	"slices"
	"time"

	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/protocol/wire"
)

// maxSoughtHashes bounds the hashes that entries list and that are not yet applied, give or take
// a look-up. A flood of look-ups then waits in front of the log, and does not slow its commits.
const maxSoughtHashes = 256 << 10 / protocol.HashBytes

// A lookup is linearizable because it is answered only after an entry that was
// proposed after it arrived has been applied.
//
// Damage to memory can lose a coin, so "absent" needs a witness. An entry lists the coins that
// seem absent to the leader, and every replica looks for them at that position of the log.
type lookup struct {
	protocol.Lookup
	from       protocol.Node
	after      int  // the value of applied that shows that it is linearizable
	needsEntry bool // for that, or to list a coin that has since gone
	deadline   time.Duration
	states     []protocol.CoinState
	soughtAt   []int // for each hash: the value of applied at the last entry that lists it
	forwarded  bool
}

// lookups is the leader's part in look-ups.
type lookups struct {
	shard     *Shard
	waiting   []*lookup // oldest first
	hashes    int       // in those
	needEntry bool      // some of them do
}

func (ls *lookups) receive(now time.Duration, from protocol.Node, m *protocol.Lookup) {
	if l := ls.shard.leader; ls.hashes < ls.shard.Limits.LookupHashes {
		ls.hashes += len(m.Hashes)
		ls.waiting = append(ls.waiting, &lookup{
			Lookup:     *m,
			from:       from,
			after:      l.applied + len(l.inFlight) + 1,
			needsEntry: true,
			deadline:   now + lookupTimeout,
			states:     make([]protocol.CoinState, len(m.Hashes)),
			soughtAt:   make([]int, len(m.Hashes)),
		})
		ls.needEntry = true
	}
}

// expire drops the look-ups that have waited too long.
func (ls *lookups) expire(now time.Duration) {
	for len(ls.waiting) > 0 && ls.waiting[0].deadline < now {
		ls.hashes, ls.waiting = ls.hashes-len(ls.waiting[0].Hashes), ls.waiting[1:]
	}
}

// applied follows up an entry.
func (ls *lookups) applied() { ls.waiting = slices.DeleteFunc(ls.waiting, ls.answer) }

// listSought adds the coins that seem absent to the entry that is about to be proposed.
func (ls *lookups) listSought() {
	s, l := ls.shard, ls.shard.leader
	room := maxSoughtHashes
	for i := range l.inFlight {
		room -= len(l.inFlight[i].sought)
	}
	for _, q := range ls.waiting {
		if !q.needsEntry || len(l.entry.sought) >= room { // the next entry to be applied asks again for those left out
			continue
		}
		q.needsEntry = false
		for i := range q.Hashes {
			if h := &q.Hashes[i]; q.states[i] == protocol.CoinUnknown && !s.set.Has(h) {
				l.entry.sought, q.soughtAt[i] = append(l.entry.sought, *h), l.applied+len(l.inFlight)+1
			}
		}
	}
	ls.needEntry = false
}

// seek adds to the record what this replica knows of the coins that an entry lists.
func (s *Shard) seek(hashes []protocol.Hash) {
	s.set.Prefetch(hashes)
	s.record.Note(func(c *wire.Codec) {
		for i := range hashes {
			wire.Number(c, new(s.stateOf(&hashes[i])))
		}
	})
}

// stateOf returns a coin's state, which is unknown while it is held or if it is another shard's.
func (s *Shard) stateOf(h *protocol.Hash) protocol.CoinState {
	switch {
	case !s.ranges.owns(s.ranges.rangeOf(h)), s.held.has(h):
		return protocol.CoinUnknown
	case s.set.Has(h):
		return protocol.CoinUnspent
	}
	return protocol.CoinAbsent
}

// answer tells a look-up what has newly become known, and reports whether that is everything.
func (ls *lookups) answer(q *lookup) (done bool) {
	s, l := ls.shard, ls.shard.leader
	if q.after > l.applied {
		return false
	}
	news, done := false, true
	for i := range q.Hashes {
		if q.states[i] != protocol.CoinUnknown {
			continue
		}
		r := s.ranges.rangeOf(&q.Hashes[i])
		switch state := s.stateOf(&q.Hashes[i]); {
		case state == protocol.CoinUnknown:
			done = done && !s.ranges.owns(r) && !s.ranges.expects(r)
		case state == protocol.CoinUnspent || q.soughtAt[i] == l.applied:
			q.states[i], news = state, true
		case q.soughtAt[i] > l.applied:
			done = false
		default:
			done, q.needsEntry, ls.needEntry = false, true, true
		}
	}
	var forwards []protocol.Forward
	if done || !q.forwarded {
		forwards, q.forwarded = distinct(s.ranges.appendForwards(nil, q.Hashes)), true
	}
	if news || len(forwards) > 0 {
		s.reply(q.from, slices.Contains(q.states, protocol.CoinAbsent), &protocol.Coins{ID: q.ID, States: slices.Clone(q.states), Forwards: forwards})
	}
	if done {
		ls.hashes -= len(q.Hashes)
	}
	return done
}
