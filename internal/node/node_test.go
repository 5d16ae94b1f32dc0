//go:build long || tooling

package node

import (
	"context"
	"log/slog"
	"strings"
	"testing"
	"time"

	"kestrel.example/kestrel/internal/ops/cluster"
	"kestrel.example/kestrel/internal/protocol"
)

// A validator has no data directory to name the genesis, and nor has a replica that has yet to run.
func TestNoNodeStartsWithAnEditedGenesis(t *testing.T) {
	plan := cluster.Plan{Layout: protocol.Layout{Validators: 1, Coordinators: 1, Shards: 1}, Nodes: map[protocol.Node]cluster.Endpoint{}}
	for i, node := range cluster.FirstNodes(plan.Layout) {
		endpoint := cluster.Endpoint{Host: "127.0.0.1", PeerPort: 31000 + i, AdminPort: 31100 + i}
		if node.Role == protocol.Validator {
			endpoint.APIPort = 31200 + i
		}
		plan.Nodes[node] = endpoint
	}
	for name, edit := range map[string]func(*cluster.Genesis){
		"threshold": func(g *cluster.Genesis) { g.IssuerThreshold++ },
		"window":    func(g *cluster.Genesis) { g.AdmissionWindowSeconds++ },
		"network":   func(g *cluster.Genesis) { g.Network[31]++ },
		"minted":    func(g *cluster.Genesis) { g.Minted++ },
	} {
		c, err := cluster.Create(t.TempDir(), plan)
		if err != nil {
			t.Fatal(err)
		}
		edit(&c.Genesis)
		for _, role := range []protocol.Role{protocol.Validator, protocol.Shard} {
			ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
			err := Run(ctx, Options{Cluster: c, Self: protocol.Node{Role: role}, Log: slog.New(slog.DiscardHandler)})
			if cancel(); err == nil || !strings.Contains(err.Error(), "the genesis in") {
				t.Errorf("a %s with another %s ended with %v", role, name, err)
			}
		}
	}
}
