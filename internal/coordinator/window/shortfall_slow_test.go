//go:build long || tooling

package window

import (
	"testing"
	"time"
)

func TestNobodyIsBlamedForOverloadOrForASilentShard(t *testing.T) {
	silent := quietRig(20_000, 25_000)
	silent.offer(40_000, 2*time.Second) // so that its path is full
	silent.roundTrips[1] = time.Hour
	if took := silent.blamedAfter(20_000, time.Minute); took < time.Minute {
		t.Errorf("beside a silent shard the group fell short after %v", took)
	}
	for range time.Minute / tick { // as if other groups kept the link full
		silent.freeAt = max(silent.freeAt, silent.now+10*tick)
		if silent.offer(20_000, tick); silent.senders[0].Short() {
			t.Fatal("beside a silent shard, on a full link, the group fell short")
		}
	}
	if took := quietRig(25_000, 25_000).blamedAfter(70_000, 20*time.Second); took < 20*time.Second {
		t.Errorf("under overload the group fell short after %v", took)
	}
}
