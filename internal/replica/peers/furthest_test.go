package peers

import (
	"testing"
	"time"
)

// The original may yet take its copy's place, and must not then be told that its disk has gone back.
func TestAnUnprovenReplicasProgressIsNotHeldAgainstItsIdentity(t *testing.T) {
	v := NewTable(FoundingID(0), 1)
	v.Now = time.Second
	original, restored := from(7, 0, 800*ms, 0), from(9, 0, 900*ms, 0)
	original.Applied = 10
	restored.Applied, restored.Recovering = 20, true
	v.Hear(original, 0)
	if told := v.heartbeatFor(v.Hear(restored, 0), Heartbeat{}, nil).Furthest.Index; told != original.Applied {
		t.Errorf("the site is told that it had reached %d, but the original stopped at %d", told, original.Applied)
	}
}
