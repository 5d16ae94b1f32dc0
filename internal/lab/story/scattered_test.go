package story

import (
	"testing"
	"time"

	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/validator/audit"
	"kestrel.example/kestrel/internal/validator/dispatch"
)

// Only site e has both a validator and a replica of the first shard, so every audit has to give up on several readers.
func TestAnAuditThatHasWaitedItsTurnIsNotMuchSlowerForIt(t *testing.T) {
	r := newCluster(t)
	for _, node := range []protocol.Node{{Role: protocol.Shard}, {Role: protocol.Shard, Site: 1}, validator.At(2), validator.At(3)} {
		r.Host(node).Kill()
	}
	r.World.Run(3 * time.Second)
	var first time.Duration
	other := r.Host(validator.At(4))
	other.Do(func() {
		other.Process().(*dispatch.Dispatcher).Audit(func(result audit.Result, _ error) { first = result.Took })
	})
	r.World.Run(time.Second)
	began := r.Now()
	if !r.balanced() || r.Now()-began > 3*first {
		t.Errorf("the first audit took %s, and the next %s with its wait", first, r.Now()-began)
	}
}

func TestAnAuditEndsAtASiteThatIsFarFromTheRest(t *testing.T) {
	r := newCluster(t)
	far, near := validator.At(2), r.Latency
	r.Latency = func(from, to protocol.Node) time.Duration {
		if (from.Site == far.Site) != (to.Site == far.Site) {
			return 900 * time.Millisecond
		}
		return near(from, to)
	}
	r.World.Run(10 * time.Second)
	host, ended := r.Host(far), false
	host.Do(func() {
		host.Process().(*dispatch.Dispatcher).Audit(func(result audit.Result, err error) {
			if ended = true; err != nil || !result.Balanced() {
				t.Errorf("it found %+v: %v", result, err)
			}
		})
	})
	if !r.RunUntil(time.Minute, func() bool { return ended }) {
		t.Error("it has not ended")
	}
}
