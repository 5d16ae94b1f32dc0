//go:build long || race

package cli

import (
	"encoding/json"
	"io"
	"net/http"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"kestrel.example/kestrel/internal/local/wan"
	"kestrel.example/kestrel/internal/ops/cluster"
	"kestrel.example/kestrel/internal/protocol"
)

// No payment is sent, so every node's own report is good. Only one of the four ways is cut.
func TestTheStatusFindsABlockedPathInAnIdleCluster(t *testing.T) {
	t.Run("for all packets", func(t *testing.T) { findBlockedPath(t, (*wan.Shaper).Cut) })
	t.Run("for jumbo packets", func(t *testing.T) {
		findBlockedPath(t, func(s *wan.Shaper, from, to wan.Party) func() { return s.LoseLargePackets(from, to, 8000) })
	})
}

func findBlockedPath(t *testing.T, block func(s *wan.Shaper, from, to wan.Party) (heal func())) {
	layout := smallest
	layout.Coordinators, layout.Shards = 2, 2
	c, _ := startQuiet(t, cluster.Plan{Layout: layout})
	healthy := func() bool { return strings.HasPrefix(c.statusText(), "HEALTHY") }
	c.await("the status is healthy", healthy)
	second := func(role protocol.Role) []protocol.Node { return c.Config.NodesOf(role)[protocol.Sites:] }
	heal := block(c.WAN, wan.Nodes(second(protocol.Coordinator)...), wan.Nodes(second(protocol.Shard)...))
	text := c.statusText()
	if !strings.HasPrefix(text, "CRITICAL") || strings.Contains(text, "are settling") || !strings.Contains(text, "coordinator-1 with shard-1") {
		t.Errorf("the status is:\n%s", text)
	}
	t.Log(text)
	heal()
	c.await("the status is healthy again", healthy)
}

// A firewall parts two roles at the three sites that lead nothing, so every test payment settles.
func TestTheStatusSparesNoSiteForFollowersThatAreWalledOff(t *testing.T) {
	c, _ := startQuiet(t, cluster.Plan{Layout: smallest})
	healthy := func() bool { return strings.HasPrefix(c.statusText(), "HEALTHY") }
	for _, roles := range [][2]protocol.Role{{protocol.Coordinator, protocol.Shard}, {protocol.Shard, protocol.Coordinator}, {protocol.Validator, protocol.Coordinator}} {
		c.await("the status is healthy", healthy)
		var followers []protocol.Node
		for _, r := range c.Reports(c.ctx) {
			if r.Node.Role == roles[1] && !r.Leads() && len(followers) < 3 {
				followers = append(followers, r.Node)
			}
		}
		heal := c.WAN.Cut(wan.Nodes(c.Config.NodesOf(roles[0])...), wan.Nodes(followers...))
		if text := c.statusText(); strings.Contains(text, "Any two sites") || !strings.Contains(text, "No ping is answered") {
			t.Errorf("with a firewall from each %s to %v, the status is:\n%s", roles[0], followers, text)
		}
		heal()
	}
	c.await("the status is healthy again", healthy)
}

// The alerts go by the metrics, and nobody runs the status.
func TestTheMetricsShowAFollowerThatIsWalledOff(t *testing.T) {
	c, _ := startQuiet(t, cluster.Plan{Layout: protocol.Layout{Validators: 1, Coordinators: 1, Shards: 2, PartBits: 2}})
	operator, err := c.Config.Credential(protocol.Operator, "")
	c.check(err)
	for _, way := range [][2]string{{"coordinator-0-d", "shard-1-e"}, {"validator-0-d", "coordinator-0-e"}} {
		from, to := nodeNamed(way[0]), nodeNamed(way[1])
		scraper := http.Client{Transport: &http.Transport{TLSClientConfig: operator.ClientConfigFor(from), DisableKeepAlives: true}}
		blocked := func() []string {
			response, err := scraper.Get(c.Config.Endpoint(from).AdminURL() + "/metrics")
			c.check(err)
			defer response.Body.Close()
			page, err := io.ReadAll(response.Body)
			c.check(err)
			return regexp.MustCompile(`(?m)^kestrel_way_blocked.*`).FindAllString(string(page), -1)
		}
		heal := c.WAN.Cut(wan.Nodes(from), wan.Nodes(to))
		c.await("the metrics name that way alone", func() bool {
			ways := blocked()
			return len(ways) == 1 && strings.Contains(ways[0], `peer="e",peer_group="`+strings.TrimSuffix(way[1], "-e"))
		})
		heal()
		c.await("they name none", func() bool { return len(blocked()) == 0 })
	}
}

func TestStatusDoesNotCallAHealthyClusterStoppedWhenItsOwnCredentialIsRevoked(t *testing.T) {
	c, _ := startQuiet(t, cluster.Plan{Layout: smallest})
	path := filepath.Join(t.TempDir(), "second.pem")
	var issued struct{ Serial string }
	c.check(json.Unmarshal([]byte(c.run("credential issue operator second --json --out "+path)), &issued))
	c.run("credential revoke --serial " + issued.Serial)
	c.check(c.AwaitMap(c.ctx))
	var out strings.Builder
	err := execute(c.ctx, "", &out, "status", "--cluster", c.Config.Path(), "--credential", path)
	if out.Len() > 0 || err == nil || !strings.Contains(err.Error(), "revoked") {
		t.Errorf("got %v and\n%s", err, &out)
	}
}

// A replica calls a link down only after three seconds, and an idle group sends nothing that would show it sooner.
func TestASiteThatHasJustBeenCutOffIsNotOneToSpare(t *testing.T) {
	c, _ := startQuiet(t, cluster.Plan{Layout: smallest})
	c.await("the status is healthy", func() bool { return strings.HasPrefix(c.statusText(), "HEALTHY") })
	for _, r := range c.Reports(c.ctx) {
		if r.Node.Role == protocol.Shard && !r.Leads() {
			c.WAN.Cut(wan.Nodes(c.Config.NodesOf(protocol.Shard)...), wan.Nodes(r.Node))
			break
		}
	}
	if text := c.statusText(); strings.Contains(text, "Any two sites") {
		t.Errorf("the status is:\n%s", text)
	}
}

// The operator's cluster file has wrong admin ports for three sites, as if a firewall blocked those.
func TestSitesThatOnlyTheOperatorCannotReachAreNoLostMajority(t *testing.T) {
	c, _ := startQuiet(t, cluster.Plan{Layout: smallest})
	c.await("the status is healthy", func() bool { return strings.HasPrefix(c.statusText(), "HEALTHY") })
	blocked, err := cluster.Load(c.Config.Path())
	c.check(err)
	for i, node := range c.At(0, 1, 2) {
		endpoint := blocked.Nodes[node]
		endpoint.AdminPort = 1 + i
		blocked.Nodes[node] = endpoint
	}
	c.check(blocked.Save())
	if text := c.statusText(); !strings.HasPrefix(text, "DEGRADED") || strings.Contains(text, "No majority") {
		t.Errorf("the status is:\n%s", text)
	}
}

func TestARevokedNodeStopsByItself(t *testing.T) {
	c, _ := startQuiet(t, cluster.Plan{Layout: smallest})
	revoked := []protocol.Node{{Role: protocol.Shard, Site: 2}, {Role: protocol.Map, Site: 3}, {Role: protocol.Validator, Site: 4}}
	for _, node := range revoked {
		c.run("credential revoke " + node.String())
	}
	for _, node := range revoked {
		c.await(node.String()+" has stopped", func() bool { return !c.Running(node) })
	}
	if reports := c.Reports(c.ctx); len(reports) != len(c.Config.AllNodes())-len(revoked) || len(c.Crashes()) > 0 {
		t.Errorf("%d nodes are heard, and these have crashed: %v", len(reports), c.Crashes())
	}
}
