//go:build long || tooling

package story

import (
	"testing"
	"time"

	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/validator/audit"
	"kestrel.example/kestrel/internal/validator/dispatch"
)

func TestAnAuditEndsThoughRoundTripsTakeSeconds(t *testing.T) {
	r := newCluster(t)
	r.Latency = func(from, to protocol.Node) time.Duration {
		if from.Site == to.Site {
			return time.Millisecond
		}
		return 1900 * time.Millisecond
	}
	r.World.Run(time.Minute)
	for site := range protocol.Site(protocol.Sites) { // one of them is beside the coordinator's leader
		host, ended := r.Host(validator.At(site)), false
		host.Do(func() {
			host.Process().(*dispatch.Dispatcher).Audit(func(result audit.Result, err error) {
				if ended = true; err != nil || !result.Balanced() {
					t.Errorf("site %s found %+v, %v", site, result, err)
				}
			})
		})
		if !r.RunUntil(time.Minute, func() bool { return ended }) {
			t.Fatalf("site %s got no reply", site)
		}
	}
}
