package admin

import (
	"log/slog"
	"net"
	"testing"

	"kestrel.example/kestrel/internal/clustermap"
	"kestrel.example/kestrel/internal/lab/memnet"
	"kestrel.example/kestrel/internal/protocol/health"
)

// adopted returns a caller that holds a version, which three replicas sign.
func (b *bed) adopted(m *clustermap.Map, c *Client) *Client {
	must(c.Take(b.signed(m, b.credential(mapAt(1), 0), b.credential(mapAt(2), 0), b.credential(mapAt(3), 0))))
	return c
}

// serveAs opens the admin port of a node that runs no replica of the map, and tells some callers where that is.
func (b *bed) serveAs(c *Client, callers ...*Client) {
	self, l := must(c.credential.Node()), must(memnet.Listen(b.T))
	for _, caller := range callers {
		at := caller.cluster.Nodes[self]
		at.AdminPort = l.Addr().(*net.TCPAddr).Port
		caller.cluster.Nodes[self] = at
	}
	port := Port{Cluster: c.cluster, Credential: c.credential, Client: c, Log: slog.New(slog.DiscardHandler), Keeper: func() *Keeper { return nil }}
	port.Report = func() health.Report { return health.Report{Node: self, MapVersion: c.cluster.Map().Version} }
	go port.Serve(b.Context(), l)
}

// The replicas of the map take connections and never answer. Only the shard at site c is running.
func TestASurveyFindsTheMapThoughItsReplicasHang(t *testing.T) {
	memnet.Run(t, func(t *testing.T) {
		b := newBed(t)
		operator, newest := b.operator(), b.cluster.Map().Next()
		b.serveAs(b.adopted(newest, b.client(b.credential(self, 0))), operator)
		if m, reports, _ := operator.Survey(t.Context(), 2*attemptTimeout); m.Version != newest.Version || len(reports) != 1 {
			t.Errorf("the survey goes by version %d, with the reports %+v", m.Version, reports)
		}
	})
}
