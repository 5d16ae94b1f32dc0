package shard

import (
	"testing"
	"time"
)

func TestOrdersWaitOnlyForCoordinatorsThatAreDue(t *testing.T) {
	const ms = time.Millisecond
	var c company
	for _, step := range []struct {
		coordinator uint16
		at          time.Duration
		first       bool
		until       time.Duration
	}{
		{0, 1000 * ms, true, 0}, {1, 1001 * ms, true, 0}, // neither has a beat yet
		{0, 1020 * ms, true, 0}, {1, 1021 * ms, true, 0},
		{0, 1040 * ms, true, 1044 * ms}, {1, 1041 * ms, false, 0},
		{0, 1060 * ms, true, 1064 * ms}, {1, 1066 * ms, true, 0}, // one that is late does not wait for the next beat
		{0, 1080 * ms, true, 1084 * ms},
		{0, 1120 * ms, true, 0}, // the other has stopped
	} {
		if c.add(step.coordinator, step.at, step.first); c.awaitedUntil() != step.until {
			t.Errorf("orders at %v wait until %v, want %v", step.at, c.awaitedUntil(), step.until)
		}
	}
}
