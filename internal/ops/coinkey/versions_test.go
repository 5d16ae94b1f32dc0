package coinkey

import (
	"math/rand/v2"
	"testing"

	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/money"
)

func (k *Keys) with(seed byte) *Keys {
	next, _ := k.Add(rand.NewChaCha8([32]byte{seed})) // which never fails
	return next
}

func TestTrapC8ALaterVersionIsUsedOnlyIfItIsTheMaps(t *testing.T) {
	first := keysFrom(1)
	ours, other := first.with(2), first.with(3)
	read, err := Parse(ours.Marshal())
	if err != nil || read.Fingerprint() != first.Fingerprint() || !read.Covers(ours) || read.Covers(other) || first.Covers(ours) || keysFrom(2).with(2).Covers(first) {
		t.Fatalf("the keys are taken for others: %v", err)
	}
	var inUse protocol.CoinKeys
	keys, later := read.Following(func() protocol.CoinKeys { return inUse }), coin
	later.KeyVersion = 1
	h := keys.NewHasher()
	for _, step := range []struct {
		inUse  *Keys
		latest uint8
		lacks  bool
	}{{first, 0, false}, {other, 0, true}, {ours, 1, false}, {ours.with(4), 1, true}} {
		inUse = step.inUse.Later()
		if _, err := h.Hash(&later); keys.Latest() != step.latest || keys.Lacks() != step.lacks || (err == nil) != (step.latest == 1) {
			t.Errorf("under %v the latest is %d, it lacks one: %v, and hashing gives %v", inUse, keys.Latest(), keys.Lacks(), err)
		}
		if hashOf(t, h, coin) != hashOf(t, first.NewHasher(), coin) {
			t.Error("an old coin's hash has changed")
		}
	}
}

func TestANewVersionHidesAmountsFromTheOldFile(t *testing.T) {
	old, later := keysFrom(1), money.Coin{Output: money.Output{KeyVersion: 1, Owner: coin.Owner, Value: 7}}
	sum := hashOf(t, old.with(2).NewHasher(), later)
	early := old.with(2).Following(func() protocol.CoinKeys { return nil })
	if got := early.NewHasher().Tally(sum[:]); got.Value != (protocol.Sum{Lo: 7}) {
		t.Errorf("a validator whose map is a moment behind reads %+v", got)
	}
	if sum[nameBytes] = 0; old.NewHasher().Tally(sum[:]).Value == (protocol.Sum{Lo: 7}) {
		t.Error("the old key reads it")
	}
}
