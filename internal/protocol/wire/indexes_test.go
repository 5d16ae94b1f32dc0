package wire_test

import (
	"errors"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"kestrel.example/kestrel/internal/protocol/wire"
)

const indexLimit = 1000

type item struct {
	index uint32
	flag  bool
}

func grouped(items *[]item) func(*wire.Codec) {
	return func(c *wire.Codec) {
		wire.Grouped(c, items, indexLimit, func(i *item) *uint32 { return &i.index }, func(i *item, c *wire.Codec) { c.Bools(&i.flag) })
	}
}

func TestGroupedItemsComeBackInTheirOrder(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var items, back []item
		var last item
		for _, step := range rapid.SliceOf(rapid.IntRange(-1, 200)).Draw(t, "steps") {
			if last.index = (last.index + uint32(max(step, 0))) % (indexLimit + 1); step < 0 {
				last = item{last.index + 1 - min(last.index/indexLimit, 1), !last.flag}
			}
			items = append(items, last)
		}
		if err := wire.Unmarshal(wire.Marshal(nil, grouped(&items)), grouped(&back)); err != nil || !slices.Equal(back, items) {
			t.Fatalf("%v came back as %v, %v", items, back, err)
		}
	})
}

func TestItemsThatAreAlikeTakeASixthOfAByte(t *testing.T) {
	items := make([]item, 600)
	for i := range items {
		items[i].index = uint32(i)
	}
	if size := len(wire.Marshal(nil, grouped(&items))); size != 103 {
		t.Errorf("600 items take %d bytes", size)
	}
}

func TestIndexBeyondItsLimitIsMalformed(t *testing.T) {
	for _, list := range [][]uint32{{indexLimit + 1}, {indexLimit - 1, indexLimit + 1}} {
		layout := func(c *wire.Codec) { wire.Indexes(c, &list, indexLimit) }
		if err := wire.Unmarshal(wire.Marshal(nil, layout), layout); !errors.Is(err, wire.ErrMalformed) {
			t.Errorf("%v: %v", list, err)
		}
	}
}
