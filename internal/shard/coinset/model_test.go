package coinset

import (
	"encoding/binary"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"kestrel.example/kestrel/internal/lab/world"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/replica/storage"
)

// random returns the nth of a series of hashes that look like real ones.
func random(n uint64) (h protocol.Hash) {
	source := rand.NewPCG(n, n*0x9e3779b97f4a7c15)
	for i := 0; i < len(h); i += 8 {
		binary.LittleEndian.PutUint64(h[i:], source.Uint64())
	}
	return h
}

// counter returns a series of hashes that differ only from an offset on.
func counter(offset int) func(uint64) protocol.Hash {
	return func(n uint64) (h protocol.Hash) {
		binary.LittleEndian.PutUint32(h[offset:], uint32(n))
		return h
	}
}

type failer interface {
	Helper()
	Fatalf(string, ...any)
}

func check(t failer, err error) {
	t.Helper()
	if err != nil {
		t.Fatalf("%v", err)
	}
}

// finish writes a save and removes the blobs that it supersedes, as a replica does.
func finish(t failer, dir storage.FS, save storage.Save) storage.Checkpoint {
	t.Helper()
	cp, err := save.Write(dir)
	check(t, err)
	save.Done()
	listed := map[string]bool{}
	for _, blob := range cp.Blobs {
		listed[blob.Name()] = true
	}
	names, err := dir.List()
	check(t, err)
	for _, name := range names {
		if !listed[name] {
			check(t, dir.Remove(name))
		}
	}
	return cp
}

type coins map[protocol.Hash]bool

// A model runs a set beside a map.
type model struct {
	dir     storage.FS
	options Options
	series  func(uint64) protocol.Hash
	set     *Set
	want    coins

	save   *storage.Save
	saving coins
	cp     storage.Checkpoint
	saved  coins
}

func (m *model) hashes(t *rapid.T) (hashes []protocol.Hash) {
	first := rapid.Uint64Range(0, 2000).Draw(t, "first")
	for i := range rapid.SampledFrom([]uint64{1, 5, 40, 300, 1200}).Draw(t, "count") {
		hashes = append(hashes, m.series(first+i))
	}
	m.set.Prefetch(hashes)
	return hashes
}

func (m *model) Add(t *rapid.T) {
	for _, h := range m.hashes(t) {
		if m.set.Has(&h) != m.want[h] || m.set.Add(&h) == m.want[h] {
			t.Fatalf("adding %x, whose presence was %v", h, m.want[h])
		}
		m.want[h] = true
	}
	check(t, m.set.Maintain())
}

func (m *model) Remove(t *rapid.T) {
	for _, h := range m.hashes(t) {
		if m.set.Remove(&h) != m.want[h] || m.set.Has(&h) {
			t.Fatalf("removing %x, whose presence was %v", h, m.want[h])
		}
		delete(m.want, h)
	}
	check(t, m.set.Maintain())
}

func (m *model) Clear(t *rapid.T) {
	part := rapid.IntRange(0, 1<<m.options.PartBits-1).Draw(t, "part")
	m.set.Clear(part)
	maps.DeleteFunc(m.want, func(h protocol.Hash, _ bool) bool { return h.Part(m.options.PartBits) == part })
	check(t, m.set.Maintain())
}

// BeginSave gives up any save that is under way.
func (m *model) BeginSave(*rapid.T) { m.save, m.saving = new(m.set.Save()), maps.Clone(m.want) }

func (m *model) FinishSave(t *rapid.T) {
	if m.save == nil {
		m.BeginSave(t)
	}
	m.cp, m.saved, m.save = finish(t, m.dir, *m.save), m.saving, nil
}

func (m *model) Reopen(t *rapid.T) {
	set, err := Open(m.dir, m.cp, m.options)
	check(t, err)
	m.set.Close()
	m.set, m.want, m.save = set, maps.Clone(m.saved), nil
	m.Read(t)
}

func (m *model) Read(t *rapid.T) {
	got, fresh := coins{}, empty(t, m.options)
	defer fresh.Close()
	for part := range 1 << m.options.PartBits {
		for _, h := range m.set.Part(part) {
			if got[h] || h.Part(m.options.PartBits) != part || !m.set.Has(&h) {
				t.Fatalf("part %d wrongly lists %x", part, h)
			}
			got[h] = fresh.Add(&h)
		}
	}
	if !maps.Equal(got, m.want) || m.set.Digest() != fresh.Digest() {
		t.Fatalf("read %d coins with digest %x, want %d with %x", len(got), m.set.Digest(), len(m.want), fresh.Digest())
	}
}

func (m *model) Check(t *rapid.T) {
	if m.set.Len() != int64(len(m.want)) {
		t.Fatalf("Len is %d, want %d", m.set.Len(), len(m.want))
	}
}

func empty(t failer, options Options) *Set {
	t.Helper()
	set, err := Open(nil, storage.Checkpoint{}, options)
	check(t, err)
	return set
}

func TestBehavesLikeAMapThroughSavesAndRestarts(t *testing.T) {
	series := []func(uint64) protocol.Hash{random, counter(0), counter(4), counter(28)}
	rapid.Check(t, func(t *rapid.T) {
		m := &model{dir: world.NewDisk(1).FS(), want: coins{}, saved: coins{}}
		m.series = series[rapid.IntRange(0, len(series)-1).Draw(t, "series")]
		m.options.PartBits = rapid.IntRange(0, 5).Draw(t, "part bits")
		m.options.JournalAllowanceBytes = rapid.SampledFrom([]int64{0, 1, 4 << 10, 100 << 10}).Draw(t, "allowance")
		m.set = empty(t, m.options)
		defer func() { m.set.Close() }()
		if rapid.Bool().Draw(t, "funded") {
			var err error
			first := m.hashes(t)
			m.cp, err = Create(m.dir, m.options, slices.Values(first))
			check(t, err)
			for _, h := range first {
				m.saved[h] = true
			}
			m.Reopen(t)
		}
		t.Repeat(rapid.StateMachineActions(m))
		m.Reopen(t)
	})
}
