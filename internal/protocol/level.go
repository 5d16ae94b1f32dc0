package protocol

import "kestrel.example/kestrel/internal/protocol/release"

// laterKinds has a row for each kind that came after the base level.
//
// A message that gains or changes a field gets a new kind, which revises the message's first. Such a kind needs nothing but its
// row here. It exists only as the first byte of a frame: [KindOf] and [Message] give the first kind, with its senders and its lane.
var laterKinds = [kindCount]struct {
	level   release.Level
	revises Kind // zero for a new message
}{
	KindProofAsk:     {level: release.Stamps},
	KindProofs:       {level: release.Stamps},
	KindAuthorityAsk: {level: release.Stamps},
	KindAuthorities:  {level: release.Stamps},
	KindRoom:         {level: release.Guards},

	KindAdvance:           {level: release.Columns},
	KindAdvanced:          {level: release.Columns},
	KindChunkWithTurns:    {level: release.Columns, revises: KindChunk},
	kindOrdersInColumns:   {release.Columns, KindOrders},
	kindVotesInBitmaps:    {release.Columns, KindVotes},
	kindCheckWithHints:    {release.Columns, KindCheck},
	kindProofsWithTimes:   {release.Columns, KindProofs},
	kindFoldedView:        {release.Columns, KindView},
	kindLookupWithWay:     {release.Columns, KindLookup},
	kindCoinsWithReader:   {release.Columns, KindCoins},
	kindTestimonyWithTerm: {release.Columns, KindTestimony},
}

// LevelOf returns the level that a node needs to take a frame.
func LevelOf(frame []byte) release.Level {
	if KindOf(frame) == 0 {
		return release.Base
	}
	return laterKinds[frame[0]].level
}

// At returns the first byte of a frame of this kind for a sender at a level, and the level at which to code the rest.
func (k Kind) At(level release.Level) (first byte, coded release.Level) {
	newest := k
	for later := k + 1; level > release.Base && later < kindCount; later++ {
		if laterKinds[later].revises == k && laterKinds[later].level <= level {
			newest = later
		}
	}
	return byte(newest), laterKinds[newest].level
}
