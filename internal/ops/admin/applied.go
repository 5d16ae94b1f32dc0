package admin

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"sync"

	"kestrel.example/kestrel/internal/clustermap"
	"kestrel.example/kestrel/internal/protocol"
)

// serveApplied answers with the latest version that the replica has applied. That has no signatures, and so is only its own word.
func (k *Keeper) serveApplied(w http.ResponseWriter, _ *http.Request) {
	if m, _ := k.Replica.Map(); m != nil {
		w.Write(m.Encode())
	} else {
		http.Error(w, "it has yet to read its checkpoint", http.StatusServiceUnavailable)
	}
}

// Applied is what the map's replicas say that they have applied.
type Applied struct {
	// Hidden says that some replica has a version which it can neither sign nor show.
	Hidden error
	maps   []*clustermap.Map // one for each site that has answered
}

// Applied asks the replicas of the cluster's map.
func (c *Client) Applied(ctx context.Context) Applied {
	ctx, cancel := c.withTimeout(ctx, attemptTimeout, coldTrips)
	defer cancel()
	var maps [protocol.Sites]*clustermap.Map
	var hidden [protocol.Sites]error
	var asking sync.WaitGroup
	for _, node := range c.cluster.NodesOf(protocol.Map) {
		asking.Go(func() {
			body, _, err := c.do(ctx, call{node: node, path: "/map/applied"})
			if m, unread := clustermap.Decode(body); err == nil && unread == nil {
				maps[node.Site] = m
				return
			}
			for _, r := range c.GatherAt(ctx, map[protocol.Node]clustermap.Endpoint{node: c.cluster.Endpoint(node)}) {
				if r.MapObjection != "" {
					hidden[node.Site] = fmt.Errorf("%s does not show it, so restart that node with this program", node)
				}
			}
		})
	}
	asking.Wait()
	return Applied{errors.Join(hidden[:]...), slices.DeleteFunc(maps[:], func(m *clustermap.Map) bool { return m == nil })}
}

// After returns those of the versions that follow from another.
func (a Applied) After(old *clustermap.Map) []*clustermap.Map {
	return slices.DeleteFunc(slices.Clone(a.maps), func(m *clustermap.Map) bool { return !m.Follows(old) })
}

// Agreed returns the latest version that replicas at three sites have applied, or nil.
func (a Applied) Agreed() (latest *clustermap.Map) {
	for _, m := range a.maps {
		hash, sites := m.HashOf(m.Version), 0
		for _, other := range a.maps {
			if bytes.Equal(other.HashOf(m.Version), hash) {
				sites++
			}
		}
		if sites >= protocol.Majority && (latest == nil || m.Version > latest.Version) {
			latest = m
		}
	}
	return latest
}
