package shard

import "kestrel.example/kestrel/internal/protocol"

// A view is the set as one audit's cut leaves it. Nothing is copied: the view
// is the live set with every swap outside the cut undone.
//
// Every replica keeps one, so an auditor can read from the nearest. It is not
// saved; a replica that restarts sends the auditor to another.
type view struct {
	undo   []undo // by part
	hashes int
}

type undo struct{ removed, added []byte }

// mark passes an audit's marker, if it is new.
func (s *Shard) mark(m protocol.Marker) {
	if m.Number > s.number {
		s.number, s.view = m.Number, &view{undo: make([]undo, 1<<s.Layout.PartBits)}
	}
	if m.Over && m.Number == s.number {
		s.view = nil
	}
}

// leaveOutOfView remembers how to undo a swap, unless it belongs to the cut.
func (s *Shard) leaveOutOfView(share *protocol.Share, number uint64) {
	v := s.view
	if v == nil {
		return
	}
	if number < s.number {
		s.Log.Debug("swap inside the cut after the marker")
		return
	}
	for i := range share.Inputs {
		u := &v.undo[share.Inputs[i].Part(s.Layout.PartBits)]
		u.removed = append(u.removed, share.Inputs[i][:]...)
	}
	for i := range share.Outputs {
		u := &v.undo[share.Outputs[i].Part(s.Layout.PartBits)]
		u.added = append(u.added, share.Outputs[i][:]...)
	}
	if v.hashes += share.Len(); v.hashes > s.Limits.ViewHashes {
		s.Log.Warn("audit view dropped: the audit is too slow for this rate of payments")
		s.view = nil
	}
}

// cutSettled reports whether every attempt prepared before the marker is resolved.
func (s *Shard) cutSettled() bool {
	for _, g := range s.groups {
		for _, b := range g.batches {
			if b.number < s.number && b.holding > 0 {
				return false
			}
		}
	}
	return true
}

// readView returns as many of the parts asked for as fill one message.
func (s *Shard) readView(ask protocol.ViewAsk) *protocol.View {
	reply := &protocol.View{ViewAsk: protocol.ViewAsk{Number: ask.Number, From: ask.From, To: ask.From}}
	if ask.Number > s.number {
		return reply
	}
	if reply.Gone = ask.Number < s.number || s.view == nil; reply.Gone || !s.cutSettled() {
		return reply
	}
	for ; reply.To < ask.To && len(reply.Plus) < s.Limits.ViewChunkBytes; reply.To++ {
		u := s.view.undo[reply.To]
		reply.Plus = append(s.set.AppendPart(reply.Plus, reply.To), u.removed...)
		reply.Minus = append(reply.Minus, u.added...)
	}
	return reply
}
