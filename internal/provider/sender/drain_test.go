package sender

import (
	"testing"
	"time"

	"kestrel.example/kestrel/api"
)

// A tenth of the payments are refused for three seconds. That leaves less than a third
// of a second's traffic, and the cluster then has room for everything.
func TestASmallBacklogIsNotSpreadOverFiveSeconds(t *testing.T) {
	m := newModel()
	m.run(5*time.Second, 20_000, ordinary)
	end := m.clock + 3*time.Second
	m.judge = func(_ string, raw []byte) api.Reason {
		if raw[0] == unlucky[0] && m.clock < end {
			return api.Reason_REASON_OVERLOADED
		}
		return settled
	}
	tenth := [][]byte{unlucky, ordinary, ordinary, ordinary, ordinary, ordinary, ordinary, ordinary, ordinary, ordinary}
	m.run(end-m.clock, 2000, tenth...)
	m.run(8*time.Second, 20_000, ordinary)
	m.run(time.Second, 0)
	_, last := m.worst(t, unlucky)
	t.Logf("the backlog was gone %v after the last refusal", last-end)
	if last-end > time.Second {
		t.Error("that is over a second")
	}
}
