package protocol

import (
	"bytes"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"kestrel.example/kestrel/internal/protocol/wire"
)

// sameAsOrders fails unless some bytes give the same as [Work] that they give as [Orders], or are refused as both.
func sameAsOrders(t interface{ Fatalf(string, ...any) }, data []byte) {
	var work Work
	var orders Orders
	if err, want := wire.Unmarshal(data, work.Read), wire.Unmarshal(data, orders.Code); err != want {
		t.Fatalf("read with %v, want %v", err, want)
	} else if err != nil {
		return
	}
	again := Orders{Serial: work.Serial, Audit: work.Audit, Horizon: work.Horizon}
	for _, runs := range work.Resolves {
		resolve := Resolve{Batch: runs.Batch}
		for _, run := range runs.Runs {
			for share := run.From; share < run.To; share++ {
				resolve.Resolutions = append(resolve.Resolutions, Resolution{share, run.Keep, run.Number})
			}
		}
		again.Resolves = append(again.Resolves, resolve)
	}
	for _, columns := range work.Prepares {
		prepare := Prepare{Batch: columns.Batch, Ranks: columns.Ranks}
		for i := range columns.Ends {
			prepare.Shares = append(prepare.Shares, columns.Share(i))
		}
		written := wire.Marshal(nil, func(c *wire.Codec) { columns.Write(c, slices.Repeat([]bool{true}, len(columns.Ends))) })
		if !bytes.Equal(written, wire.Marshal(nil, prepare.Code)) || columns.HasEmptyShare() != slices.ContainsFunc(prepare.Shares, func(s Share) bool { return s.Len() == 0 }) {
			t.Fatalf("columns and rows differ: %v", prepare)
		}
		again.Prepares = append(again.Prepares, prepare)
	}
	if !bytes.Equal(wire.Marshal(nil, again.Code), wire.Marshal(nil, orders.Code)) || work.Bytes() != orders.Bytes() {
		t.Fatalf("read %v of %d bytes, want %v of %d", again, work.Bytes(), orders, orders.Bytes())
	}
}

func TestWorkIsWhatTheOrdersSay(t *testing.T) {
	hash := rapid.Map(rapid.Byte(), func(b byte) Hash { return Hash{0: b, 31: ^b} })
	hashes := rapid.OneOf(rapid.SliceOfN(hash, 0, 2), rapid.SliceOfN(hash, 0, 18))
	share := rapid.Custom(func(t *rapid.T) Share { return Share{hashes.Draw(t, "inputs"), hashes.Draw(t, "outputs")} })
	resolution := rapid.Map(rapid.Uint32Range(0, 63), func(n uint32) Resolution { return Resolution{n % 16, n/16 > 0, uint64(n / 48)} })
	rapid.Check(t, func(t *rapid.T) {
		var orders Orders
		for range rapid.IntRange(0, 2).Draw(t, "batches") {
			orders.Prepares = append(orders.Prepares, Prepare{Shares: rapid.SliceOf(share).Draw(t, "shares"), Ranks: make([]Rank, rapid.IntRange(0, 1).Draw(t, "ranks"))})
			orders.Resolves = append(orders.Resolves, Resolve{Resolutions: rapid.SliceOf(resolution).Draw(t, "resolutions")})
		}
		data := wire.Marshal(nil, orders.Code)
		sameAsOrders(t, data)
		for at := range data {
			sameAsOrders(t, data[:at])
		}
		data[rapid.IntRange(0, len(data)-1).Draw(t, "at")] = rapid.Byte().Draw(t, "byte")
		sameAsOrders(t, data)
	})
}

func FuzzWork(f *testing.F) {
	share := Share{Inputs: []Hash{{1}, {2}}, Outputs: []Hash{{3}}}
	orders := Orders{Resolves: []Resolve{{Resolutions: []Resolution{{0, true, 1}, {1, true, 1}, {9, false, 0}}}}, Prepares: []Prepare{{Shares: []Share{share, share, {}}, Ranks: []Rank{{1, 2}}}}}
	f.Add(wire.Marshal(nil, orders.Code))
	f.Fuzz(func(t *testing.T, data []byte) { sameAsOrders(t, data) })
}
