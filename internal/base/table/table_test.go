package table

import (
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"slices"
	"testing"
	"unsafe"
)

// The model tests of packages coinset and outcome cover small tables in depth.
// These cover what only large ones reach.

type record = [32]byte

func random(n int) (r record) {
	source := rand.NewPCG(uint64(n), uint64(n)*0x9e3779b97f4a7c15)
	for i := 0; i < len(r); i += 8 {
		binary.LittleEndian.PutUint64(r[i:], source.Uint64())
	}
	return r
}

// each does something to the records from first to before end, and expects a result.
func each(t *testing.T, table *Table[record], first, end int, do func(*record) (uint32, bool), want bool) {
	t.Helper()
	batch := make([]record, 0, 100)
	for ; first < end; first += len(batch) {
		batch = batch[:min(cap(batch), end-first)]
		for i := range batch {
			batch[i] = random(first + i)
		}
		table.Prefetch(batch)
		for i := range batch {
			if _, got := do(&batch[i]); got != want {
				t.Fatalf("record %d: got %v", first+i, got)
			}
		}
	}
}

// One part of this size spans regions, and needs more than 16 bits for a position.
func TestGrowsChurnsAndShrinksInLevelMemory(t *testing.T) {
	const records, step = 80_000, 10_000
	table := New[record](Options{PartBits: 0, GrowthPercent: 6})
	defer table.Close()
	checkSize := func(records int) {
		t.Helper()
		inUse := table.Bytes() - int64(len(table.pool.free))*pageBytes
		if most := int64(records)*377/10 + 4*pageBytes; inUse > most || table.Len() != int64(records) || !table.Intact(0) {
			t.Fatalf("%d records of %d take %d bytes of %d", table.Len(), records, inUse, most)
		}
	}
	for n := 0; n < records; n += step {
		each(t, table, n, n+step, table.Add, true)
		checkSize(n + step)
	}
	for n := 0; n < records; n += 100 {
		each(t, table, n, n+100, table.Remove, true)
		each(t, table, records+n, records+n+100, table.Add, true)
	}
	checkSize(records)
	each(t, table, 0, records, table.Find, false)
	each(t, table, records, 2*records, table.Add, false)

	full := table.Bytes()
	each(t, table, records+step, 2*records, table.Remove, true)
	checkSize(step)
	each(t, table, records, records+step, table.Find, true)
	if each(t, table, step, records, table.Add, true); table.Bytes() > full+full/100 {
		t.Errorf("%d bytes after filling again, and %d before", table.Bytes(), full)
	}
}

func TestBuilderRepeatsPositions(t *testing.T) {
	options := Options{PartBits: 8, GrowthPercent: 6}
	table, builder := New[record](options), NewBuilder[record](options)
	defer table.Close()
	const records = 50_000
	choice := rand.New(rand.NewPCG(1, 2))
	for range 5 * records {
		r := random(choice.IntN(records))
		if position, removed := table.Remove(&r); removed {
			builder.Remove(table.PartOf(&r), position)
		} else {
			table.Add(&r)
			builder.Add(&r)
		}
	}
	built, err := builder.Finish()
	if err != nil {
		t.Fatal(err)
	}
	defer built.Close()
	for n := range records {
		r := random(n)
		want, there := table.Find(&r)
		if got, found := built.Find(&r); got != want || found != there {
			t.Fatalf("record %d is at %d, %v; want %d, %v", n, got, found, want, there)
		}
	}
}

func TestBuilderRefusesImpossibleHistories(t *testing.T) {
	r := random(0)
	for name, c := range map[string]struct {
		then func(*Builder[record])
		want error
	}{
		"added twice":    {func(b *Builder[record]) { b.Add(&r) }, ErrDuplicate},
		"removed twice":  {func(b *Builder[record]) { b.Remove(0, 0); b.Remove(0, 0) }, ErrVacant},
		"beyond the end": {func(b *Builder[record]) { b.Remove(0, 1) }, ErrVacant},
		"cleared":        {func(b *Builder[record]) { b.Clear(0); b.Remove(0, 0) }, ErrVacant},
	} {
		b := NewBuilder[record](Options{})
		b.Add(&r)
		c.then(b)
		if _, err := b.Finish(); !errors.Is(err, c.want) {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestCompareAgreesWithItsPortableForm(t *testing.T) {
	choice := rand.New(rand.NewPCG(1, 2))
	halves := []entry{0, 1, 0x10, 0x11, 0x7ff0, 0x8000, 0xfff0, 0xffff} // few, so that they often match
	half := func() entry { return halves[choice.IntN(len(halves))] << 16 }
	for range 10_000 {
		got := make([]search, choice.IntN(3))
		for i := range got {
			s := &got[i]
			s.bucket, s.tagMask = new(bucket), ^entry(0)<<(19+choice.IntN(13))
			for slot := range s.bucket {
				s.bucket[slot] = half() | half()>>16
			}
			s.tag = half() & s.tagMask
		}
		want := slices.Clone(got)
		if even, wantEven := compare(got), comparePortably(want); even != wantEven || !slices.Equal(got, want) {
			t.Fatalf("got %+v and %t, want %+v and %t", got, even, want, wantEven)
		}
	}
}

func TestKeyIsTheSameInEveryRelease(t *testing.T) {
	r := random(1)
	if long, short := Key(&r), Key((*[16]byte)(r[:16])); long != 0xc82d39d473161a52 || short != 0x5d8ba92906a82fd4 {
		t.Errorf("keys %#x and %#x: saved digests would no longer match", long, short)
	}
}

func TestLayoutFitsCacheLines(t *testing.T) {
	const lineBytes = 64
	if unsafe.Sizeof(bucket{}) != 2*lineBytes || unsafe.Offsetof(part{}.digest) != lineBytes || unsafe.Sizeof(part{}) != 4*lineBytes {
		t.Errorf("a bucket has %d bytes, and a part %d", unsafe.Sizeof(bucket{}), unsafe.Sizeof(part{}))
	}
}
