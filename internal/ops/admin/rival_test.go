package admin

import (
	"testing"
	"time"

	"kestrel.example/kestrel/internal/ops/cluster"
	"kestrel.example/kestrel/internal/protocol"
)

// Two operators have founded the same epoch. One node at site a has the first's map, and another there has neither. At site b, no node has either.
func TestASiteWhereANodeKeepsARivalMapHasNotTakenTheNewOne(t *testing.T) {
	b := newBed(t)
	keys, old := must(cluster.ReadOffline(b.cluster.OfflineDir(), b.cluster)), b.cluster.Map()
	rival, first := must(old.Refound(old.Nodes, time.Unix(1, 0))), must(old.Refound(old.Nodes, time.Unix(2, 0)))
	must(0, keys.SignFirst(b.cluster, rival))
	must(0, keys.SignFirst(b.cluster, first))
	for _, l := range b.listeners {
		l.Close()
	}
	operator := b.operator()
	operator.cluster.Adopt(first)
	for _, node := range []protocol.Node{{Role: protocol.Validator}, {Role: protocol.Shard}, {Role: protocol.Shard, Site: 1}} {
		c := b.client(b.credential(node, 0))
		if node.Role == protocol.Validator {
			c.cluster.Adopt(rival)
		}
		b.serveAs(c, operator)
	}
	// On a busy machine an answer may come too late, which says nothing either way.
	for deadline := time.Now().Add(30 * time.Second); ; {
		time.Sleep(retryPause)
		if sites := operator.Spread(t.Context()); sites == protocol.SetOf(1) {
			break
		} else if time.Now().After(deadline) {
			t.Fatalf("%d sites are said to have taken it", sites.Len())
		}
	}
}
