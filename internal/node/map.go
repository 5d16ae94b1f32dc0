package node

import (
	"context"
	"errors"
	"io/fs"
	"sync"
	"time"

	"kestrel.example/kestrel/internal/base/sleep"
	"kestrel.example/kestrel/internal/clustermap"
	"kestrel.example/kestrel/internal/ops/admin"
	"kestrel.example/kestrel/internal/ops/cluster"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/protocol/wire"
)

const (
	// mapPollInterval is the time between a node's questions to its own site's replica of the map.
	mapPollInterval = 500 * time.Millisecond
	// pollsPerComplaint keeps a map that is offered again and again from filling the log.
	pollsPerComplaint = 120
	// jobInterval is the time between the looks that the map's leader takes at the jobs under way.
	jobInterval = 500 * time.Millisecond
	// reportTimeout is how long it then waits for the nodes' reports.
	reportTimeout = 2 * time.Second
	// commitTimeout is how long a proposed version of the map is waited for, and commitPoll how often it is looked for.
	commitTimeout = 2 * time.Second
	commitPoll    = 10 * time.Millisecond
)

// readMap takes up the node's last copy of the map. A node that has lost it works from
// the cluster file, and admits no provider, until it has learned the map again.
func (n *node) readMap() error {
	m, err := n.Cluster.ReadMap(n.Self)
	switch {
	case err == nil:
		if n.Cluster.Adopt(m); m.Version == 1 {
			n.firstMap = m
		}
	case errors.Is(err, wire.ErrVersion), errors.Is(err, fs.ErrPermission):
		return err
	default:
		n.Log.Warn("starting without a copy of the map", "error", err)
	}
	return nil
}

// saveMap puts a version on the disk before the node acts on it, so that a restart takes nothing
// back. A disk that fails must not keep a revocation from taking effect, so it adopts it anyway.
func (n *node) saveMap(m *clustermap.Map) error {
	n.saving.Lock()
	defer n.saving.Unlock()
	defer n.Cluster.Adopt(m)
	if newest := n.Cluster.Map(); newest.Version > m.Version {
		m = newest
	}
	return n.Cluster.WriteMap(n.Self, m)
}

// followMap learns of each new version, until ctx ends. It calls removed if the map has no more use for this process.
func (n *node) followMap(ctx context.Context, removed func()) {
	for seen := n.Cluster.Map().Version; ; {
		if m, _ := n.admin.Latest(ctx); m.Version > seen && !n.wouldAbandonCoins(m) {
			if err := n.saveMap(m); err != nil {
				n.Log.Error("cannot save the map", "error", err)
			}
			seen = m.Version
			n.Log.Debug("learned the map", "version", m.Version)
			select {
			case n.mapChanged <- struct{}{}:
			default:
			}
		}
		if _, wanted := n.endpoint(); !wanted {
			n.Log.Info("the map no longer has this node here")
			removed()
			return
		}
		if !sleep.For(ctx, mapPollInterval) {
			return
		}
	}
}

// wouldAbandonCoins reports whether a map has removed this node's shard, while the replica may still own
// ranges. Such a map is not adopted, so the replica runs on, and starts again after a restart.
func (n *node) wouldAbandonCoins(m *clustermap.Map) bool {
	if n.Self.Role != protocol.Shard || m.Topology.Has(n.Self) || !n.Cluster.Map().Topology.Has(n.Self) {
		return false
	}
	shard := n.report().Shard
	if shard != nil && shard.Ranges == 0 {
		return false
	}
	n.complaints.Do(func() {
		n.Log.Error("the map has removed this shard, but this replica may still own ranges, so it runs on: keep its directory, and see `kestrel status`")
	})
	return true
}

// endpoint returns the ports of this process, which is the node in service or the one that is to replace it.
func (n *node) endpoint() (_ cluster.Endpoint, wanted bool) {
	m := n.Cluster.Map()
	for _, endpoint := range []cluster.Endpoint{m.Nodes[n.Self], m.Arriving()[n.Self]} {
		if endpoint != (cluster.Endpoint{}) && endpoint.Generation == n.credential.Generation {
			return n.Cluster.Resolve(n.Self, endpoint), true
		}
	}
	return cluster.Endpoint{}, false
}

// A mapRole is a replica of the map, which also carries the jobs on while it leads.
type mapRole struct {
	replicaRole
	admin *admin.Client
}

func (r mapRole) Map() (*clustermap.Map, clustermap.Standing) {
	type result struct {
		m        *clustermap.Map
		standing clustermap.Standing
	}
	got := ask(r.loop, func() (got result) {
		got.m, got.standing = r.Server.Map()
		return got
	})
	return got.m, got.standing
}

func (r mapRole) Propose(ctx context.Context, next *clustermap.Map) (*clustermap.Map, error) {
	entry := next.Encode()
	if !ask(r.loop, func() bool { return r.ProposeMap(entry) }) {
		return nil, errors.New("it does not lead")
	}
	ctx, cancel := context.WithTimeout(ctx, commitTimeout)
	defer cancel()
	for sleep.For(ctx, commitPoll) {
		if m, _ := r.Map(); m != nil && m.Version >= next.Version {
			return m, nil
		}
	}
	return nil, errors.New("the map has no majority")
}

func (r mapRole) serve(ctx context.Context) error {
	for sleep.For(ctx, jobInterval) {
		if m, standing := r.Map(); standing == clustermap.Leads && len(m.UnderWay()) > 0 {
			r.advance(ctx, m)
		}
	}
	return r.replicaRole.serve(ctx)
}

// advance proposes what the nodes' reports allow. If that fails, the next look or the next leader does it.
func (r mapRole) advance(ctx context.Context, m *clustermap.Map) {
	asking, cancel := context.WithTimeout(ctx, reportTimeout)
	defer cancel()
	var facts clustermap.Facts
	var gathering sync.WaitGroup
	gathering.Go(func() { facts.Copies = r.admin.GatherAt(asking, m.Arriving()) })
	facts.Reports = r.admin.GatherAt(asking, m.Nodes)
	gathering.Wait()
	facts.Now = time.Now()
	if next := m.Advance(facts); next != nil {
		r.Propose(ctx, next)
	}
}
