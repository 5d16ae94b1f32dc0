package coinkey

import (
	"crypto/aes"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"testing"

	"kestrel.example/kestrel/internal/lab/portable"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/money"
)

func TestTheSameWithoutTheVectorUnit(t *testing.T) { portable.Run(t, "Documented|Many|Tally") }

func FuzzTheCipherMatchesTheLibrary(f *testing.F) {
	random := rand.NewChaCha8([32]byte{})
	for blocks := range 20 {
		text := make([]byte, 32+blocks*aes.BlockSize)
		random.Read(text)
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text []byte) {
		text = slices.Concat(text, make([]byte, max(32-len(text), 0)))
		key := (*[32]byte)(text)
		var got []block
		for text = text[len(key):]; len(text) >= aes.BlockSize; text = text[aes.BlockSize:] {
			got = append(got, block(text))
		}
		want := slices.Clone(got)
		newLibraryCipher(key).encrypt(want)
		if newCipher(key).encrypt(got); !slices.Equal(got, want) {
			t.Errorf("got %x, want %x", got, want)
		}
	})
}

// plainHash uses the standard library alone.
func plainHash(k *Keys, c *money.Coin) (sum protocol.Hash) {
	s := k.versions[c.KeyVersion]
	mac := hmac.New(sha256.New, s.derive("kestrel/1/name")[:])
	mac.Write(c.Append(nil))
	mac.Sum(sum[:0])
	pad := sum
	pad.Fold()
	cipher, _ := aes.NewCipher(s.derive("kestrel/1/pad")[:])
	cipher.Encrypt(pad[:], pad[:])
	binary.BigEndian.PutUint64(sum[nameBytes:], uint64(c.KeyVersion)<<valueBits|binary.BigEndian.Uint64(pad[:])&money.MaxValue^c.Value)
	return sum
}

func TestManyCoinsAndIDsGetWhatEachWouldAlone(t *testing.T) {
	source := rand.NewChaCha8([32]byte{})
	random, k := rand.New(source), (&Keys{versions: []secret{{1}, {2}, {3}}}).sealed()
	h := k.NewHasher()
	for round := range 100 {
		coins, ids := make([]money.Coin, random.IntN(4*maxWaiting)), []money.ID{}
		sums := make([]protocol.Hash, len(coins))
		var laid []byte
		var want protocol.Tally
		for i := range coins {
			owners := make([]money.PublicKey, 1+random.IntN(money.MaxOwnerKeys)*random.IntN(2)*(round%2))
			for j := range owners {
				source.Read(owners[j][:])
			}
			c := &coins[i]
			source.Read(c.Payment[:])
			c.Index, c.KeyVersion, c.Value = uint16(random.Uint32()), uint8(random.IntN(1+round%3)), 1+random.Uint64N(money.MaxValue)
			c.Owner, _ = money.NewOwner(1, owners...)
			if h.Queue(&sums[i], c) != nil || h.Queue(new(protocol.Hash), &money.Coin{Output: money.Output{KeyVersion: 3}}) == nil {
				t.Fatal("the key versions are misjudged")
			}
			ids = append(ids, c.Payment)
		}
		h.Flush()
		for i, ref := range h.AppendRefs(nil, ids) {
			if sums[i] != plainHash(k, &coins[i]) || ref != h.Ref(ids[i], 0) {
				t.Fatalf("coin %d of %d has the wrong hash or tag", i, len(coins))
			}
			if i%2 == 0 {
				sums[i].Fold()
			}
			laid, want.Coins, want.Value = append(laid, sums[i][:]...), want.Coins+1, want.Value.Plus(protocol.Sum{Lo: coins[i].Value})
		}
		if got := h.Tally(laid); got != want {
			t.Fatalf("the tally is %+v, want %+v", got, want)
		}
	}
}
