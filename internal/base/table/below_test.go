package table

import (
	"encoding/binary"
	"math/rand/v2"
	"testing"
)

func TestSlicesFromTheTopDownMissNoRecordThatStays(t *testing.T) {
	const records = 5000
	nth := func(n int) (r [32]byte) {
		binary.LittleEndian.PutUint64(r[8:], uint64(n))
		return r
	}
	set, random, missed := New[[32]byte](Options{GrowthPercent: 12}), rand.New(rand.NewPCG(1, 2)), map[[32]byte]bool{}
	defer set.Close()
	for n := range records {
		set.Add(new(nth(n)))
		missed[nth(n)] = true
	}
	for before, added := Absent, records; before != 0; added++ {
		var some [][32]byte
		some, before = set.Below(0, before, 100)
		for _, r := range some {
			delete(missed, r)
		}
		for range 50 { // enough to pack the part
			r := nth(random.IntN(records))
			set.Remove(&r)
			delete(missed, r)
		}
		set.Add(new(nth(added)))
	}
	if len(missed) > 0 || set.Len() < records/2 {
		t.Errorf("%d of %d records were missed", len(missed), set.Len())
	}
}
