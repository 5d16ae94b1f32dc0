package wire_test

import (
	"errors"
	"reflect"
	"testing"

	"kestrel.example/kestrel/internal/protocol/wire"
)

// A sample is a record as a given release describes it: the second release adds
// a number, and the third a list.
type sample struct {
	name   string
	number int64
	list   []uint16
}

func (s *sample) in(release int) func(*wire.Codec) {
	return func(c *wire.Codec) {
		c.Text(&s.name)
		if release >= 2 {
			c.Added(func(c *wire.Codec) { wire.Number(c, &s.number) })
		}
		if release >= 3 {
			c.Added(func(c *wire.Codec) { wire.Enums(c, &s.list, 1000) })
		}
	}
}

func TestEveryReleaseReadsWhatEveryOtherWrote(t *testing.T) {
	known := []sample{1: {"a", 0, nil}, 2: {"a", -7, nil}, 3: {"a", -7, []uint16{1, 999}}}
	// The sample is both inside a record, with a field after it, and a record itself.
	layout := func(inner, outer *sample, release int) func(*wire.Codec) {
		return func(c *wire.Codec) {
			c.Record(inner.in(release))
			outer.in(release)(c)
		}
	}
	for writer := 1; writer <= 3; writer++ {
		for reader := 1; reader <= 3; reader++ {
			var inner, outer sample
			err := wire.Unmarshal(wire.Marshal(nil, layout(&known[3], &known[3], writer)), layout(&inner, &outer, reader))
			if want := known[min(writer, reader)]; err != nil || !reflect.DeepEqual(inner, want) || !reflect.DeepEqual(outer, want) {
				t.Errorf("release %d read release %d's bytes as %v and %v: %v", reader, writer, inner, outer, err)
			}
		}
	}
}

func TestPartOfAnAddedFieldIsMalformedEvenToAReaderThatSkipsIt(t *testing.T) {
	s := sample{name: "a", number: 300}
	old, whole := wire.Marshal(nil, s.in(1)), wire.Marshal(nil, s.in(2))
	for n := len(old) + 1; n < len(whole); n++ {
		for release := 1; release <= 2; release++ {
			if err := wire.Unmarshal(whole[:n], new(sample).in(release)); !errors.Is(err, wire.ErrMalformed) {
				t.Errorf("release %d, %d of %d bytes: %v", release, n, len(whole), err)
			}
		}
	}
	if err := wire.Unmarshal(append(old, 0, 0, 0, 0), new(sample).in(1)); !errors.Is(err, wire.ErrMalformed) {
		t.Errorf("zeros after a record: %v", err)
	}
}

func TestAFieldAfterAnAddedOneIsCaughtWhenFirstWritten(t *testing.T) {
	defer func() {
		if recover() == nil {
			t.Error("a layout that an older reader would misread was accepted")
		}
	}()
	wire.Marshal(nil, func(c *wire.Codec) {
		new(sample).in(2)(c)
		c.Bools(new(bool))
	})
}

func TestAnotherVersionIsNotMistakenForDamage(t *testing.T) {
	layout := func(c *wire.Codec) {
		c.Version(1)
		c.Record(new(sample).in(1))
	}
	if err := wire.Unmarshal([]byte{2, 0xff}, layout); !errors.Is(err, wire.ErrVersion) {
		t.Errorf("version 2: %v", err)
	}
	for _, data := range [][]byte{{}, {1, 0xff}} {
		if err := wire.Unmarshal(data, layout); !errors.Is(err, wire.ErrMalformed) {
			t.Errorf("%v: %v", data, err)
		}
	}
}
