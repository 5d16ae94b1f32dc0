package cluster

import (
	"net"
	"testing"

	"kestrel.example/kestrel/internal/protocol"
)

func TestOnlyAConnectionWithinASiteGoesRoundTheDelayLine(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	node, port := protocol.Node{Role: protocol.Shard, Site: 2}, listener.Addr().(*net.TCPAddr).Port
	c := &Cluster{Shaper: DelayLineBetweenSites, Nodes: map[protocol.Node]Endpoint{node: {Host: "127.0.0.1", PeerPort: port}}}
	conn, err := c.Dialer(node.Site)(t.Context(), "tcp", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	if _, port, _ := net.SplitHostPort(listener.Addr().String()); c.listensAt(1, port) || c.listensAt(node.Site, "1") {
		t.Error("another site's connection, or one to an unknown port, would go round it too")
	}
}
