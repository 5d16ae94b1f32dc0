package admin

import (
	"context"
	"fmt"
	"slices"
	"sync"

	"kestrel.example/kestrel/internal/clustermap"
	"kestrel.example/kestrel/internal/protocol"
)

// A founding that fails may leave its first version at a node, while the old map goes on. No node offers that one an earlier epoch, so
// it asks. The signers of such a copy have been replaced, and may be a thief's. So a revocation counts once nodes at two sites show it.

// An otherSide has, for each site, the revocations that its last copy had and ours lacks.
type otherSide struct {
	atStart sync.Once

	mu      sync.Mutex
	revoked [protocol.Sites][]string
}

// note takes one site's word, and returns what of that another bears out.
func (o *otherSide) note(site protocol.Site, serials []string) (borneOut []string) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.revoked[site] = nil
	others := slices.Sorted(slices.Values(slices.Concat(o.revoked[:]...)))
	o.revoked[site] = serials
	return slices.DeleteFunc(slices.Clone(serials), func(serial string) bool {
		_, found := slices.BinarySearch(others, serial)
		return !found
	})
}

// compareWith asks a node for its copy, if ours may be that of a founding which has failed.
func (c *Client) compareWith(ctx context.Context, node protocol.Node) {
	held := c.cluster.Map()
	if held.FoundedFrom == 0 || c.Honour == nil || c.credential.Role == protocol.Map { // no replica runs on such a version
		return
	}
	ctx, cancel := c.withTimeout(ctx, attemptTimeout, coldTrips)
	defer cancel()
	text, _, _ := c.do(ctx, call{node: node, path: anyCopyBut(held)}.once()) // without which nothing decodes
	if m, err := c.notary().DecodeCopy(text, nil); err == nil {
		c.Honour(c.otherSide.note(node.Site, clustermap.Succession{Old: m, New: held}.LostRevocations()))
	}
}

// compareWithAll is [Client.compareWith] for a node at each site.
func (c *Client) compareWithAll(ctx context.Context) {
	var asking sync.WaitGroup
	for site := range protocol.Site(protocol.Sites) {
		asking.Go(func() { c.compareWith(ctx, c.anyNodeAt(site)) })
	}
	asking.Wait()
}

func anyCopyBut(m *clustermap.Map) (path string) {
	return fmt.Sprintf("/map?after=%d&unless=%x", m.Version, m.HashOf(m.Version))
}
