package admin

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"slices"
	"sync"

	"kestrel.example/kestrel/internal/ops/cluster"
	"kestrel.example/kestrel/internal/ops/health"
	"kestrel.example/kestrel/internal/ops/pki"
	"kestrel.example/kestrel/internal/protocol"
)

const maxReportBytes = 4 << 20

// A Client asks nodes for their reports. It is safe for concurrent use.
type Client struct {
	nodes []protocol.Node
	ports map[protocol.Node]port
}

type port struct {
	url       string
	transport *http.Transport
}

// NewClient returns a client for every node of a cluster.
func NewClient(of *cluster.Cluster, operator *pki.Credential) *Client {
	c := &Client{nodes: of.AllNodes(), ports: map[protocol.Node]port{}}
	for _, n := range c.nodes {
		c.ports[n] = port{of.Nodes[n].AdminURL() + "/status", &http.Transport{
			TLSClientConfig:     operator.ClientConfigFor(n),
			TLSHandshakeTimeout: requestTimeout,
			MaxConnsPerHost:     2, // or every poll of a paused node would leave a connection waiting
		}}
	}
	return c
}

// Report asks one node.
func (c *Client) Report(ctx context.Context, n protocol.Node) (report health.Report, err error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, c.ports[n].url, nil)
	if err != nil {
		return report, err
	}
	response, err := (&http.Client{Transport: c.ports[n].transport}).Do(request)
	if err != nil {
		return report, fmt.Errorf("asking %s: %w", n, err)
	}
	defer response.Body.Close()
	body, err := io.ReadAll(io.LimitReader(response.Body, maxReportBytes))
	if err != nil {
		return report, fmt.Errorf("asking %s: %w", n, err)
	}
	if response.StatusCode != http.StatusOK {
		return report, fmt.Errorf("%s refused: %s", n, body)
	}
	err = json.Unmarshal(body, &report)
	return report, err
}

// Gather asks all nodes at once, and returns the reports of those that answer
// before ctx ends, in the layout's order.
func (c *Client) Gather(ctx context.Context) []health.Report {
	reports := make([]health.Report, len(c.nodes))
	var asking sync.WaitGroup
	for i, n := range c.nodes {
		asking.Go(func() {
			if report, err := c.Report(ctx, n); err == nil {
				reports[i] = report
			}
		})
	}
	asking.Wait()
	return slices.DeleteFunc(reports, func(r health.Report) bool { return r.Node == protocol.Node{} })
}

// Close releases the client's connections.
func (c *Client) Close() {
	for _, p := range c.ports {
		p.transport.CloseIdleConnections()
	}
}
