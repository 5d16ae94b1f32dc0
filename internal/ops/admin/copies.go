package admin

import (
	"bytes"
	"context"
	"maps"
	"slices"
	"sync"

	"kestrel.example/kestrel/internal/clustermap"
	"kestrel.example/kestrel/internal/protocol"
)

// Three replicas that have been moved or replaced can still sign a copy, and a reader that has only the cluster file cannot tell.
// So a copy is believed only if nodes at two sites bear it out, or if each that is borne out so knows its signers.
// The map's own replicas bear nothing out, since those are whose credentials the thief has.
// The thief of a retired authority can sign as any replica, so under one no signer is known.

// Copies are the different versions of the map that nodes hold, which need not follow from each other.
type Copies struct {
	Maps    []*clustermap.Map                   // that are believed
	Doubted []*clustermap.Map                   // the others
	Holders map[*clustermap.Map][]protocol.Node // some of them, for each
}

// AllCopies returns the cluster's map and every other that some node holds, and adopts none. It believes the versions that are named.
// It has then asked all the nodes of the [clustermap.Furthest], and returns the sites at which those answered.
func (c *Client) AllCopies(ctx context.Context, named ...uint64) (Copies, protocol.SiteSet) {
	return c.copies(ctx, named, func(asked, furthest *clustermap.Map) bool { return furthest == asked })
}

// RecentCopies is [Client.AllCopies] for a map that may keep changing. It asks again only if there are other nodes to ask.
func (c *Client) RecentCopies(ctx context.Context, named ...uint64) (Copies, protocol.SiteSet) {
	return c.copies(ctx, named, sameNodes)
}

func sameNodes(asked, furthest *clustermap.Map) bool {
	return furthest == asked || asked.Version > 0 && maps.Equal(asked.Nodes, furthest.Nodes)
}

// maxRoundsOfCopies keeps a thief who signs a new version for each question from holding the reader for ever.
const maxRoundsOfCopies = 8

func (c *Client) copies(ctx context.Context, named []uint64, enough func(asked, furthest *clustermap.Map) bool) (believed Copies, sites protocol.SiteSet) {
	own := c.cluster.Map()
	seen := Copies{Maps: []*clustermap.Map{own}, Holders: map[*clustermap.Map][]protocol.Node{}}
	for asked, round := own, 1; ; round++ {
		sites = c.addCopies(ctx, asked, &seen)
		believed = c.sift(seen, own, named)
		furthest := clustermap.Furthest(believed.Maps)
		if enough(asked, furthest) {
			return believed, sites
		} else if round == maxRoundsOfCopies {
			return believed, 0
		}
		asked = furthest
	}
}

// sift sorts out the copies that are believed.
func (c *Client) sift(seen Copies, own *clustermap.Map, named []uint64) Copies {
	borneOut := slices.DeleteFunc(slices.Clone(seen.Maps), func(m *clustermap.Map) bool { return m.Version == 0 || seen.sitesOf(m).Len() < 2 })
	sifted := Copies{Holders: seen.Holders}
	for _, m := range seen.Maps {
		strangeTo := func(judge *clustermap.Map) bool {
			return c.notary().SignedAt(m, judge, m.Signatures...).Len() < protocol.Majority
		}
		// The reader's own copy can say nothing of the signers of an earlier epoch.
		strange := c.Retired != nil || slices.ContainsFunc(borneOut, strangeTo) || m.Epoch() >= own.Epoch() && strangeTo(own)
		if !strange || m == own || slices.Contains(borneOut, m) || slices.Contains(named, m.Version) {
			sifted.Maps = append(sifted.Maps, m)
		} else {
			sifted.Doubted = append(sifted.Doubted, m)
		}
	}
	return sifted
}

// sitesOf returns the sites that bear a version out, by holding it or one that names it as an ancestor.
func (c *Copies) sitesOf(m *clustermap.Map) (sites protocol.SiteSet) {
	hash := m.HashOf(m.Version)
	for _, other := range c.Maps {
		if !bytes.Equal(other.HashOf(m.Version), hash) {
			continue
		}
		for _, holder := range c.Holders[other] {
			if holder.Role != protocol.Map {
				sites |= protocol.SetOf(holder.Site)
			}
		}
	}
	return sites
}

// addCopies asks the nodes of one version for any other.
func (c *Client) addCopies(ctx context.Context, of *clustermap.Map, copies *Copies) (sites protocol.SiteSet) {
	ctx, cancel := c.withTimeout(ctx, attemptTimeout, coldTrips)
	defer cancel()
	path := anyCopyBut(of)
	if c.Retired != nil {
		path += "&saved=yes"
	}
	var mu sync.Mutex
	var asking sync.WaitGroup
	for node, at := range of.Nodes {
		asking.Go(func() {
			body, _, err := c.do(ctx, call{node: node, at: at, path: path})
			m := of
			if err == nil && len(body) > 0 {
				m, err = c.notary().DecodeCopy(body, nil)
			}
			if err != nil {
				return
			}
			mu.Lock()
			defer mu.Unlock()
			if copies.add(m, node); node.Role != protocol.Map {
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
