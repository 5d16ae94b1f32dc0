//go:build long

package cli

import (
	"io"
	"net/http"
	"regexp"
	"strconv"
	"testing"
	"time"

	"kestrel.example/kestrel/internal/local/wan"
	"kestrel.example/kestrel/internal/ops/cluster"
	"kestrel.example/kestrel/internal/protocol"
)

// Bug 881. Every node stays ready, and every group has five voters, so no count of series shows that only two sites' validators reach the shard.
func TestTheMetricsSpareNoSiteThatTheStatusDoesNot(t *testing.T) {
	c, _ := startQuiet(t, cluster.Plan{Layout: smallest})
	operator, err := c.Config.Credential(protocol.Operator, "")
	c.check(err)
	scrapers, line := map[protocol.Node]*http.Client{}, regexp.MustCompile(`(?m)^kestrel_sites_to_spare\{.*\} (\d)$`)
	for _, node := range c.Config.AllNodes() {
		scrapers[node] = &http.Client{Transport: &http.Transport{TLSClientConfig: operator.ClientConfigFor(node)}}
		defer scrapers[node].CloseIdleConnections()
	}
	mostSay := func(sites int) func() bool {
		return func() bool {
			agreeing := 0
			for node, scraper := range scrapers {
				response, err := scraper.Get(c.Config.Endpoint(node).AdminURL() + "/metrics")
				c.check(err)
				page, err := io.ReadAll(response.Body)
				response.Body.Close()
				if c.check(err); node.Role == protocol.Map {
					if found := line.FindSubmatch(page); found != nil && string(found[1]) == strconv.Itoa(sites) {
						agreeing++
					}
				}
			}
			time.Sleep(time.Second) // a scrape has each node ping
			return agreeing >= protocol.Majority
		}
	}
	c.await("the metrics have two sites to spare", mostSay(2))
	var walledOff []protocol.Node
	for _, node := range c.Config.NodesOf(protocol.Validator) {
		if node.Site >= 2 {
			walledOff = append(walledOff, node)
		}
	}
	c.WAN.Cut(wan.Nodes(walledOff...), wan.Nodes(c.Config.NodesOf(protocol.Shard)...))
	c.await("the status has none", func() bool { return c.status().SitesToSpare == 0 })
	c.await("the metrics have none", mostSay(0))
}
