package outcome

import (
	"encoding/binary"
	"maps"
	"math"
	"math/rand/v2"
	"testing"

	"pgregory.net/rapid"

	"kestrel.example/kestrel/internal/lab/world"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/replica/storage"
)

// random returns the nth of a series of tags that look like real ones.
func random(n uint64) (tag protocol.Tag) {
	source := rand.NewPCG(n, n*0x9e3779b97f4a7c15)
	binary.LittleEndian.PutUint64(tag[:], source.Uint64())
	binary.LittleEndian.PutUint64(tag[8:], source.Uint64())
	return tag
}

// counter returns a series of tags that differ only from an offset on.
func counter(offset int) func(uint64) protocol.Tag {
	return func(n uint64) (tag protocol.Tag) {
		binary.LittleEndian.PutUint32(tag[offset:], uint32(n))
		return tag
	}
}

// fate returns the answer of the nth payment.
func fate(n uint64) protocol.Answer { return answerOf(n%7 == 3) }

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

func open(t failer, dir storage.FS, cp storage.Checkpoint, bucketSeconds int64) *Store {
	t.Helper()
	return openWith(t, dir, cp, Options{BucketSeconds: bucketSeconds})
}

func openWith(t failer, dir storage.FS, cp storage.Checkpoint, options Options) *Store {
	t.Helper()
	s, err := Open(dir, cp, options)
	check(t, err)
	return s
}

// finish writes a save and removes the blobs that it supersedes, as a replica does.
func finish(t failer, dir storage.FS, save storage.Save) storage.Checkpoint {
	t.Helper()
	cp, err := save.Write(dir)
	check(t, err)
	save.Done()
	check(t, storage.SweepBlobs(dir, cp.Blobs))
	return cp
}

// ask returns what a client would be told, and 0 for no outcome.
func ask(s *Store, ref protocol.Ref) (protocol.Answer, error) {
	answer, where := s.Get(ref)
	switch where {
	case Pruned:
		return protocol.Pruned, nil
	case OnDisk:
		answer, _, err := s.Read(ref)()
		return answer, err
	}
	return answer, nil
}

type history struct {
	answers                 map[protocol.Ref]protocol.Answer
	sealBefore, pruneBefore int64
	digest                  uint64
}

func (h history) clone() history {
	h.answers = maps.Clone(h.answers)
	return h
}

// A model runs a store beside a map.
type model struct {
	dir     storage.FS
	options Options
	series  func(uint64) protocol.Tag
	store   *Store
	want    history

	save   *storage.Save
	saving history
	cp     storage.Checkpoint
	saved  history
}

// The nth payment expires at second n/perSecond + firstExpiry.
const perSecond, firstExpiry, lastExpiry = 300, -8, 12

func (m *model) ref(n uint64) protocol.Ref {
	return protocol.Ref{Tag: m.series(n), Expiry: int64(n/perSecond) + firstExpiry}
}

func (m *model) Put(t *rapid.T) {
	first := rapid.Uint64Range(0, (lastExpiry-firstExpiry)*perSecond).Draw(t, "first")
	for i := range rapid.SampledFrom([]uint64{1, 10, 240, 1500}).Draw(t, "count") {
		if ref := m.ref(first + i); ref.Expiry >= m.want.sealBefore {
			m.store.Prefetch([]protocol.Ref{ref})
			m.store.Put(ref, fate(first+i))
			m.want.answers[ref] = fate(first + i)
		}
	}
	m.want.digest = m.store.Digest()
}

func (m *model) Seal(t *rapid.T) {
	expiry := max(m.want.sealBefore, firstExpiry) + rapid.Int64Range(-1, 4).Draw(t, "step")
	m.store.SealBefore(expiry)
	m.want.sealBefore = max(m.want.sealBefore, expiry)
}

func (m *model) Prune(t *rapid.T) {
	expiry := max(m.want.pruneBefore, firstExpiry) + rapid.Int64Range(-1, 2).Draw(t, "step")
	m.store.PruneBefore(expiry)
	m.want.pruneBefore = max(m.want.pruneBefore, min(expiry, m.want.sealBefore))
}

// BeginSave gives up any save that is under way.
func (m *model) BeginSave(t *rapid.T) {
	m.save, m.saving = new(m.store.Save()), m.want.clone()
	if m.store.WantsSave() {
		t.Fatalf("a save is wanted just after one began")
	}
}

func (m *model) FinishSave(t *rapid.T) {
	if m.save == nil {
		m.BeginSave(t)
	}
	m.cp, m.saved, m.save = finish(t, m.dir, *m.save), m.saving, nil
}

// SaveOften gives volumes the time to be bound.
func (m *model) SaveOften(t *rapid.T) {
	for range 4 {
		m.FinishSave(t)
	}
}

// WriteInVain writes a save that never becomes the checkpoint.
func (m *model) WriteInVain(t *rapid.T) {
	_, err := m.store.Save().Write(m.dir)
	check(t, err)
	m.save = nil
}

func (m *model) Reopen(t *rapid.T) {
	m.store.Close()
	m.store, m.want, m.save = openWith(t, m.dir, m.cp, m.options), m.saved.clone(), nil
}

func (m *model) Check(t *rapid.T) {
	if m.store.Digest() != m.want.digest {
		t.Fatalf("the digest changed without a put")
	}
	const stride = 53
	for n := rapid.Uint64Range(0, stride).Draw(t, "sample"); m.ref(n).Expiry <= lastExpiry+5; n += stride {
		ref := m.ref(n)
		want := m.want.answers[ref]
		if ref.Expiry < m.want.pruneBefore {
			want = protocol.Pruned
		}
		if got, err := ask(m.store, ref); got != want || err != nil {
			t.Fatalf("payment %d has answer %d, %v; want %d", n, got, err, want)
		}
	}
}

func drawOptions(t *rapid.T) Options {
	return Options{
		BucketSeconds: rapid.Int64Range(1, 5).Draw(t, "bucket seconds"),
		VolumeBuckets: rapid.Int64Range(1, 8).Draw(t, "volume buckets"),
		VolumeBytes:   rapid.Int64Range(1, 30_000).Draw(t, "volume bytes"),
	}
}

func TestBehavesLikeAMapThroughSealsAndRestarts(t *testing.T) {
	series := []func(uint64) protocol.Tag{random, counter(0), counter(4), counter(12)}
	rapid.Check(t, func(t *rapid.T) {
		m := &model{dir: world.NewDisk(1).FS(), options: drawOptions(t)}
		m.series = series[rapid.IntRange(0, len(series)-1).Draw(t, "series")]
		m.saved = history{answers: map[protocol.Ref]protocol.Answer{}, sealBefore: math.MinInt64, pruneBefore: math.MinInt64}
		m.store, m.want = openWith(t, m.dir, m.cp, m.options), m.saved.clone()
		defer func() { m.store.Close() }()
		t.Repeat(rapid.StateMachineActions(m))
	})
}
