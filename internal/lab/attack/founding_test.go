//go:build long

package attack

import (
	"context"
	"crypto/tls"
	"io"
	"log"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"kestrel.example/kestrel/internal/local"
	"kestrel.example/kestrel/internal/ops/cluster"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/money"
)

// Three sites confirm a mint, if they can. One of them is then installed again from its first bundle, and
// starts beside the other two sites, which have never seen it run. They must not spend the same authority coin.
func TestABundleThatIsUnpackedAgainSpendsNoCoinTwice(t *testing.T) {
	const a, b, c, d, e = 0, 1, 2, 3, 4
	for name, scene := range map[string]struct {
		earlier, first, second []protocol.Site
		again                  protocol.Site
	}{
		"two sites have never started":         {first: []protocol.Site{a, b, c}, again: c, second: []protocol.Site{c, d, e}},
		"it first started while two were away": {earlier: []protocol.Site{a, b, c, d}, first: []protocol.Site{a, b, e}, again: e, second: []protocol.Site{c, d, e}},
	} {
		t.Run(name, func(t *testing.T) {
			bundles := filepath.Join(t.TempDir(), "nodes")
			r := startWith(t, local.Options{Plan: cluster.Plan{Layout: small}, Prepare: func(c *cluster.Cluster) error {
				return exec.Command("cp", "-a", filepath.Join(c.Dir(), "nodes"), bundles).Run()
			}})
			unpack := func(nodes []protocol.Node) {
				r.Kill(r.EveryNode()...)
				ok(r.CutPower(nodes...)) // a machine that is installed again has no anchors
				for _, n := range nodes {
					dir := filepath.Dir(r.Config.DataDir(n))
					ok(os.RemoveAll(dir))
					ok(exec.Command("cp", "-a", filepath.Join(bundles, n.String()), dir).Run())
				}
			}
			mint := func(sites []protocol.Site, patience time.Duration) bool {
				ok(r.Restart(r.At(sites...)...))
				p := r.payment([]money.Coin{r.authority}, money.Output{Owner: r.Config.Genesis.Issuer()}, money.Output{Owner: money.GenerateKey().Owner(), Value: 1})
				p.Kind, p.Amount = money.Mint, 1
				id := p.Sign(must(r.Config.TrialIssuerKeys())...)
				result := r.submit(p, patience)
				t.Logf("at the sites %v, the mint %v is %v", sites, id, result)
				return result.Confirmed()
			}
			await := func(sites ...protocol.Site) {
				ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
				defer cancel()
				ok(r.Restart(r.At(sites...)...))
				ok(r.WaitReady(ctx))
			}

			unpack(r.EveryNode()) // the cluster is now one that has never run
			if scene.earlier != nil {
				leave := consentFor(r.Config, r.At(scene.again))
				await(scene.earlier...)
				r.Kill(r.EveryNode()...)
				leave()
			}
			once := mint(scene.first, 15*time.Second)
			unpack(r.At(scene.again))
			if twice := mint(scene.second, 15*time.Second); once && twice {
				t.Fatal("the authority coin was spent twice")
			}
			await(a, b, c, d, e)
		})
	}
}

// consentFor agrees to every founding in the name of some nodes, which neither run nor record anything.
// Four sites are then founded without the fifth, just as a restore's may be.
func consentFor(c *cluster.Cluster, nodes []protocol.Node) (leave func()) {
	server := &http.Server{ErrorLog: log.New(io.Discard, "", 0), Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path != "/founders" {
			w.WriteHeader(http.StatusServiceUnavailable)
		}
	})}
	for _, node := range nodes {
		at := c.Endpoint(node)
		go server.Serve(tls.NewListener(must(at.Listen(at.AdminPort)), must(c.NodeCredential(node)).ServerConfig()))
	}
	return func() { server.Close() }
}
