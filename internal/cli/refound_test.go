//go:build long || race

package cli

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"testing"
	"time"

	"kestrel.example/kestrel/internal/clustermap"
	"kestrel.example/kestrel/internal/ops/cluster"
	"kestrel.example/kestrel/internal/ops/pki"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/protocol/health"
)

// The test stands in for one node. When the command already has the newest map, and so is asking for the last time,
// it lets the others answer, and then tries to revoke something.
func TestFoundingTheMapAgainTakesBackNoRevocationThatWasConfirmed(t *testing.T) {
	c, _ := startQuiet(t, cluster.Plan{Layout: smallest})
	slow := nodeNamed("validator-0-e")
	operator, operatorsSerial := c.secondOperator()
	c.check(c.AwaitMap(c.ctx))
	c.Kill(slow)
	credential, err := c.Config.NodeCredential(slow)
	c.check(err)
	at := c.Config.Endpoint(slow)
	port, err := at.Listen(at.AdminPort)
	c.check(err)
	var mu sync.Mutex
	var confirmed []string
	server := &http.Server{TLSConfig: credential.ServerConfig(), Handler: http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		id, _ := pki.Peer(r.TLS)
		byCommand := id.Role == protocol.Operator && id.Serial != operatorsSerial || id.Generation > 0
		if !byCommand || r.Method != http.MethodGet || r.URL.Path != "/map" {
			return
		}
		time.Sleep(300 * time.Millisecond)
		mu.Lock()
		defer mu.Unlock()
		ctx, cancel := context.WithTimeout(c.ctx, 2*time.Second)
		defer cancel()
		if m, _ := operator.Latest(ctx); r.FormValue("after") == fmt.Sprint(m.Version) {
			serial := fmt.Sprint("abc", len(confirmed))
			if _, err := operator.Change(ctx, clustermap.Command{Verb: clustermap.Revoke, Serial: serial}); err == nil {
				confirmed = append(confirmed, serial)
			}
		}
	})}
	go server.ServeTLS(port, "", "")
	defer server.Close()

	c.run(fmt.Sprintf("change refound-map --out %s --base-port %d", c.Config.Dir(), c.SparePort()))
	var refounded *clustermap.Map
	c.await("a shard has saved the new map", func() bool {
		m, err := c.Config.ReadMap(nodeNamed("shard-0-a"))
		refounded = m
		return err == nil && m.Epoch() == 1
	})
	mu.Lock()
	defer mu.Unlock()
	t.Log("confirmed:", confirmed)
	for _, serial := range confirmed {
		if !slices.Contains(refounded.Revoked, serial) {
			t.Errorf("the revocation of %s was confirmed, and the new map has only %v", serial, refounded.Revoked)
		}
	}
}

// A founding has failed, and left its version at site e, which is then away while the old map revokes a provider.
func TestAFoundingThatFailedTakesNothingBackAndTheNextOneEndsTheFork(t *testing.T) {
	c, _ := startQuiet(t, cluster.Plan{Layout: smallest})
	c.run("credential issue provider thief")
	c.check(c.AwaitMap(c.ctx))
	away := []protocol.Node{nodeNamed("validator-0-e"), nodeNamed("shard-0-e")}
	c.Kill(away...)
	keys, err := cluster.ReadOffline(c.Config.OfflineDir(), c.Config)
	c.check(err)
	old, _ := c.Admin.Latest(c.ctx)
	orphan, err := old.Refound(old.Nodes, time.Now())
	c.check(err)
	c.check(keys.SignFirst(c.Config, orphan))
	for _, node := range away {
		c.check(c.Config.WriteMap(node, orphan))
	}
	c.run("credential revoke thief")
	c.check(c.Restart(away...))
	c.await("site e answers with the failed founding's version", func() bool {
		return slices.ContainsFunc(c.Reports(c.ctx), func(r health.Report) bool { return r.MapVersion == orphan.Version })
	})

	c.run(fmt.Sprintf("change refound-map --out %s --base-port %d", c.Config.Dir(), c.SparePort()))
	for _, node := range append(away, nodeNamed("validator-0-a")) {
		var m *clustermap.Map
		c.await(node.String()+" has saved the new map", func() bool {
			m, err = c.Config.ReadMap(node)
			return err == nil && m.Epoch() == 2
		})
		if len(m.Revoked) != 1 {
			t.Errorf("%s has version %d, which revokes %v", node, m.Version, m.Revoked)
		}
	}
}
