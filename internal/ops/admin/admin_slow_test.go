//go:build long || tooling

package admin

import (
	"context"
	"net"
	"net/netip"
	"testing"
	"time"

	"kestrel.example/kestrel/internal/ops/cluster"
	"kestrel.example/kestrel/internal/protocol"
)

func TestGatherLeavesOutSilentAndMistakenNodes(t *testing.T) {
	hung := must(net.Listen("tcp", "127.0.0.1:0"))
	defer hung.Close()
	c := &cluster.Cluster{Genesis: cluster.Genesis{Shards: 1}, Nodes: map[protocol.Node]cluster.Endpoint{}}
	answering := serve(t, true) // which is the right address for one node only
	for site, address := range []string{hung.Addr().String(), answering, answering, answering, answering} {
		c.Nodes[self.At(protocol.Site(site))] = cluster.Endpoint{Host: "127.0.0.1", AdminPort: int(netip.MustParseAddrPort(address).Port())}
	}
	client := NewClient(c, must(authority.Issue(protocol.Operator, "caller")))
	defer client.Close()
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
	defer cancel()
	if got := client.Gather(ctx); len(got) != 1 || got[0].Node != self || got[0].Shard.Coins != 7 {
		t.Errorf("got %+v", got)
	}
}
