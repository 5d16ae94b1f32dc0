//go:build long || tooling

package sender

import (
	"fmt"
	"testing"
	"time"

	"kestrel.example/kestrel/api"
)

// docs/guarantees.md: a client that keeps sending a payment in doubt has its final answer within 30 s of a majority's return.
// Those are a client's oldest payments, so they must not have to wait for the backlog that came after them.
// The provider is an ordinary one, whose part of the cluster is 1.6 times its load.
func TestPaymentsInDoubtAreAnsweredWithinThirtySecondsOfALongOutage(t *testing.T) {
	const outage, promised = time.Minute, 30 * time.Second
	for _, perSecond := range []int{1000, 2000} {
		t.Run(fmt.Sprint(perSecond, " a second"), func(t *testing.T) {
			m := newModel()
			m.run(time.Second, perSecond, ordinary)
			end := m.clock + outage
			m.judge = func(string, []byte) api.Reason {
				switch {
				case m.clock < end-10*time.Second:
					return unavailable
				case m.clock < end: // the coordinators are back before the shards
					return stalled
				}
				return settled
			}
			inDoubt := unlucky
			m.run(200*time.Millisecond, perSecond, inDoubt)
			m.run(end-m.clock, perSecond, ordinary)
			m.workTime = time.Second / time.Duration(perSecond*8/5)
			m.run(2*time.Minute, perSecond, ordinary)
			m.run(10*time.Second, 0)
			_, at := m.worst(t, inDoubt)
			t.Logf("the last was answered %v after the outage", at-end)
			if at-end > promised {
				t.Errorf("%v is promised", promised)
			}
		})
	}
}
