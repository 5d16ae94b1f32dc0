package replica

import (
	"testing"
	"time"

	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/protocol/health"
)

// Sites d and e miss some entries. They come back beside a rebooted c, and a answers only the operator.
func TestTheStatusOffersNoWordThatACutOffPeerRefutes(t *testing.T) {
	for _, test := range []struct{ standby, witnessRestarts bool }{{false, false}, {false, true}, {true, false}, {true, true}} {
		g := newGroup(t)
		g.c.host.Disk.DurableAnchors = false
		third := g.c
		if test.standby {
			g.crash(g.c)
			third = g.twinOfC(func(protocol.Site) bool { return true })
			g.awaitHealth(2*time.Second, third)
		}
		g.d.host.Kill()
		g.e.host.Kill()
		g.Run(3 * time.Second)
		g.awaitProgress(time.Second)
		g.crash(g.b, third)
		g.Run(time.Second)
		g.Filter = func(from, to protocol.Node, _ []byte) bool { return from.Site != 0 && to.Site != 0 }
		if test.witnessRestarts {
			g.killAndStart(g.a)
		}
		g.start(g.c, g.d, g.e)
		g.Run(10 * time.Second)

		var cluster health.Cluster
		var reports []health.Report
		for _, n := range g.nodes[:protocol.Sites] {
			if cluster.Nodes = append(cluster.Nodes, n.host.Node); n.host.Up() {
				reports = append(reports, health.Report{Node: n.host.Node, Replica: new(n.Report()), Links: n.Links()})
			}
		}
		if waits := cluster.Diagnose(reports).Waits; len(waits) != 1 || (len(waits[0].VouchFor) == 0) != test.standby {
			t.Errorf("with %+v, the waits are %+v", test, waits)
		}
	}
}
