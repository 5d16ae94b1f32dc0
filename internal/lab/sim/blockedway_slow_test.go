//go:build long || tooling

package sim

import (
	"testing"
	"time"

	"kestrel.example/kestrel/internal/clustermap"
	"kestrel.example/kestrel/internal/protocol"
)

// Bug 130. Two shards at one site cannot reach each other, so the first chunk of every move is lost, and is repeated by another way.
// The wait for that repeat must not pass for a slow network, or each move would double the next one's timeouts.
func TestABlockedWayLengthensNoTimeoutOfAMove(t *testing.T) {
	d := newDrama(t, 1, func(p *plan) { p.layout.Shards, p.layout.PartBits = 2, 6 })
	d.Cut(func(from, to protocol.Node) bool {
		return from.Role == protocol.Shard && to.Role == protocol.Shard && from.Group != to.Group && from.Site == to.Site
	})
	d.changer.(*operator).send(clustermap.Command{Verb: clustermap.Remove, Role: protocol.Shard, Group: 1, Token: "drain", Caller: anOperator})
	d.expect("begin the drain", patience, func() bool { return len(d.keeper.latest.UnderWay()) > 0 })
	began := d.Now()
	d.expect("finish the drain", 2*time.Minute, func() bool { return len(d.keeper.latest.UnderWay()) == 0 })
	t.Log("it took", d.Now()-began)
}
