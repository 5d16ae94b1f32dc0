//go:build long || tooling

package gateway

import (
	"context"
	"log/slog"
	"net/http"
	"testing"
	"time"

	"connectrpc.com/connect"

	"kestrel.example/kestrel/api"
	"kestrel.example/kestrel/api/apiconnect"
	"kestrel.example/kestrel/internal/clustermap"
	"kestrel.example/kestrel/internal/lab/memnet"
	"kestrel.example/kestrel/internal/ops/cluster"
	"kestrel.example/kestrel/internal/ops/pki"
	"kestrel.example/kestrel/internal/protocol"
)

func TestAWaitingCallEndsWithItsCredential(t *testing.T) {
	const after = 5 * time.Second
	for how, lifetime := range map[string]time.Duration{"expired": after, "revoked": time.Hour} {
		t.Run(how, func(t *testing.T) {
			memnet.Run(t, func(t *testing.T) {
				var hosts []cluster.Host
				for site := range protocol.Site(protocol.Sites) {
					hosts = append(hosts, cluster.Host{Site: site, Name: "127.0.0.1"})
				}
				c := must(cluster.Create(t.TempDir(), cluster.Plan{Layout: layout, Nodes: must(cluster.Place(layout, hosts, 7000))}))
				r, l := &rig{TB: t, cluster: c}, must(memnet.Listen(t))
				go New(Config{
					Cluster: c, Self: self, Credential: must(c.NodeCredential(self)), Keys: must(c.CoinKeys(self)),
					Core: endlessAudit{new(fakeCore)}, Replicas: eagerReplicas{}, Log: slog.New(slog.DiscardHandler),
				}).Serve(t.Context(), l)
				credential := must(must(pki.LoadAuthority(c.AuthorityPath())).IssuingFor(lifetime).Issue(protocol.Auditor, "leaver"))
				web := r.httpClient(credential)
				web.Transport.(*http.Transport).DialContext = memnet.Dialer(t)
				defer web.CloseIdleConnections()
				if how == "revoked" {
					time.AfterFunc(after, func() {
						r.changeMap(func(m *clustermap.Map) error { m.Revoked = []string{credential.Serial}; return nil })
					})
				}
				auditor, began := apiconnect.NewAuditServiceClient(web, "https://"+l.Addr().String()), time.Now()
				ctx, cancel := context.WithTimeout(t.Context(), 2*after)
				defer cancel()
				_, err := auditor.RunAudit(ctx, connect.NewRequest(&api.RunAuditRequest{}))
				if took := time.Since(began); err == nil || took < after || took > after+time.Second {
					t.Errorf("the call ended after %s, with %v", took, err)
				}
				if _, err := auditor.LastAudit(t.Context(), connect.NewRequest(&api.LastAuditRequest{})); err == nil {
					t.Error("the next call was served")
				}
			})
		})
	}
}
