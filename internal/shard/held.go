package shard

import "kestrel.example/kestrel/internal/protocol"

// A heldSet is the hashes that are locked or staged. It need not say by whom:
// a share is freed only by its own batch, and only while it holds its hashes.
type heldSet map[protocol.Hash]struct{}

func (s heldSet) has(h *protocol.Hash) bool {
	_, held := s[*h]
	return held
}

// take holds a share's hashes, and reports whether each was new.
func (s heldSet) take(share *protocol.Share) bool {
	before := len(s)
	for _, h := range share.Inputs {
		s[h] = struct{}{}
	}
	for _, h := range share.Outputs {
		s[h] = struct{}{}
	}
	return len(s) == before+len(share.Inputs)+len(share.Outputs)
}

func (s heldSet) free(share *protocol.Share) {
	for _, h := range share.Inputs {
		delete(s, h)
	}
	for _, h := range share.Outputs {
		delete(s, h)
	}
}

func (s heldSet) len() int { return len(s) }
