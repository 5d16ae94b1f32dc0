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
