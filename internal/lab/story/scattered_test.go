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
