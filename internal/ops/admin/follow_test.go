package admin

import (
	"context"
	"errors"
	"net"
	"testing"
	"testing/synctest"

	"kestrel.example/kestrel/internal/ops/cluster"
	"kestrel.example/kestrel/internal/protocol"
)

// Any one group may be all that the node can reach.
func TestANodeThatReachesNoAdminPortAsksEveryOtherGroupInTurn(t *testing.T) {
	layout := protocol.Layout{Validators: 1, Coordinators: 4, Shards: 3, PartBits: 4}
	var hosts []cluster.Host
	for site := range protocol.Site(protocol.Sites) {
		hosts = append(hosts, cluster.Host{Site: site, Name: "127.0.0.1"})
	}
	c := must(cluster.Create(t.TempDir(), cluster.Plan{Layout: layout, Nodes: must(cluster.Place(layout, hosts, 1))}))
	for asker, other := range map[protocol.Role]protocol.Role{
		protocol.Validator: protocol.Coordinator, protocol.Shard: protocol.Coordinator, protocol.Coordinator: protocol.Shard,
	} {
		credential := must(c.NodeCredential(protocol.Node{Role: asker}))
		synctest.Test(t, func(t *testing.T) {
			client, asked := NewClient(c, credential), map[protocol.Node]bool{}
			client.dial = func(context.Context, string, string) (net.Conn, error) { return nil, errors.New("blocked") }
			client.AskPeer = func(peer protocol.Node) { asked[peer] = true }
			// A node tries one other site's admin port in each round, and then asks one group there in each.
			ctx, cancel := context.WithTimeout(t.Context(), (protocol.Sites+4)*PollInterval)
			defer cancel()
			client.Follow(ctx, func(err error) { t.Error(err) })
			for _, peer := range c.NodesOf(other) {
				if !asked[peer] {
					t.Errorf("a %s never asks %s", asker, peer)
				}
			}
		})
	}
}
