package admin

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"net"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"kestrel.example/kestrel/internal/base/timing"
	"kestrel.example/kestrel/internal/clustermap"
	"kestrel.example/kestrel/internal/ops/cluster"
	"kestrel.example/kestrel/internal/ops/pki"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/protocol/health"
)

const (
	// dialTimeout ends a dial to a host that has vanished, which would hold up those after its return.
	dialTimeout = timing.LongestRoundTrip + timing.Failover
	// idleTimeout closes the connections that were needed only during a fault or a job.
	idleTimeout = 3 * RequestTimeout
)

// A Client calls the nodes' admin ports, wherever its cluster's map has them. It is safe for concurrent use.
type Client struct {
	// Adopt is offered each copy of the map whose signatures are good. By default the cluster adopts it.
	Adopt func(*clustermap.Map)
	// Honour, if set, is given the serials that have been revoked on another side of a fork.
	Honour func([]string)
	// AskPeer, if set, asks a node for its copy at its peer port. Give the answer to [Client.Take].
	AskPeer func(protocol.Node)
	// Retired, if set, has [Client.AllCopies] take the copies that were signed under its retired authorities, from nodes that have no other. Set it while no call is under way.
	Retired *pki.Trust

	cluster     *cluster.Cluster
	credential  *pki.Credential
	dial        cluster.DialFunc
	heard       atomic.Uint32 // the sites at which some admin port has ever answered a question for the map
	fence       fence
	otherSide   otherSide
	trips       trips
	clocks      siteClocks
	connections int // to one node, at most; or every poll of a paused node would leave one waiting
	later       atomic.Pointer[cluster.LaterMapError]

	mu         sync.Mutex
	shown      *pki.Credential // by the transports
	transports map[protocol.Node]*http.Transport
}

// NewClient returns a client for an operator, or for a node.
func NewClient(of *cluster.Cluster, credential *pki.Credential) *Client {
	c := &Client{
		Adopt: func(m *clustermap.Map) { of.Adopt(m) }, cluster: of, credential: credential, shown: credential,
		dial: of.DirectDialer(), transports: map[protocol.Node]*http.Transport{}, connections: 2,
	}
	if self, err := credential.Node(); err == nil {
		c.dial = of.Dialer(self)
	}
	return c
}

func (c *Client) notary() cluster.Notary {
	trust := c.credential.Latest().Trust
	if c.Retired != nil {
		trust = c.Retired.WithRetired()
	}
	return cluster.Notary{Network: c.cluster.Genesis.Network, Trust: trust}
}

func (c *Client) transport(n protocol.Node) *http.Transport {
	c.mu.Lock()
	defer c.mu.Unlock()
	if latest := c.credential.Latest(); latest != c.shown {
		for _, transport := range c.transports {
			transport.CloseIdleConnections()
		}
		clear(c.transports)
		c.shown = latest
	}
	if c.transports[n] == nil {
		c.transports[n] = &http.Transport{
			DialContext: func(ctx context.Context, network, address string) (net.Conn, error) {
				ctx, cancel := context.WithTimeout(ctx, dialTimeout)
				defer cancel()
				return c.dial(ctx, network, address)
			},
			TLSClientConfig:     c.shown.ClientConfigFor(n),
			TLSHandshakeTimeout: RequestTimeout,
			IdleConnTimeout:     idleTimeout,
			MaxConnsPerHost:     c.connections,
			MaxIdleConnsPerHost: c.connections,
		}
	}
	return c.transports[n]
}

// A call is one request to one node.
type call struct {
	node     protocol.Node
	at       cluster.Endpoint // by default, where the map has the node
	api      bool             // whether to call the providers' port, and not the admin port
	method   string           // by default GET
	path     string
	header   http.Header
	body     []byte
	maxBytes int64 // of the answer; by default the most that a map has
}

func (r call) to(node protocol.Node) call {
	r.node = node
	return r
}

// once closes the connection afterwards, for a node that will not be called again soon.
func (r call) once() call {
	r.header = http.Header{"Connection": {"close"}}
	return r
}

// A refusal is a node's answer that it will not do what was asked.
type refusal struct {
	node   protocol.Node
	status int
	reason []byte
}

func (r refusal) Error() string {
	return fmt.Sprintf("%s refused: %.500s", r.node, bytes.TrimSpace(r.reason))
}

func (c *Client) do(ctx context.Context, r call) (body []byte, header http.Header, err error) {
	at := c.cluster.Endpoint(r.node)
	if r.at != (cluster.Endpoint{}) {
		at = c.cluster.Resolve(r.node, r.at)
	}
	base := at.AdminURL()
	if r.api {
		base = at.APIURL()
	}
	ctx, answered := c.trips.watch(ctx, r.node.Site)
	request, err := http.NewRequestWithContext(ctx, r.method, base+r.path, bytes.NewReader(r.body))
	if err != nil {
		return nil, nil, err
	}
	maps.Copy(request.Header, r.header)
	response, err := c.transport(r.node).RoundTrip(request)
	if err != nil {
		return nil, nil, fmt.Errorf("asking %s: %w", r.node, err)
	}
	defer response.Body.Close()
	answered(response.Header)
	c.clocks.note(r.node.Site, response.Header)
	// This is checked for each answer, so a revocation also holds for a connection that is open.
	id, err := pki.Peer(response.TLS)
	if err != nil {
		return nil, nil, fmt.Errorf("asking %s: %w", r.node, err)
	}
	if id.Generation != at.Generation || !c.cluster.Map().Admits(id.Role, id.Name, id.Serial) {
		return nil, nil, fmt.Errorf("%s answered with a credential that has been replaced or revoked", r.node)
	}
	if r.api && response.TLS.PeerCertificates[0].VerifyHostname(at.Host) != nil { // providers know it by its host alone
		return nil, nil, fmt.Errorf("the certificate of %s is not for %s", r.node, at.Host)
	}
	if body, err = io.ReadAll(io.LimitReader(response.Body, cmp.Or(r.maxBytes, clustermap.MaxBytes))); err != nil {
		return nil, nil, fmt.Errorf("asking %s: %w", r.node, err)
	}
	if response.StatusCode >= http.StatusMultipleChoices {
		return nil, nil, refusal{r.node, response.StatusCode, body}
	}
	return body, response.Header, nil
}

// Gather asks all nodes of the map at once, and returns the reports of those that
// answer before ctx ends, in the map's order.
func (c *Client) Gather(ctx context.Context) []health.Report {
	return c.GatherAt(ctx, c.cluster.Map().Nodes)
}

// GatherAt is [Client.Gather] for some nodes at given endpoints.
func (c *Client) GatherAt(ctx context.Context, endpoints map[protocol.Node]cluster.Endpoint) []health.Report {
	reports, _ := c.gather(ctx, endpoints)
	return reports
}

// gather returns an error too if our credential is refused at more sites than take it. A refusal is not silence.
func (c *Client) gather(ctx context.Context, endpoints map[protocol.Node]cluster.Endpoint) ([]health.Report, error) {
	return c.gatherFrom(ctx, endpoints, "/status")
}

func (c *Client) gatherFrom(ctx context.Context, endpoints map[protocol.Node]cluster.Endpoint, path string) ([]health.Report, error) {
	nodes := slices.SortedFunc(maps.Keys(endpoints), protocol.Node.Compare)
	reports, errs := make([]health.Report, len(nodes)), make([]error, len(nodes))
	var asking sync.WaitGroup
	for i, n := range nodes {
		asking.Go(func() {
			var report watchedReport
			body, _, err := c.do(ctx, call{node: n, at: endpoints[n], path: path})
			errs[i] = err
			if err == nil && json.Unmarshal(body, &report) == nil && report.Node == n {
				report.Serial, report.ReceivedAt = n.Serial(endpoints[n].Generation), time.Now()
				if len(report.Blocked) > 0 {
					report.NotePings(nil, report.Blocked)
				}
				reports[i] = report.Report
			}
		})
	}
	asking.Wait()
	var taking, refusing protocol.SiteSet
	for i, n := range nodes {
		if errs[i] == nil {
			taking |= protocol.SetOf(n.Site)
		} else if isForbidden(errs[i]) {
			refusing |= protocol.SetOf(n.Site)
		}
	}
	reports = slices.DeleteFunc(reports, func(r health.Report) bool { return r.Node == protocol.Node{} })
	if refusing.Len() > taking.Len() {
		return reports, errs[slices.IndexFunc(errs, isForbidden)]
	}
	return reports, nil
}

func isForbidden(err error) bool {
	refused, _ := errors.AsType[refusal](err)
	return refused.status == http.StatusForbidden
}

// Survey spends up to half of the time on learning the newest map, and returns that with its nodes' reports.
// If the map's replicas cannot vouch for it, and the reports name a later version, it fetches that and takes as long again.
// The error says that the nodes refuse the client's credential, so that the lack of their reports means nothing, or that this program is too old.
func (c *Client) Survey(ctx context.Context, timeout time.Duration) (*clustermap.Map, []health.Report, error) {
	timeout = c.allowFor(timeout, 2*coldTrips)
	first, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	learning, stop := context.WithTimeout(first, timeout/2)
	defer stop()
	m, unvouched := c.Latest(learning)
	if err := c.outdated(); err != nil {
		return m, nil, err
	}
	reports, err := c.gather(first, m.Nodes)
	if unvouched == nil {
		return m, reports, err
	}
	second, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	c.askAll(second, timeout/2, furthestAhead(reports, m.Version), c.newerCopy(), func(answer) bool { return false })
	if later := c.cluster.Map(); later.Version > m.Version {
		m = later
		reports, err = c.gather(second, m.Nodes)
	}
	return m, reports, err
}

// furthestAhead returns the node at each site that reports the latest version of the map, if that is after a given one.
func furthestAhead(reports []health.Report, version uint64) []protocol.Node {
	nodes, versions := map[protocol.Site]protocol.Node{}, map[protocol.Site]uint64{}
	for _, r := range reports {
		if site := r.Node.Site; r.MapVersion > max(version, versions[site]) {
			nodes[site], versions[site] = r.Node, r.MapVersion
		}
	}
	return slices.Collect(maps.Values(nodes))
}

// Close releases the client's connections.
func (c *Client) Close() {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, transport := range c.transports {
		transport.CloseIdleConnections()
	}
}
