package admin

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"sync"

	"kestrel.example/kestrel/internal/clustermap"
	"kestrel.example/kestrel/internal/protocol"
)

// Copies are the different versions of the map that nodes hold, which need not follow from each other.
type Copies struct {
	Maps    []*clustermap.Map
	Holders map[*clustermap.Map][]protocol.Node // some of them, for each
}

// AllCopies returns the cluster's map and every other that some node holds, and adopts none.
// It has then asked all the nodes of the [clustermap.Furthest], and returns the sites at which those answered.
func (c *Client) AllCopies(ctx context.Context) (Copies, protocol.SiteSet) {
	own := c.cluster.Map()
	copies := Copies{[]*clustermap.Map{own}, map[*clustermap.Map][]protocol.Node{}}
	for asked := own; ; {
		sites := c.addCopies(ctx, asked, &copies)
		furthest := clustermap.Furthest(copies.Maps)
		if furthest == asked {
			return copies, sites
		}
		asked = furthest
	}
}

// addCopies asks the nodes of one version for any other.
func (c *Client) addCopies(ctx context.Context, of *clustermap.Map, copies *Copies) (sites protocol.SiteSet) {
	ctx, cancel := context.WithTimeout(ctx, attemptTimeout)
	defer cancel()
	own, path := c.cluster.Map(), fmt.Sprintf("/map?after=%d&unless=%x", of.Version, of.HashOf(of.Version))
	var mu sync.Mutex
	var asking sync.WaitGroup
	for node, at := range of.Nodes {
		asking.Go(func() {
			body, _, err := c.do(ctx, call{node: node, at: at, path: path})
			var m *clustermap.Map
			if err == nil && len(body) > 0 {
				m, err = c.notary.DecodeCopy(body, nil)
			}
			if err != nil {
				return
			}
			// The signers must be good by the reader's own copy, which can say nothing of those of an earlier epoch.
			good := m != nil && (m.Epoch() < own.Epoch() || c.notary.SignedAt(m, own, m.Signatures...).Len() >= protocol.Majority)
			mu.Lock()
			defer mu.Unlock()
			if good {
				copies.add(m, node)
			} else if m == nil {
				copies.add(of, node)
			}
			if good || m == nil || m.Version < own.Version {
				sites |= protocol.SetOf(node.Site)
			}
		})
	}
	asking.Wait()
	return sites
}

func (c *Copies) add(m *clustermap.Map, holder protocol.Node) {
	same := func(o *clustermap.Map) bool {
		return o == m || o.Version == m.Version && bytes.Equal(o.Encode(), m.Encode())
	}
	if i := slices.IndexFunc(c.Maps, same); i >= 0 {
		m = c.Maps[i]
	} else {
		c.Maps = append(c.Maps, m)
	}
	if !slices.Contains(c.Holders[m], holder) {
		c.Holders[m] = append(c.Holders[m], holder)
	}
}
