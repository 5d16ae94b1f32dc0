//go:build long && findings

package story

import (
	"testing"
	"time"

	"kestrel.example/kestrel/internal/protocol"
)

// Bug 180. Every frame takes one to two seconds, and each group loses its leader just after a payment is sent.
func TestDoubtEndsInTimeThoughASlowClusterLosesItsLeaders(t *testing.T) {
	const promised = 30 * time.Second
	r := newGatheredCluster(t)
	r.delayLinks()
	r.World.Run(promised)
	for _, node := range layout.Nodes(protocol.Coordinator, protocol.Shard) {
		if r.member(node).Leads() {
			r.After(2*time.Second, r.Host(node).Kill)
		}
	}
	if answer, took := r.insist(r.coins[1:2], coins{r.coin(100)}, 4*promised); answer != protocol.Confirmed || took > promised {
		t.Errorf("after %v the payment has the answer %d", took, answer)
	}
}
