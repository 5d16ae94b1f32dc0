package shard

import (
	"slices"

	"kestrel.example/kestrel/internal/base/table"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/replica/statemachine"
	"kestrel.example/kestrel/internal/replica/witness/guard"
	"kestrel.example/kestrel/internal/shard/coinset"
)

// maxSortedParts is more than the stretches that a replica is asked for at once, unless sites are lost.
const maxSortedParts = 8

// A sorter serves the large parts of a view, in pieces. The replica's loop only copies a part, a slice at a time.
// Other threads sort the copy, and make the frames. A sum covers the hashes at every stage, from the set's own digest to the frame.
//
// A view never changes, so a copy may be dropped at any time, and pieces of two copies fit together.
type sorter struct {
	view  *view         // of which the parts are
	parts []*sortedPart // oldest first
	spare []partCopy    // sorted, and kept for their memory
}

// A sortedPart is read into its copy, which is then sorted into its pieces.
type sortedPart struct {
	reading *coinset.Reading // nil once the copy is whole
	copy    partCopy         // belongs to the sorting thread from then until there are pieces
	pieces  *pieces
	awaited bool          // the asker has had no answer
	asker   protocol.Node // the last
	ask     protocol.ViewAsk
}

// A partCopy is a part of a view: the hashes in plus, without those in minus.
type partCopy struct{ plus, minus []protocol.Hash }

// pieces are a part of a view as it is sent. They never change, so any thread may read them.
type pieces struct {
	plus, minus sortedList
	sound       bool // the copy had the digest that it should
}

// A sortedList has folded hashes in the order of their pieces.
type sortedList struct {
	hashes []protocol.Hash
	starts [protocol.Pieces + 1]int
	sums   [protocol.Pieces]guard.Sum
}

// fill sorts and folds some hashes, and returns the digest that they had.
func (l *sortedList) fill(hashes []protocol.Hash) (digest uint64) {
	for i := range hashes {
		l.starts[hashes[i].Piece()+1]++
	}
	for piece := range protocol.Pieces {
		l.starts[piece+1] += l.starts[piece]
	}
	l.hashes = make([]protocol.Hash, len(hashes))
	next := l.starts
	for i := range hashes {
		at := &next[hashes[i].Piece()]
		l.hashes[*at] = hashes[i]
		*at++
	}
	for piece := range protocol.Pieces {
		some := l.between(piece, piece+1)
		digest += table.DigestOf(some)
		fold(some)
		l.sums[piece] = guard.Items(some)
	}
	return digest
}

func (l *sortedList) between(from, to int) []protocol.Hash {
	return l.hashes[l.starts[from]:l.starts[to]]
}

func (l *sortedList) intact(from, to int) bool {
	for piece := from; piece < to; piece++ {
		if l.sums[piece] != guard.Items(l.between(piece, piece+1)) {
			return false
		}
	}
	return true
}

// follow drops the copies of a view that has ended. Every move of a range ends the view.
func (s *sorter) follow(c *cuts) {
	for s.view != c.view && len(s.parts) > 0 {
		s.drop(0)
	}
	if s.view != c.view {
		s.view, s.spare = c.view, nil
	}
}

func (s *sorter) drop(at int) {
	if reading := s.parts[at].reading; reading != nil {
		reading.End()
	}
	s.parts = slices.Delete(s.parts, at, at+1)
}

func (s *sorter) find(part int) int {
	return slices.IndexFunc(s.parts, func(p *sortedPart) bool { return p.ask.From == part })
}

// unfinished returns the place of the oldest part that is still being read, or -1.
func (s *sorter) unfinished() int {
	return slices.IndexFunc(s.parts, func(p *sortedPart) bool { return p.reading != nil })
}

// sort begins on the first part of a request, if there is room. Otherwise the reader asks again, or elsewhere.
func (s *sorter) sort(c *cuts, from protocol.Node, ask protocol.ViewAsk) {
	if at := s.find(ask.From); at >= 0 {
		s.parts[at].asker, s.parts[at].ask = from, ask
		return
	}
	if len(s.parts) == maxSortedParts {
		if s.parts[0].awaited {
			return
		}
		s.drop(0)
	}
	p := &sortedPart{awaited: true, asker: from, ask: ask}
	if last := len(s.spare) - 1; last >= 0 {
		p.copy, s.spare = s.spare[last], s.spare[:last]
	}
	if hashes := c.view.partBytes(c.set, ask.From) / protocol.HashBytes; cap(p.copy.plus) < hashes {
		p.copy.plus = make([]protocol.Hash, 0, hashes+hashes/8)
	}
	p.reading = c.set.Read(ask.From,
		func(hashes []protocol.Hash) { p.copy.plus = append(p.copy.plus, hashes...) },
		func(h *protocol.Hash) { p.copy.minus = append(p.copy.minus, *h) })
	s.parts = append(s.parts, p)
}

// sortSome answers the readers of the parts that have been sorted, and goes on with the oldest copy. It reports whether more is to be copied.
func (s *Shard) sortSome() (more bool) {
	s.sorter.follow(&s.cuts)
	for _, p := range slices.Clone(s.sorter.parts) {
		if p.awaited && p.pieces != nil {
			s.sorter.spare = append(s.sorter.spare, partCopy{p.copy.plus[:0], p.copy.minus[:0]})
			p.copy, p.awaited = partCopy{}, false
			s.answerView(p.asker, p.ask, s.out.PostLocal) // our state may have come into doubt since the request was let in
		}
	}
	at := s.sorter.unfinished()
	if at < 0 {
		return false
	}
	p := s.sorter.parts[at]
	if done, err := p.reading.Advance(); err != nil {
		s.out.Wrong = err
		s.sorter.drop(at)
	} else if done {
		u := &s.view.undo[p.ask.From]
		p.copy.plus = append(p.copy.plus, table.Records[protocol.Hash](u.removed)...)
		p.copy.minus = append(p.copy.minus, table.Records[protocol.Hash](u.added)...)
		p.reading, s.out.Work = nil, append(s.out.Work, p.sorting(s.set.PartDigest(p.ask.From)+u.sum))
	}
	return s.sorter.unfinished() >= 0
}

// sorting returns the work of sorting a whole copy, which should have some digest. That may end after the shard has been closed.
func (p *sortedPart) sorting(digest uint64) statemachine.Work {
	whole, sorted := p.copy, new(pieces)
	return statemachine.Work{
		Run:  func() { sorted.sound = sorted.plus.fill(whole.plus)-sorted.minus.fill(whole.minus) == digest },
		Done: func() { p.pieces = sorted },
	}
}

// postPieces answers a request with the next pieces of its first part, and reports whether it has them.
func (s *Shard) postPieces(to protocol.Node, ask protocol.ViewAsk) bool {
	s.sorter.follow(&s.cuts)
	at := s.sorter.find(ask.From)
	if at < 0 || s.sorter.parts[at].awaited {
		return false
	}
	p, reply := s.sorter.parts[at].pieces, &protocol.View{ViewAsk: ask}
	guard.Check(p.sound)
	end := ask.Piece
	for ; end < protocol.Pieces && reply.Bytes() < max(s.Limits.ViewPartBytes/2, 1); end++ {
		reply.Plus, reply.Minus = table.Bytes(p.plus.between(ask.Piece, end+1)), table.Bytes(p.minus.between(ask.Piece, end+1))
	}
	if reply.To, reply.NextPiece = ask.From, end; end == protocol.Pieces {
		s.sorter.drop(at)
		reply.To, reply.NextPiece, reply.Owned = ask.From+1, 0, 1
		for reply.To < ask.To && !s.ranges.owns(uint16(reply.To)) {
			reply.To++
		}
	}
	sum := guard.Shallow(reply)
	s.out.Local = append(s.out.Local, statemachine.Envelope{
		To: to, Message: reply,
		Intact: func() bool {
			return sum == guard.Shallow(reply) && p.plus.intact(ask.Piece, end) && p.minus.intact(ask.Piece, end)
		},
	})
	return true
}
