package sender

import (
	"math"
	"time"

	"kestrel.example/kestrel/api"
)

// A transit holds the batches that one stream has sent and its validator has not yet read.
type transit struct {
	batches   []sentBatch
	bytes     int
	roundTrip time.Duration // the least time in which it has learnt that a batch was read, or 0
	readAt    time.Duration // when it last learnt that
	readSent  time.Duration // and when that batch was sent
}

type sentBatch struct {
	end   uint64 // the number after its last copy's
	bytes int
	sent  time.Duration
}

func (t *transit) add(now time.Duration, end uint64, bytes int) {
	t.batches, t.bytes = append(t.batches, sentBatch{end, bytes, now}), t.bytes+bytes
}

// arrived notes that the validator has read so many copies, and returns the bytes that this is news of.
// The count is not kept, so one that is too large says nothing of later batches.
func (t *transit) arrived(now time.Duration, copies uint64) (bytes int) {
	for ; len(t.batches) > 0 && t.batches[0].end <= copies; t.batches = t.batches[1:] {
		bytes, t.readAt = bytes+t.batches[0].bytes, now
		t.readSent = t.batches[0].sent
		took := now - t.batches[0].sent
		if t.roundTrip == 0 || took < t.roundTrip {
			t.roundTrip = took
		}
	}
	t.bytes -= bytes
	return bytes
}

// delay returns how much longer than its quickest the validator has taken over the oldest batch that it has yet to read.
func (t *transit) delay(now time.Duration) time.Duration {
	if len(t.batches) == 0 {
		return 0
	}
	return max(now-t.batches[0].sent-t.roundTrip, 0)
}

// overdue returns by how long the validator is overdue in reading its next batch, over the slowest link
// that a window allows for. It has [Probation] to spare, since one that is short of cores reads slowly too.
func (t *transit) overdue(now time.Duration) time.Duration {
	if len(t.batches) == 0 {
		return 0
	}
	return now - t.due() - Probation
}

// due returns when the next batch will have crossed that link.
func (t *transit) due() time.Duration {
	next := t.batches[0]
	return max(next.sent, t.readAt) + lateAfter*time.Duration(next.bytes)/time.Duration(LeastWindowBytes)
}

// A window holds so many batches. None of a batch counts as delivered until all of it is, so that must be many.
const batchesInWindow = 16

// LeastWindowBytes is the smallest window of a real client. It fills a link of about 50 kB a second.
const LeastWindowBytes = 16 << 10

// A window bounds the bytes that are on their way to all validators together.
//
// The provider's own link is in every path. If more were put on it than it can carry, every
// validator would look slow, and payments would be sent again over the same full link. So the
// window is the most that has lately been delivered in a round trip plus [lateAfter]. While the link
// has room, that grows much as TCP's does. Once it is full, nothing waits on it long enough to be moved.
//
// A provider that has sent little has not shown what its link can carry. So its window begins with a guess,
// [Limits.BatchBytes]. That is seconds of a small link, and is given up once batches are seen to queue.
type window struct {
	delivered float64       // bytes, forgotten over that time
	size      float64       // the peak of delivered, forgotten over pathMemory
	bytes     int           // that may be on their way: size, or the guess
	room      int           // for the rest of this tick
	fullUntil time.Duration // the link has lately had a queue, or been used to the full since
	nextWarm  time.Duration
}

// measure renews the room. If far less is being delivered than the link has shown that it can carry,
// then what waits for a validator that lags is that validator's trouble, and does not count.
func (w *window) measure(r *router, elapsed time.Duration, guess int) {
	var roundTrip time.Duration
	onTheirWay, linkIsBusy := 0, w.delivered > w.size/2
	full := r.now < w.fullUntil && w.room <= 0
	for _, s := range r.streams {
		if t := &s.transit; t.bytes > 0 && s.inTouch(r.now) && (r.excess(s) <= tolerance || linkIsBusy && s.link.HasRoom()) {
			onTheirWay, roundTrip = onTheirWay+t.bytes, max(roundTrip, t.roundTrip)
			full = full || r.now-t.batches[0].sent > t.roundTrip+2*lateAfter
		}
	}
	if full {
		w.fullUntil = r.now + pathMemory
	}
	if r.now < w.fullUntil {
		guess = max(guess/batchesInWindow, 1)
	}
	w.size = max(w.size*math.Exp(-elapsed.Seconds()/pathMemory.Seconds()), w.delivered)
	w.delivered *= math.Exp(-elapsed.Seconds() / (roundTrip + lateAfter).Seconds())
	w.bytes = max(int(w.size), guess)
	w.room = w.bytes - onTheirWay
}

// batchBytes bounds a batch.
func (w *window) batchBytes(most int) int { return min(most, max(w.bytes/batchesInWindow, 1)) }

// forQuestions returns how many bytes of questions may be under way. That is what the
// payments have left, or a quarter of the window, so that a backlog does not shut them out.
func (w *window) forQuestions() int { return max(w.room, w.bytes/4, 1) }

// warm sends padding on one spare stream that has had none, if the provider is busy and nothing is amiss.
// A new connection takes several round trips to reach its speed, which a failover cannot spare.
func (w *window) warm(r *router, batchBytes int) {
	padding := batchBytes / 2
	if r.now < w.nextWarm || r.amiss() || w.size < float64(batchBytes) || w.room < padding {
		return
	}
	w.nextWarm = r.now + lateAfter/2
	for _, s := range r.streams {
		if !s.record.home && !s.padded && s.canSend(r.now) {
			s.padded = true
			s.link.Send(&api.SubmitStreamRequest{Padding: make([]byte, padding)})
			return
		}
	}
}
