package shard

import (
	"testing"

	"kestrel.example/kestrel/internal/protocol"
)

func TestRangesAreNotReadyToPauseWhileManyChangesWait(t *testing.T) {
	s := empty(Config{Layout: protocol.Layout{Coordinators: 1, Shards: 2}, Limits: Limits{ChunkHashes: 1}})
	for changes, ready := range map[int]bool{10: true, 300: false} {
		mv := mover{common: &s.common, ranges: &s.ranges}
		mv.sender = &sender{common: &s.common, copied: true, changed: make([]protocol.Hash, changes)}
		if mv.report().Copied != ready {
			t.Errorf("with %d changes to send, ready is %t", changes, !ready)
		}
	}
}
