package shard

import (
	"slices"

	"github.com/cespare/xxhash/v2"

	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/protocol/release"
	"kestrel.example/kestrel/internal/protocol/wire"
	"kestrel.example/kestrel/internal/provider/turn"
	"kestrel.example/kestrel/internal/replica/witness/guard"
)

// Beside its coins, a range has the turns of some wallets' stores (package turn).
//
//   - An advance is decided in the log, only while its range is open, and is answered only with a witness.
//   - The leader logs none that its key has not signed.
//   - The turns go in the last round of a move, when they can no longer change, and the move's digest covers them.

const (
	// maxTurns bounds a shard's turns to about 7 MB, which every checkpoint repeats. A new key is then told "full". Moves may bring more.
	maxTurns = 1 << 16
	// maxSiteAdvances bounds one site's advances that are not yet applied, and so the leader's time on signatures. Further ones are dropped, and will be repeated.
	maxSiteAdvances = 128
	// hashesPerTurn is how many hashes' room a turn takes in a chunk.
	hashesPerTurn = 4
)

// turns has a table for each range that has any. It follows from the log.
type turns map[uint16]turn.Table

func (t turns) keep(r uint16, h turn.Held) {
	table := t[r]
	if table.Keep(h); table != nil {
		t[r] = table
	}
}

func (t turns) count() (n int) {
	for _, table := range t {
		n += len(table)
	}
	return n
}

// in returns a copy of the turns of some ranges.
func (t turns) in(ranges []uint16) (all []turn.Held) {
	for _, r := range ranges {
		all = append(all, t[r]...)
	}
	return all
}

// digest is zero for ranges that have no turns, as it must be below their level.
func (t turns) digest(ranges []uint16) uint64 {
	all := t.in(ranges)
	if len(all) == 0 {
		return 0
	}
	return xxhash.Sum64(wire.Marshal(nil, func(c *wire.Codec) { protocol.CodeTurns(c, &all) }))
}

// Turns returns all that the shard has. Those of a range that it does not own may be out of date.
func (s *common) Turns() []turn.Held {
	ranges := make([]uint16, 0, len(s.turns))
	for r := range s.turns {
		ranges = append(ranges, r)
	}
	slices.Sort(ranges)
	return s.turns.in(ranges)
}

func (s *common) codeTurns(c *wire.Codec) {
	if !c.Since(release.Columns) {
		return
	}
	all := s.Turns()
	if protocol.CodeTurns(c, &all); c.Reading() {
		for _, h := range all {
			s.turns.keep(s.Layout.RangeOfTurn(h.Key), h)
		}
	}
}

// takeTurns applies those of a chunk.
func (o *ownership) takeTurns(all []turn.Held) {
	for _, h := range all {
		if r := o.Layout.RangeOfTurn(h.Key); o.moves(r) {
			o.turns.keep(r, h)
		}
	}
}

// advance decides one advance of an entry.
func (o *ownership) advance(a turn.Advance) turn.Answer {
	r := o.Layout.RangeOfTurn(a.Key)
	if !o.open[r] {
		return turn.Answer{}
	}
	before, known := o.turns[r].Of(a.Key)
	after, answer := before.Decide(a)
	if !known && after != before && o.turns.count() >= maxTurns {
		return turn.Answer{Verdict: turn.Full}
	}
	o.turns.keep(r, after)
	return answer
}

// An asked advance is one that waits at the leader, for its entry or for that to be applied.
type asked struct {
	question
	sum guard.Sum // of that
}

type question struct {
	turn.Advance
	id   uint64
	from protocol.Node
}

func (a *asked) get() question {
	a.sum.Check(guard.Deep(&a.question))
	return a.question
}

func (s *Shard) receiveAdvance(from protocol.Node, m *protocol.Advance) error {
	l := s.leader
	if l.advancing[from.Site] >= maxSiteAdvances {
		return nil
	}
	if err := m.Signed.Verify(); err != nil {
		return err
	}
	q := question{m.Signed.Advance, m.ID, from}
	l.entry.asked = append(l.entry.asked, asked{q, guard.Deep(&q)})
	l.advancing[from.Site]++
	return nil
}

// codeAdvances leaves them out of an entry that is below their level. Their validators repeat them.
func (e *entry) codeAdvances(c *wire.Codec) {
	advances := &e.advances
	if !c.Reading() {
		advances = new([]turn.Advance)
	}
	for i := range e.asked {
		*advances = append(*advances, e.asked[i].get().Advance)
	}
	if c.Since(release.Columns) {
		wire.Slice(c, advances, protocol.LeastTurnBytes, protocol.CodeAdvance)
	}
}

// applyAdvances decides those of an entry, and has the leader answer.
func (s *Shard) applyAdvances(advances []turn.Advance) {
	l := s.leader
	for i, a := range advances {
		answer := s.ranges.advance(a)
		s.record.Note(func(c *wire.Codec) { protocol.CodeTurnAnswer(&answer, c) })
		if l != nil {
			q, place := l.inFlight[0].asked[i].get(), protocol.PlaceOfTurn(a.Key)
			reply(&s.common, q.from, true, &protocol.Advanced{ID: q.id, Answer: answer, Forwards: s.ranges.appendForwards(nil, []protocol.Hash{*place})})
		}
	}
	if l != nil {
		for i := range l.inFlight[0].asked {
			l.advancing[l.inFlight[0].asked[i].get().from.Site]--
		}
	}
}
