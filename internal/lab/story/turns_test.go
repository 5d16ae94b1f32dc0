package story

import (
	"crypto/ed25519"
	"testing"

	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/protocol/release"
	"kestrel.example/kestrel/internal/provider/turn"
)

// The stories in this file are of wallets' stores, which take turns at a shard.

func openWithTurns(t *testing.T) *stage {
	s := newStage(t)
	s.limits.ChunkHashes = 8
	s.open()
	for _, g := range s.shards {
		g.SetLevel(release.Columns)
	}
	return s
}

// storeIn invents a store whose turn is in the same range as a coin.
func (s *stage) storeIn(coin protocol.Hash) (key ed25519.PrivateKey) {
	s.draw(func(seed *protocol.Hash) bool {
		key = ed25519.NewKeyFromSeed(seed[:])
		return protocol.PlaceOfTurn(turn.Key(key[ed25519.SeedSize:])).Part(layout.PartBits) == coin.Part(layout.PartBits)
	})
	return key
}

func turnOf(number uint64, copy byte) turn.Turn {
	return turn.Turn{Epoch: min(number, 1), Number: number, Tag: [16]byte{copy * byte(min(number, 1))}}
}

// expectTurn has a copy ask for a turn, from the one that copy a had before it.
func (s *stage) expectTurn(shard int, key ed25519.PrivateKey, number uint64, copy byte, want turn.Verdict) {
	s.Helper()
	replies := s.toShard(shard, validator, &protocol.Advance{Signed: turn.Advance{From: turnOf(number-1, 'a'), To: turnOf(number, copy)}.Sign(key)})
	if len(replies) != 1 || replies[0].(*protocol.Advanced).Answer.Verdict != want {
		s.Fatalf("shard %d answers turn %d of copy %c with %+v, want verdict %d", shard, number, copy, replies, want)
	}
}

func TestATurnOutlastsALeaderAndARestart(t *testing.T) {
	s := openWithTurns(t)
	key := s.storeIn(s.coinAt(left))
	s.expectTurn(left, key, 1, 'a', turn.Won)
	s.shards[left].dropLeader()
	s.expectTurn(left, key, 1, 'b', turn.Lost)
	s.expectTurn(left, key, 2, 'a', turn.Won)
	before := s.shards[left].Digest()
	if s.restart(left); s.shards[left].Digest() != before {
		t.Error("the digest has changed")
	}
	s.expectTurn(left, key, 2, 'b', turn.Lost)
	s.expectTurn(left, key, 3, 'a', turn.Won)
	s.expectTurn(right, key, 1, 'b', turn.Unknown)
}

func TestTurnsMoveWithTheirRange(t *testing.T) {
	s := openWithTurns(t)
	coin := s.coinAt(left)
	keys, m := make([]ed25519.PrivateKey, 9), moveOf(1, coin, left, right)
	for i := range keys {
		keys[i] = s.storeIn(coin)
		s.expectTurn(left, keys[i], 1, 'a', turn.Won)
	}
	s.copyRanges(m)
	s.expectTurn(left, keys[0], 2, 'a', turn.Won)
	s.expectTurn(right, keys[0], 1, 'b', turn.Unknown)
	s.orderMove(left, m, protocol.Paused)
	s.expectTurn(left, keys[1], 2, 'b', turn.Unknown)
	s.carry()
	s.expectStage(m, protocol.Done)
	if kept := s.shards[left].Turns(); len(kept) > 0 {
		t.Errorf("the source still has %d turns", len(kept))
	}
	s.expectTurn(right, keys[0], 2, 'b', turn.Lost)
	for _, key := range keys {
		s.expectTurn(left, key, 1, 'b', turn.Unknown)
		s.expectTurn(right, key, 1, 'b', turn.Lost)
		s.expectTurn(right, key, 2, 'a', turn.Won)
	}
}

func TestAStolenValidatorCannotTakeAStoresTurn(t *testing.T) {
	s := openWithTurns(t)
	key := s.storeIn(s.coinAt(left))
	forged := turn.Advance{To: turnOf(1, 'a')}.Sign(key)
	forged.To.Epoch++
	if s.shards[left].Receive(s.now, validator, &protocol.Advance{Signed: forged}) == nil {
		t.Error("the shard took a forged advance")
	}
	s.expectTurn(left, key, 1, 'a', turn.Won)
}

func TestATurnNeedsAWitness(t *testing.T) {
	s := openWithTurns(t)
	s.shards[left].followers = nil
	if replies := s.toShard(left, validator, &protocol.Advance{Signed: turn.Advance{To: turnOf(1, 'a')}.Sign(s.storeIn(s.coinAt(left)))}); len(replies) > 0 {
		t.Errorf("the leader alone answered %+v", replies[0])
	}
}
