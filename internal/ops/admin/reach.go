package admin

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"kestrel.example/kestrel/internal/base/sleep"
	"kestrel.example/kestrel/internal/clustermap"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/protocol/health"
)

// A Reach is how far a map's revocations have got.
type Reach struct {
	// Saved has the sites at which they are on the disks of one coordinator's replicas. A founding asks a majority of each coordinator.
	Saved     protocol.SiteSet
	Lacking   []protocol.Node // these answer, and lack one in memory or on disk
	Unreached []protocol.Node
}

// Lasts reports whether the revocations would outlast the loss of the map and of any two sites.
func (r Reach) Lasts() bool { return r.Saved.Len() >= protocol.Majority }

// keepsRevocations reports whether a node is of a coordinator that has started. No other group is sure never to be removed.
func keepsRevocations(m *clustermap.Map, node protocol.Node) bool {
	return node.Role == protocol.Coordinator && slices.Contains(m.Topology.Coordinators, node.Group)
}

// Unheard lists the coordinators of which no majority has shown a copy. If there are none, some copy has each confirmed revocation.
func (c *Copies) Unheard() (groups []string) {
	m, heard := clustermap.Furthest(c.Maps), map[uint16]protocol.SiteSet{}
	for _, holders := range c.Holders {
		for _, node := range holders {
			if keepsRevocations(m, node) {
				heard[node.Group] |= protocol.SetOf(node.Site)
			}
		}
	}
	for _, group := range m.Topology.Coordinators {
		if heard[group].Len() < protocol.Majority {
			groups = append(groups, health.GroupName(protocol.Node{Role: protocol.Coordinator, Group: group}))
		}
	}
	return groups
}

// AwaitRevocations waits until the revocations of the cluster's map [Reach.Lasts], or ctx ends.
// It then gives the other nodes as long again, and one more attempt.
func (c *Client) AwaitRevocations(ctx context.Context) (reach Reach) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	m, began := c.cluster.Map(), time.Now()
	nodes := slices.DeleteFunc(m.AllNodes(), func(n protocol.Node) bool { return !m.Knows(n, m.Nodes[n].Generation) })
	endSoon := sync.OnceFunc(func() { time.AfterFunc(time.Since(began)+attemptTimeout, cancel) })
	var mu sync.Mutex
	saved := map[protocol.Node]bool{} // by those that have answered
	byGroup := map[uint16]protocol.SiteSet{}
	settled := func(node protocol.Node) bool {
		has, err := c.hasSavedRevocations(ctx, node, m)
		mu.Lock()
		defer mu.Unlock()
		if err != nil {
			return reach.Lasts()
		}
		if saved[node] = has; has && keepsRevocations(m, node) {
			if byGroup[node.Group] |= protocol.SetOf(node.Site); byGroup[node.Group].Len() > reach.Saved.Len() {
				reach.Saved = byGroup[node.Group]
			}
		}
		if reach.Lasts() {
			endSoon()
		}
		return has
	}
	var asking sync.WaitGroup
	for _, node := range nodes {
		asking.Go(func() {
			for !settled(node) && sleep.For(ctx, retryPause) {
			}
		})
	}
	asking.Wait()
	for _, node := range nodes {
		if has, answered := saved[node]; !answered {
			reach.Unreached = append(reach.Unreached, node)
		} else if !has {
			reach.Lacking = append(reach.Lacking, node)
		}
	}
	return reach
}

// hasSavedRevocations asks whether a node has m's revocations on its disk. It hands m to one that is behind, which may be cut off from the map.
func (c *Client) hasSavedRevocations(ctx context.Context, node protocol.Node, m *clustermap.Map) (bool, error) {
	text, header, err := c.do(ctx, call{node: node, path: fmt.Sprint("/map?after=", m.Version-1)})
	if err != nil {
		return false, err
	}
	if len(text) == 0 {
		c.do(ctx, c.ownCopy().to(node)) // the next question shows whether it took that
		return false, nil
	}
	held, err := c.notary().DecodeCopy(text, nil)
	return err == nil && held.RevokesAllOf(m) && header.Get(unsavedHeader) == "", nil
}
