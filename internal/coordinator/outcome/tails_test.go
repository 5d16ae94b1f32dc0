package outcome

import (
	"testing"

	"kestrel.example/kestrel/internal/lab/world"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/replica/storage"
)

// The bucket is that of a finalise, so its first outcomes have no tails.
func TestAnOutcomeIsGivenForItsOwnTailAlone(t *testing.T) {
	const outcomes, short = 3000, 500
	dir := world.NewDisk(1).FS()
	options := Options{BucketSeconds: 1, VolumeBuckets: 2}
	s, err := Open(dir, storage.Checkpoint{}, options)
	check(t, err)
	reopen := func() {
		cp := finish(t, dir, s.Save())
		s.Close()
		s, err = Open(dir, cp, options)
		check(t, err)
	}
	expect := func(where string) {
		for n := range uint64(outcomes) {
			for i, tail := range []protocol.Tail{{}, protocol.Tail(random(n + outcomes)), {1}} {
				want := fate(n)
				if i == 2 && n >= short {
					want = 0
				}
				if got, err := ask(s, protocol.Ref{Tag: random(n), Tail: tail}); got != want || err != nil {
					t.Fatalf("%s, payment %d with tail %d has answer %d, %v; want %d", where, n, i, got, err, want)
				}
			}
		}
	}
	for n := range uint64(short) {
		s.Put(protocol.Ref{Tag: random(n)}, fate(n))
	}
	reopen()
	for n := uint64(short); n < outcomes; n++ {
		s.Put(protocol.Ref{Tag: random(n), Tail: protocol.Tail(random(n + outcomes))}, fate(n))
	}
	expect("in memory")
	reopen()
	expect("from the journal")
	s.SealBefore(1)
	if answer, _, err := s.Read(protocol.Ref{Tag: random(short), Tail: protocol.Tail{1}})(); answer != 0 || err != nil {
		t.Errorf("in a complete bucket, another tail has answer %d, %v", answer, err)
	}
	reopen()
	expect("sealed")
	for s.SealBefore(2); !s.InVolume(protocol.Ref{}); {
		finish(t, dir, s.Save())
	}
	expect("in a volume")
	s.Close()
}

func TestDigestsCoverTails(t *testing.T) {
	var digests, shapes [2]uint64
	for i := range digests {
		s := filled(t, nil, 1, 0)
		s.Put(protocol.Ref{Tail: protocol.Tail{1, byte(i)}}, protocol.Confirmed)
		digests[i], shapes[i] = s.Digest(), s.Shape()[2]
	}
	if digests[0] == digests[1] || shapes[0] == shapes[1] {
		t.Errorf("two tails give the digests %x, and the shapes %x", digests, shapes)
	}
}
