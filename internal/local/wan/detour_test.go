package wan

import (
	"testing"
	"time"
)

func TestAThinDetourCarriesItsRateAndQueuesLikeARouter(t *testing.T) {
	fate, start, carried := Harm{BytesPerSecond: 250_000}.fates(), time.Now(), 0
	for sent := range 10_000 { // four times as much, for ten seconds
		now := start.Add(time.Duration(sent) * time.Millisecond)
		if due, leaves := fate(now, 1000); leaves {
			if carried++; due.Sub(now) > routerQueue+4*time.Millisecond {
				t.Fatalf("a packet waits for %v", due.Sub(now))
			}
		}
	}
	if carried < 2500 || carried > 2530 {
		t.Errorf("it carried %d packets", carried)
	}
}
