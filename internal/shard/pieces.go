package shard

import (
	"slices"

	"kestrel.example/kestrel/internal/base/table"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/replica/witness/guard"
	"kestrel.example/kestrel/internal/shard/coinset"
)

// maxSortedParts is more than the stretches that a replica is asked for at once, unless sites are lost.
const maxSortedParts = 8

// A sorter copies the large parts of a view into their pieces, a slice at a time, since a whole one would hold up the replica.
// A view never changes, so a copy may be dropped at any time, and pieces of two copies fit together.
type sorter struct {
	view  *view         // of which the parts are
	parts []*sortedPart // oldest first
	spare []*sortedPart // dropped, and kept for their memory
}

type sortedPart struct {
	reading *coinset.Reading // nil once the pieces are whole
	pieces  [protocol.Pieces]undo
	asker   protocol.Node // the last, who is answered then
	ask     protocol.ViewAsk
}

func (p *sortedPart) pieceOf(h *protocol.Hash) *undo { return &p.pieces[h.Piece()] }

func (p *sortedPart) plus(hashes []protocol.Hash) {
	for i, key := range table.Keys(hashes) {
		p.pieceOf(&hashes[i]).plus(&hashes[i], key)
	}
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
	s.spare = append(s.spare, s.parts[at])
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
		if s.unfinished() == 0 {
			return
		}
		s.drop(0)
	}
	p := new(sortedPart)
	if last := len(s.spare) - 1; last >= 0 {
		p, s.spare = s.spare[last], s.spare[:last]
	}
	p.asker, p.ask = from, ask
	for i := range p.pieces {
		u := &p.pieces[i]
		*u = undo{removed: u.removed[:0], added: u.added[:0]}
	}
	p.reading = c.set.Read(ask.From, p.plus, func(h *protocol.Hash) { p.pieceOf(h).minus(h) })
	s.parts = append(s.parts, p)
}

// sortSome goes on with the oldest part, and answers its reader if that ends it. It reports whether more is to be done.
func (s *Shard) sortSome() (more bool) {
	s.sorter.follow(&s.cuts)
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
		guard.Check(u.intact())
		p.plus(table.Records[protocol.Hash](u.removed))
		for h := range slices.Chunk(u.added, protocol.HashBytes) {
			p.pieceOf((*protocol.Hash)(h)).minus((*protocol.Hash)(h))
		}
		p.reading = nil
		s.answerView(p.asker, p.ask, s.out.PostLocal) // our state may have come into doubt since the request was let in
	}
	return s.sorter.unfinished() >= 0
}

// readPieces gathers the next pieces of a part for a reply, and reports whether it has them.
func (s *sorter) readPieces(c *cuts, reply *protocol.View, g *gathering) bool {
	s.follow(c)
	at := s.find(reply.To)
	if at < 0 || s.parts[at].reading != nil {
		return false
	}
	for most := g.bytes + max(c.Limits.ViewPartBytes/2, 1); reply.NextPiece < protocol.Pieces && g.bytes < most; reply.NextPiece++ {
		g.add(&s.parts[at].pieces[reply.NextPiece])
	}
	if reply.NextPiece == protocol.Pieces {
		s.drop(at)
	}
	return true
}
