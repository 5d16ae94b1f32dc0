package coordinator

import (
	"errors"
	"log/slog"
	"slices"

	"kestrel.example/kestrel/internal/coordinator/outcome"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/replica/statemachine"
	"kestrel.example/kestrel/internal/replica/storage"
	"kestrel.example/kestrel/internal/replica/witness/guard"
)

const (
	// maxReaders bounds the cores that a flood of old questions can take. Each reads
	// about 400,000 outcomes a second from files that are cached.
	maxReaders = 3
	// readsPerJob lets answers flow while a long queue is worked off.
	readsPerJob = 1024
)

// A read is a question about a payment whose bucket is complete, and has usually been sealed into a file.
// Its answer needs no witness, because all that it reads is checked against a sum.
type read struct {
	ref    guard.Value[protocol.Ref]
	waiter waiter

	answer guard.Value[protocol.Answer]
	blob   storage.Blob
	err    error
}

func (in *intake) readSealed(ref protocol.Ref, w waiter) {
	queue := &in.reads
	if in.ledger.outcomes.InVolume(ref) {
		queue = &in.volumeReads
	}
	if len(*queue) >= in.Limits.DiskReads {
		in.reply(w, ref, protocol.Overloaded)
		return
	}
	*queue = append(*queue, read{ref: guard.Keep(ref), waiter: w, err: outcome.ErrChanged}) // until a search has reached it
}

// startReads hands the oldest reads to jobs. Volumes get only one, since they may be in an archive that is slow or hangs.
func (in *intake) startReads() {
	if in.readers < maxReaders && !in.readingVolumes && len(in.volumeReads) > 0 {
		in.readingVolumes = true
		in.startReader(&in.volumeReads, func() { in.readingVolumes = false })
	}
	for in.readers < maxReaders && len(in.reads) > 0 {
		in.startReader(&in.reads, func() {})
	}
}

func (in *intake) startReader(queue *[]read, done func()) {
	reads := (*queue)[:min(len(*queue), readsPerJob)]
	*queue, in.readers = (*queue)[len(reads):], in.readers+1
	refs := make([]protocol.Ref, len(reads))
	for i := range reads {
		refs[i] = reads[i].ref.Get()
	}
	search := in.ledger.outcomes.ReadAll(refs)
	in.out.Work = append(in.out.Work, statemachine.Work{
		Run: func() {
			search(func(i int, f outcome.Finding) {
				reads[i].answer, reads[i].blob, reads[i].err = guard.Keep(f.Answer), f.Blob, f.Err
			})
		},
		Done: func() {
			in.readers--
			done()
			for i := range reads {
				in.reply(reads[i].waiter, reads[i].ref.Get(), in.answerFrom(&reads[i]))
			}
		},
	})
}

// answerFrom turns a finished read into an answer. A sealed bucket gets no more
// outcomes, so a payment that is not in it expired without one.
func (in *intake) answerFrom(r *read) protocol.Answer {
	switch {
	case errors.Is(r.err, outcome.ErrChanged):
		in.out.Wrong = r.err
		return protocol.Unavailable
	case errors.Is(r.err, storage.ErrAway):
		return protocol.Unavailable
	case r.err != nil:
		// A save may have bound the file into a volume and removed it, which is no damage.
		if in.ledger.outcomes.Holds(r.blob) && !slices.Contains(in.out.Refetch, r.blob) {
			in.Log.Error("sealed outcomes are unreadable; fetching them from a peer", slog.Any("error", r.err))
			in.out.Refetch = append(in.out.Refetch, r.blob)
		}
		return protocol.Unavailable
	case r.answer.Get() == 0:
		return protocol.Expired
	}
	if outcome.IsVolume(r.blob) {
		in.Log.Debug("answered from a volume")
	}
	in.Log.Debug("answered from sealed outcomes")
	return r.answer.Get()
}
