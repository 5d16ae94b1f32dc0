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

// Bug 1540.
func TestACopyOfAWaitingLookUpTakesNoRoomInTheLog(t *testing.T) {
	ls := lookups{common: &common{Config: Config{Limits: Limits{LookupHashes: 100}}}, untold: map[lookupName]bool{}}
	listed := func(number int) []protocol.Hash {
		var e entry
		ls.listSought(&e, nil, number)
		return e.sought
	}
	first := protocol.Node{Role: protocol.Validator}
	question := &protocol.Lookup{ID: 7, Hashes: []protocol.Hash{{1}}}
	for _, from := range []protocol.Node{first, first, first.At(1), first} {
		ls.receive(0, from, question, 1)
	}
	if sought := listed(1); len(sought) != 2 {
		t.Errorf("two validators' look-ups of one coin are listed %d times", len(sought))
	}
	late := lookupTimeout + time.Second
	ls.expire(late)
	ls.receive(late, first, question, 2)
	if sought := listed(2); len(sought) != 1 {
		t.Errorf("a copy of a look-up that was given up is listed %d times", len(sought))
	}
}
