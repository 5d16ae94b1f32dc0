package shard

import (
	"slices"
	"time"

	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/protocol/release"
	"kestrel.example/kestrel/internal/protocol/wire"
	"kestrel.example/kestrel/internal/replica/witness/guard"
)

// This file answers look-ups whose coins stay out of the log. A validator sends the coins to the leader and to one other replica,
// and the leader logs only the look-up's name and its own term. Each of the two reads its own set once it has applied that
// entry, and tells the validator, which believes a coin's state only if both have given it for the same term.
//
// The entry was proposed after the look-up began, so any state from it on has every payment that had been confirmed by then.
// A sound replica's word is thus linearizable, and two words that agree are right if either replica is sound.
// The leader's word shows that the entry is committed. Since the other names the same term, it may come from a replica that does not know that yet.
//
// What waits here needs no guard against a flipped bit, which would only make the two words differ. The names do, since both replicas go by them,
// and a deposed leader that took a look-up for named would give the same stale word as a follower that is ahead.

const (
	// maxEntryNames bounds the look-ups that one entry names. Further ones are dropped, and will be repeated.
	maxEntryNames = 1 << 10
	// maxKeptNames bounds each of the two generations of names that a replica remembers.
	maxKeptNames = 1 << 14
	// maxReadings bounds the look-ups that wait. Each counts for at least its share of [Limits.LookupHashes], however few coins it has.
	maxReadings = 1 << 14
	// readSliceHashes is about how many coins are read in one step, so that a flood holds up no vote by more than a millisecond.
	readSliceHashes = 8 << 10
)

// names are the look-ups that an entry names, and the term of its leader.
type names struct {
	term uint64
	list []lookupName
}

func (n *names) code(c *wire.Codec) {
	if c.Since(release.Columns) {
		wire.Number(c, &n.term)
		wire.Slice(c, &n.list, 4, func(name *lookupName, c *wire.Codec) {
			name.from.Code(c)
			wire.Number(c, &name.id)
		})
	}
}

func (n lookupName) sum() guard.Sum { return sumOfNode(n.from).And(guard.Sum(n.id)) }

func (n names) sum() (sum guard.Sum) {
	for _, name := range n.list {
		sum = sum.And(name.sum())
	}
	return sum
}

// A naming is the entry that has named a look-up.
type naming struct {
	term, entries uint64
	nameSum       guard.Sum
}

// A reading is a look-up that waits for its entry, or for coins that are held.
type reading struct {
	protocol.Lookup
	from     protocol.Node
	weight   int // in hashes
	deadline time.Duration
	term     uint64 // for which states are read
	readAt   uint64 // the count of entries at the last reading
	states   []protocol.CoinState
}

func (q *reading) name() lookupName { return lookupName{q.from, q.ID} }

// readings is any replica's part in named look-ups. Losing it costs a resend.
type readings struct {
	waiting []*reading // oldest first
	hashes  int        // the weight of those
	stale   bool       // some may have news

	// A name may be applied before its coins arrive, so it is kept for as long as a look-up lasts.
	named, older map[lookupName]naming
	forgetAt     time.Duration
}

func (rs *readings) namingOf(name lookupName) naming {
	n, found := rs.named[name]
	if !found {
		n, found = rs.older[name]
	}
	guard.Check(!found || n.nameSum == name.sum())
	return n
}

// awaitsName reports whether a reading is to back a look-up that no entry has named yet.
func (rs *readings) awaitsName(q *reading) bool {
	return q.Way == protocol.Backing && rs.namingOf(q.name()).term == 0
}

// drop removes the readings for which ends is true.
func (rs *readings) drop(ends func(*reading) bool) {
	rs.waiting = slices.DeleteFunc(rs.waiting, func(q *reading) bool {
		ended := ends(q)
		if ended {
			rs.hashes -= q.weight
		}
		return ended
	})
}

// note takes the names of an entry, given the count of entries once that is applied.
func (rs *readings) note(n names, entries uint64) {
	if rs.named == nil || len(rs.named) >= maxKeptNames {
		rs.named, rs.older = map[lookupName]naming{}, rs.named
	}
	for _, name := range n.list {
		if rs.namingOf(name).term != n.term {
			rs.named[name] = naming{n.term, entries, name.sum()}
		}
	}
	rs.stale = true
}

// expire forgets the look-ups and the names that have waited too long.
func (rs *readings) expire(now time.Duration) {
	if len(rs.waiting) > 0 && rs.waiting[0].deadline < now {
		rs.drop(func(q *reading) bool { return q.deadline < now })
	}
	if now >= rs.forgetAt {
		rs.named, rs.older, rs.forgetAt = nil, rs.named, now+lookupTimeout
	}
}

// receiveReading takes a look-up that is to be named, or to be backed. A copy is read afresh, since the reply may have been lost.
func (s *Shard) receiveReading(now time.Duration, from protocol.Node, m *protocol.Lookup) {
	rs, q := &s.readings, &reading{Lookup: *m, from: from, weight: max(len(m.Hashes), s.Limits.LookupHashes/maxReadings, 1), deadline: now + lookupTimeout}
	rs.drop(func(old *reading) bool { return old.name() == q.name() && old.Way == q.Way })
	if rs.hashes >= s.Limits.LookupHashes && !rs.awaitsName(q) {
		rs.drop(rs.awaitsName) // the leader may never have had those, so they must not keep out one that can be answered
	}
	if rs.hashes >= s.Limits.LookupHashes {
		return
	}
	rs.waiting, rs.hashes, rs.stale = append(rs.waiting, q), rs.hashes+q.weight, true
	if m.Way == protocol.Named && rs.namingOf(q.name()).term != s.leader.lookups.names.term {
		s.leader.lookups.addName(q.name())
	}
}

// applyNames follows up the entry that is being applied. The leader goes by its names once it has a witness, which shows that its state is no mere copy of the other reader's.
func (s *Shard) applyNames(n names) {
	rs, entries := &s.readings, s.record.Entries()+1
	switch rs.stale = true; {
	case len(n.list) == 0:
	case s.leader == nil:
		rs.note(n, entries)
	default:
		sum := n.sum()
		s.whenWitnessed(func() {
			sum.Check(n.sum())
			rs.note(n, entries)
		})
	}
}

// readSome answers a slice of the look-ups that can have news, and reports whether more are left.
func (s *Shard) readSome(now time.Duration) (more bool) {
	rs, room := &s.readings, readSliceHashes
	if rs.expire(now); !rs.stale {
		return false
	}
	rs.drop(func(q *reading) (done bool) {
		n, entries := rs.namingOf(q.name()), s.record.Entries()
		switch {
		case q.Way == protocol.Named && s.leader == nil:
			return true
		case n.term == 0 || entries < n.entries || q.Way == protocol.Named && n.term != s.leader.lookups.names.term:
			return false
		case q.term == n.term && q.readAt == entries || room <= 0:
			return false
		}
		room, q.readAt = room-q.weight, entries
		return s.read(q, n.term)
	})
	rs.stale = room <= 0
	return rs.stale
}

// read tells a look-up what has newly become known, and reports whether that is everything.
func (s *Shard) read(q *reading, term uint64) (done bool) {
	first := q.term != term
	if first {
		q.term, q.states = term, make([]protocol.CoinState, len(q.Hashes))
	}
	news, done := false, true
	for i := range q.Hashes {
		if first && i%seekStride == 0 {
			s.set.Prefetch(q.Hashes[i:min(i+seekStride, len(q.Hashes))])
		}
		if q.states[i] != protocol.CoinUnknown {
			continue
		}
		if q.states[i] = s.ranges.stateOf(&q.Hashes[i]); q.states[i] != protocol.CoinUnknown {
			news = true
		} else if r := s.ranges.rangeOf(&q.Hashes[i]); s.ranges.owns(r) || s.ranges.expects(r) {
			done = false
		}
	}
	m := &protocol.Coins{ID: q.ID, States: slices.Clone(q.states), Reader: protocol.Reader{Term: term, Site: s.Self.Site, Leads: q.Way == protocol.Named}}
	if m.Reader.Leads && (first || done) && slices.Contains(q.states, protocol.CoinUnknown) {
		m.Forwards = distinct(s.ranges.appendForwards(nil, q.Hashes))
	}
	switch {
	case !news && len(m.Forwards) == 0:
	case m.Reader.Leads:
		s.out.Post(q.from, m)
	default:
		s.out.PostLocal(q.from, m)
	}
	return done
}
