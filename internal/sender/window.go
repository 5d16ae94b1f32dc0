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
		bytes += t.batches[0].bytes
		took := now - t.batches[0].sent
		if t.roundTrip == 0 || took < t.roundTrip {
			t.roundTrip = took
		}
	}
	t.bytes -= bytes
	return bytes
}

// A window bounds the bytes that are on their way to all validators together.
//
// The provider's own link is in every path. If more were put on it than it can carry, every
// validator would look slow, and payments would be sent again over the same full link. So the
// window is the most that has lately been delivered in a round trip plus [lateAfter]. While the link
// has room, that grows much as TCP's does. Once it is full, nothing waits on it long enough to be moved.
type window struct {
	delivered float64 // bytes, forgotten over that time
	size      float64 // the peak of delivered, forgotten over pathMemory
	room      int     // for the rest of this tick
	nextWarm  time.Duration
}

// measure renews the room. If far less is being delivered than the link has shown that it can carry,
// then what waits for a validator that lags is that validator's trouble, and does not count.
func (w *window) measure(r *router, elapsed time.Duration, least int) {
	var roundTrip time.Duration
	onTheirWay, linkIsBusy := 0, w.delivered > w.size/2
	for _, s := range r.streams {
		if s.transit.bytes > 0 && (r.excess(s) <= tolerance || linkIsBusy && s.canSend(r.now)) {
			onTheirWay, roundTrip = onTheirWay+s.transit.bytes, max(roundTrip, s.transit.roundTrip)
		}
	}
	w.size = max(w.size*math.Exp(-elapsed.Seconds()/pathMemory.Seconds()), w.delivered)
	w.delivered *= math.Exp(-elapsed.Seconds() / (roundTrip + lateAfter).Seconds())
	w.room = max(int(w.size), least) - onTheirWay
}

// batchBytes bounds a batch. None of a batch counts as delivered until all of it is, so a window must hold many.
func (w *window) batchBytes(most int) int {
	const batchesInWindow = 16
	return min(most, max(int(w.size), most)/batchesInWindow)
}

// warm sends padding on one spare stream that has had none, if the provider is busy and nothing is amiss.
// A new connection takes several round trips to reach its speed, which a failover cannot spare.
func (w *window) warm(r *router, batchBytes int) {
	padding := batchBytes / 2
	if r.now < w.nextWarm || r.now <= r.probeUntil || w.size < float64(batchBytes) || w.room < padding {
		return
	}
	w.nextWarm = r.now + lateAfter
	for _, s := range r.streams {
		if !s.record.home && !s.padded && s.canSend(r.now) {
			s.padded = true
			s.link.Send(&api.SubmitStreamRequest{Padding: make([]byte, padding)})
			return
		}
	}
}
