package shard

import (
	"testing"
	"time"

	"kestrel.example/kestrel/internal/protocol"
)

// Bug 471. A flood of look-ups keeps the window full, and an entry takes a round trip and its time on the link.
func TestLookUpsKeepTheLogsQueueShortOnAnyLink(t *testing.T) {
	const trip, lateness = 60 * time.Millisecond, 150 * time.Millisecond
	for _, bytesPerSecond := range []int{1 << 20, 4 << 20, 100 << 20} {
		w := soughtWindow{roundTrip: 100 * time.Millisecond}
		for entry := 1; entry < 20; entry++ {
			queue := time.Duration(4*w.size()*protocol.HashBytes) * time.Second / time.Duration(bytesPerSecond)
			if queue > lateness {
				t.Fatalf("at %d bytes a second, entry %d queued for %v", bytesPerSecond, entry, queue)
			}
			w.timed, w.timedAt, w.full, w.now = entry, w.now, true, w.now+trip+queue
			w.applied(entry)
		}
		if wide := bytesPerSecond == 100<<20; wide != (w.size() == maxSoughtHashes) {
			t.Errorf("at %d bytes a second the window is %d hashes", bytesPerSecond, w.size())
		}
	}
}
