//go:build findings

package node

import (
	"context"
	"log/slog"
	"net/http"
	"strings"
	"testing"
	"time"

	"kestrel.example/kestrel/api/apiconnect"
	"kestrel.example/kestrel/internal/ops/cluster"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/transport"
)

// Bug 83. A provider is revoked while the validator is down. No admin port is open, and one coordinator's peer port is.
// The provider races the validator's first question to that peer, so it has five tries, of which it must win none.
func TestARestartedValidatorThatReachesNoAdminPortServesNoRevokedProvider(t *testing.T) {
	var hosts []cluster.Host
	for site := range protocol.Site(protocol.Sites) {
		hosts = append(hosts, cluster.Host{Site: site, Name: "127.0.83.1"})
	}
	layout := protocol.Layout{Validators: 1, Coordinators: 1, Shards: 1}
	validator, peer := protocol.Node{Role: protocol.Validator}, protocol.Node{Role: protocol.Coordinator, Site: 4}
	quiet := slog.New(slog.DiscardHandler)
	firstAnswer := func() (status int) {
		c := must(cluster.Create(t.TempDir(), cluster.Plan{Layout: layout, Nodes: must(cluster.Place(layout, hosts, cluster.DefaultBasePort))}))
		provider := must(c.Credential(protocol.Provider, c.CredentialPath(protocol.Provider, "default")))
		c.Adopt(must(c.ReadMap(peer)))
		revoked := c.Map().Next()
		must(0, revoked.Revoke("default", ""))
		must(0, must(cluster.ReadOffline(c.OfflineDir(), c)).SignFirst(c, revoked))
		c.Adopt(revoked)
		defer must(transport.Open(transport.Config{
			Cluster: c, Self: peer, Credential: must(c.NodeCredential(peer)), Deliver: func(protocol.Node, []byte) {}, Log: quiet,
		})).Close()

		ctx, stop := context.WithTimeout(t.Context(), time.Minute)
		ended := make(chan error)
		go func() { ended <- Run(ctx, Options{Cluster: must(cluster.Load(c.Path())), Self: validator, Log: quiet}) }()
		defer func() { stop(); must(0, <-ended) }()
		caller := http.Client{Transport: &http.Transport{TLSClientConfig: provider.ClientConfig(), ForceAttemptHTTP2: true}}
		for ; ctx.Err() == nil; time.Sleep(time.Millisecond) {
			response, err := caller.Post(c.Endpoint(validator).APIURL()+apiconnect.ProviderServiceInfoProcedure, "application/json", strings.NewReader("{}"))
			if err == nil {
				response.Body.Close()
				return response.StatusCode
			}
		}
		panic("the validator never answers")
	}
	for range 5 {
		if status := firstAnswer(); status != http.StatusForbidden {
			t.Fatalf("its first answer to the revoked provider has the status %d", status)
		}
	}
}
