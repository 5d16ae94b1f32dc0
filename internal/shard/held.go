package shard

import (
	"kestrel.example/kestrel/internal/hot"
	"kestrel.example/kestrel/internal/protocol"
)

// A heldSet is the hashes that are locked or staged. It need not say by whom:
// a share is freed only by its own batch, and only while it holds its hashes.
type heldSet struct{ hot.Map[struct{}] }

func (s *heldSet) has(h *protocol.Hash) bool {
	_, held := s.Get(hot.KeyOf(h[:]))
	return held
}

// take holds a share's hashes, and reports whether each was new.
func (s *heldSet) take(share *protocol.Share) bool {
	before := s.Len()
	for h := range share.Hashes {
		s.Put(hot.KeyOf(h[:]), struct{}{})
	}
	return s.Len() == before+share.Len()
}

func (s *heldSet) free(share *protocol.Share) {
	for h := range share.Hashes {
		s.Delete(hot.KeyOf(h[:]))
	}
}

func (s *heldSet) warm(hashes []protocol.Hash) {
	for i := range hashes {
		s.Warm(hot.KeyOf(hashes[i][:]))
	}
}
