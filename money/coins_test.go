package money

import (
	"bytes"
	"testing"
)

func FuzzDecodeCoins(f *testing.F) {
	coin := Coin{Index: 1, Output: Output{Owner: PublicKey{1}.Owner(), Value: 2}}
	f.Add(coin.Append(coin.Append(nil)))
	f.Add(bytes.Repeat(coin.Append(nil), 4))
	f.Fuzz(func(t *testing.T, raw []byte) {
		coins, err := DecodeCoins(raw, 3)
		var again []byte
		for i := range coins {
			again = coins[i].Append(again)
		}
		if err == nil && (!bytes.Equal(again, raw) || len(coins) > 3) {
			t.Fatalf("%x became %v", raw, coins)
		}
	})
}
