//go:build long || tooling

package cluster

import (
	"testing"
	"testing/synctest"

	"kestrel.example/kestrel/internal/protocol"
)

func TestReplicaIsNotMovedToAnotherSitesHostUnderAnotherName(t *testing.T) {
	for _, test := range []struct {
		founded, to string
		refused     bool
	}{
		{"a1 b1 c1 d1 e1", "alias-of-d1", true},
		{"a1 b1 c1 d1 e1", "10.0.4.1", true},
		{"a1 b1 c1 d1 e1", "2001:DB8:0::4", true},
		{"a1 b1 c1 d1 e1", "also-d1", true},
		{"a1 b1 c1 10.0.4.1 e1", "d1", true},
		{"a1 b1 c1 d1 silent", "alias-of-d1", true},
		{"a1 b1 c1 d1 e1", "alias-of-b1", false},
		{"a1 b1 c1 d1 e1", "new", false},
		{"a1 b1 c1 d1 unknown", "unknown-too", false},
		{"a1 b1 c1 d1 e1", "silent", false},
		// These are trials.
		{"d1 d1 d1 d1 d1", "alias-of-d1", false},
		{"127.0.0.1 127.0.0.2 127.0.0.3 127.0.0.4 127.0.0.5", "localhost", false},
	} {
		synctest.Test(t, func(t *testing.T) {
			c, node := foundedOn(t, test.founded), protocol.Node{Role: protocol.Shard, Site: 1}
			if _, err := c.PlaceMore(c.Map(), []protocol.Node{node}, []Host{{Site: node.Site, Name: test.to}}, 0); (err != nil) != test.refused {
				t.Errorf("a move of %s to %s, in a cluster on %s, gives the error %v", node, test.to, test.founded, err)
			}
		})
	}
}
