package protocol

import (
	"reflect"
	"testing"

	"pgregory.net/rapid"

	"kestrel.example/kestrel/internal/protocol/wire"
)

func TestAListOfSharesReadsAsItsSharesDoOneByOne(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		hashes := rapid.SliceOfN(rapid.Map(rapid.Byte(), func(b byte) Hash { return Hash{0: b, 31: b} }), 0, 18)
		shares := rapid.SliceOf(rapid.Custom(func(t *rapid.T) Share { return Share{hashes.Draw(t, "inputs"), hashes.Draw(t, "outputs")} })).Draw(t, "shares")
		data := wire.Marshal(nil, func(c *wire.Codec) { codeShares(c, &shares) })
		switch at := rapid.IntRange(0, len(data)-1).Draw(t, "at"); rapid.IntRange(0, 2).Draw(t, "harm") {
		case 1:
			data = data[:at]
		case 2:
			data[at] = rapid.Byte().Draw(t, "byte")
		}
		var got, want []Share
		err := wire.Unmarshal(data, func(c *wire.Codec) { codeShares(c, &got) })
		wantErr := wire.Unmarshal(data, func(c *wire.Codec) { wire.Slice(c, &want, 1, (*Share).Code) })
		if err != wantErr || !reflect.DeepEqual(got, want) {
			t.Fatalf("read %v, %v, where one by one they are %v, %v", got, err, want, wantErr)
		}
	})
}
