package gateway

import (
	"time"

	"kestrel.example/kestrel/internal/base/pace"
	"kestrel.example/kestrel/internal/protocol"
)

const (
	// busyBytesPerSecond is the load from which a cluster is busy: about 40,000 purchases a
	// second. It stays so down to three quarters of that, so that validators seldom differ.
	busyBytesPerSecond = 16 << 20
	// loadPeriod is the time over which the load is measured.
	loadPeriod = 250 * time.Millisecond
)

// An interval is the time between batches that are not full. It is short while this
// validator has its share of a busy cluster's load; see [pace.BatchIntervals].
type interval struct {
	short, long time.Duration
	validators  int

	busy  bool
	since time.Time
	bytes int // in the batches since then
}

func newInterval(layout protocol.Layout) interval {
	short, long := pace.BatchIntervals(layout.Shards)
	return interval{short: short, long: long, validators: layout.Validators * protocol.Sites}
}

// count notes a batch.
func (i *interval) count(now time.Time, bytes int) {
	i.bytes += bytes
	if elapsed := now.Sub(i.since); elapsed >= loadPeriod {
		load := float64(i.bytes*i.validators) / elapsed.Seconds() / busyBytesPerSecond
		i.busy, i.since, i.bytes = load >= 1 || i.busy && load >= 0.75, now, 0
	}
}

func (i *interval) length() time.Duration {
	if i.busy {
		return i.short
	}
	return i.long
}
