package admin

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"slices"
	"sync"
	"time"

	"kestrel.example/kestrel/internal/base/sleep"
	"kestrel.example/kestrel/internal/base/strict"
	"kestrel.example/kestrel/internal/base/timing"
	"kestrel.example/kestrel/internal/clustermap"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/protocol/health"
)

const (
	// pingTimeout lets two nodes open a connection each way, and lose a few packets as they do.
	pingTimeout = timing.GiveUp
	// The nodes of one machine begin pingsAtOnce pings that may need connections, and then one in each pingSpacing.
	pingsAtOnce = 200
	pingSpacing = timing.Tick / 5
	// maxPingsBytes bounds the list of nodes in a request, and holds the names of thousands.
	maxPingsBytes = 256 << 10
)

// servePings takes a list of nodes, and answers with those that this one cannot reach.
func (p Port) servePings(w http.ResponseWriter, r *http.Request) {
	var nodes []protocol.Node
	var trip time.Duration
	text, err := io.ReadAll(http.MaxBytesReader(w, r.Body, maxPingsBytes))
	if strict.Refused(w, cmp.Or(err, strict.JSON(text, &nodes)), strict.Query(r, strict.Fields{"trip": tripField(&trip)})) {
		return
	}
	ctx, cancel := context.WithTimeout(r.Context(), allowFor(pingTimeout, 2*coldTrips, trip))
	defer cancel()
	var unreached []protocol.Node
	if p.Credential.Role == protocol.Map { // whose heartbeats try the peer ports
		unreached, nodes = p.Client.silentReplicas(ctx, nodes), nil
	}
	_ = json.NewEncoder(w).Encode(append(unreached, p.Unreached(ctx, nodes)...)) // fails only if the caller has gone
}

// silentReplicas returns those of some replicas of the map whose admin ports give no answer before ctx ends.
func (c *Client) silentReplicas(ctx context.Context, nodes []protocol.Node) []protocol.Node {
	replicas := maps.Clone(c.cluster.Map().Nodes)
	maps.DeleteFunc(replicas, func(n protocol.Node, _ clustermap.Endpoint) bool {
		return n.Role != protocol.Map || !slices.Contains(nodes, n)
	})
	answering := health.SitesOf(c.GatherAt(ctx, replicas))
	return slices.DeleteFunc(nodes, func(n protocol.Node) bool { return n.Role == protocol.Map && answering.Has(n.Site) })
}

// SurveyWays is [Client.Survey], and then adds the nodes' pings and a call at each API port to their reports, so that those show which sites can be spared.
func (c *Client) SurveyWays(ctx context.Context, timeout time.Duration) (*clustermap.Map, []health.Report, error) {
	m, reports, err := c.Survey(ctx, timeout)
	if err == nil && len(reports) > 0 {
		var knocking sync.WaitGroup
		for _, r := range reports {
			if r.Validator != nil && r.Ready {
				knocking.Go(func() { r.Validator.Shut = c.isShut(ctx, r, timeout) })
			}
		}
		pings := c.pingAll(ctx, reports, timeout)
		knocking.Wait()
		pings.addTo(reports)
	}
	return m, reports, err
}

// isShut reports whether a validator's API port gives no answer. That may be so for us alone, which payments that it confirms meanwhile show.
func (c *Client) isShut(ctx context.Context, before health.Report, timeout time.Duration) bool {
	knocking, cancel := c.withTimeout(ctx, pingTimeout+timeout, coldTrips)
	defer cancel()
	if c.knock(knocking, before.Node) {
		return false
	}
	asking, cancel := c.withTimeout(ctx, timeout, coldTrips)
	defer cancel()
	after := c.GatherAt(asking, map[protocol.Node]clustermap.Endpoint{before.Node: c.cluster.Map().Nodes[before.Node]})
	return len(after) == 0 || after[0].Validator == nil || after[0].Validator.Confirmed <= before.Validator.Confirmed
}

// knock reports whether a validator's API port answers, which it does by refusing an operator.
func (c *Client) knock(ctx context.Context, validator protocol.Node) bool {
	_, _, err := c.do(ctx, call{node: validator, api: true})
	_, heard := errors.AsType[refusal](err)
	return heard
}

// pings has, for each node, those that it was asked to ping and those that gave no answer.
type pings map[protocol.Node]*pingRound

type pingRound struct{ pinged, unreached []protocol.Node }

// pingTurns returns how long each report's node should wait to ping. Those that share a machine take turns, since a ping may open a connection each way.
func pingTurns(reports []health.Report) (waits []time.Duration) {
	begun := map[string]int{}
	for _, r := range reports {
		machine := cmp.Or(r.Machine, r.Node.String())
		waits = append(waits, time.Duration(max(begun[machine]-pingsAtOnce, 0))*pingSpacing)
		begun[machine] += len(slices.DeleteFunc(r.MayNeed(reports), r.AlwaysPings))
	}
	return waits
}

// pingAll has each node ping those that it may come to depend on.
func (c *Client) pingAll(ctx context.Context, reports []health.Report, timeout time.Duration) pings {
	all, trip := pings{}, medianTrip(reports)
	var pinging sync.WaitGroup
	for i, wait := range pingTurns(reports) {
		r := reports[i]
		own := &pingRound{pinged: r.MayNeed(reports)}
		all[r.Node] = own
		pinging.Go(func() {
			sleep.For(ctx, wait)
			ctx, cancel := context.WithTimeout(ctx, allowFor(pingTimeout, 2*coldTrips, trip)+timeout)
			defer cancel()
			own.unreached = c.ping(ctx, r.Node, own.pinged, trip)
		})
	}
	pinging.Wait()
	return all
}

func (p pings) addTo(reports []health.Report) {
	for i, r := range reports {
		if own := p[r.Node]; own != nil {
			reports[i].NotePings(own.pinged, own.unreached)
		}
	}
}

// ping has one node ping some others. If it gives no answer, none counts as reached.
func (c *Client) ping(ctx context.Context, from protocol.Node, nodes []protocol.Node, trip time.Duration) (unreached []protocol.Node) {
	if len(nodes) == 0 {
		return nil
	}
	list, _ := json.Marshal(nodes) // names always encode
	body, _, err := c.do(ctx, call{node: from, method: http.MethodPost, path: fmt.Sprintf("/pings?trip=%dms", trip.Milliseconds()), body: list})
	if err != nil || json.Unmarshal(body, &unreached) != nil {
		return nodes
	}
	return unreached
}

// A wayWatch pings for the metrics, so that an alert can show a blocked way that no payment has yet needed.
// Each scrape has it ping its own group or its checkers, the next one that it may need, and those replicas that gave no answer the last time. So it keeps few connections open.
type wayWatch struct {
	port Port

	mu        sync.Mutex
	busy      bool
	turn      int
	unreached []protocol.Node
}

// report returns the node's report with the pings that have failed so far, and begins the next ones.
func (w *wayWatch) report() health.Report {
	r := withMapFacts(w.port.Report(), w.port.Cluster.Map())
	if !r.Ready || w.port.Unreached == nil {
		return r
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	if r.Unreached = w.unreached; w.busy {
		return r
	}
	topology := &w.port.Cluster.Map().Topology
	needed := topology.Nodes(r.NeededRoles()...)
	groups := slices.DeleteFunc(needed, func(n protocol.Node) bool { return n.Site != 0 })
	w.busy, w.turn = true, w.turn+1
	go w.ping(slices.DeleteFunc(topology.Nodes(protocol.Coordinator, protocol.Shard, protocol.Checker), func(n protocol.Node) bool {
		next := len(groups) > 0 && n.At(0) == groups[(int(r.Node.Group)+w.turn)%len(groups)]
		return !next && !r.AlwaysPings(n) && !slices.Contains(r.Unreached, n)
	}))
	return r
}

// blocked returns the nodes that gave no answer the last time.
func (w *wayWatch) blocked() []protocol.Node {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.unreached
}

func (w *wayWatch) ping(nodes []protocol.Node) {
	ctx, cancel := context.WithTimeout(context.Background(), pingTimeout)
	defer cancel()
	unreached := w.port.Unreached(ctx, nodes)
	w.mu.Lock()
	defer w.mu.Unlock()
	w.busy, w.unreached = false, unreached
}
