package coordinator

import (
	"log/slog"
	"slices"

	"kestrel.example/kestrel/internal/coordinator/outcome"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/replica/statemachine"
	"kestrel.example/kestrel/internal/replica/storage"
)

// A read is a question about a payment whose bucket is sealed.
type read struct {
	tag    protocol.Tag
	waiter waiter
	do     func() (protocol.Answer, storage.Blob, error)

	answer protocol.Answer
	blob   storage.Blob
	err    error
}

func (l *leader) readSealed(ref protocol.Ref, w waiter) {
	if len(l.reads) >= l.Limits.DiskReads {
		l.reply(w, ref.Tag, protocol.Overloaded)
		return
	}
	l.reads = append(l.reads, read{tag: ref.Tag, waiter: w, do: l.outcomes.Read(ref)})
}

// startReads hands the queued reads to one job, so that a flood of old
// questions can take no more than one core.
func (l *leader) startReads() {
	if l.reading || len(l.reads) == 0 {
		return
	}
	reads := l.reads
	l.reads, l.reading = nil, true
	l.out.Work = append(l.out.Work, statemachine.Work{
		Run: func() {
			for i := range reads {
				reads[i].answer, reads[i].blob, reads[i].err = reads[i].do()
			}
		},
		Done: func() {
			l.reading = false
			for _, r := range reads {
				l.reply(r.waiter, r.tag, l.answerFrom(r))
			}
		},
	})
}

// answerFrom turns a finished read into an answer. A sealed bucket gets no more
// outcomes, so a payment that is not in it expired without one.
func (l *leader) answerFrom(r read) protocol.Answer {
	switch {
	case r.err != nil:
		if !slices.Contains(l.out.Refetch, r.blob) {
			l.Log.Error("sealed outcomes are unreadable; fetching them from a peer", slog.Any("error", r.err))
			l.out.Refetch = append(l.out.Refetch, r.blob)
		}
		return protocol.Unavailable
	case r.answer == 0:
		return protocol.Expired
	}
	if outcome.IsVolume(r.blob) {
		l.Log.Debug("answered from a volume")
	}
	l.Log.Debug("answered from sealed outcomes")
	return r.answer
}
