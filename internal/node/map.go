package node

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"time"

	"kestrel.example/kestrel/internal/base/sleep"
	"kestrel.example/kestrel/internal/base/timing"
	"kestrel.example/kestrel/internal/clustermap"
	"kestrel.example/kestrel/internal/node/roles"
	"kestrel.example/kestrel/internal/ops/admin"
	"kestrel.example/kestrel/internal/ops/cluster"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/protocol/health"
	"kestrel.example/kestrel/internal/protocol/wire"
)

// readMap takes up the node's last copy of the map. A node whose copy is lost or damaged works from
// the cluster file, and admits no provider, until it has learned the map again.
func (n *node) readMap() error {
	m, err := n.Cluster.ReadMap(n.Self)
	switch {
	case err == nil:
		if n.Cluster.Adopt(m); m.IsFirst() {
			n.firstMap = m
		}
	case errors.Is(err, wire.ErrVersion), errors.Is(err, fs.ErrPermission):
		return err
	default:
		n.Log.Warn("starting without a copy of the map", "error", err)
	}
	return nil
}

// adopt makes a version whose signatures are good the node's own. It takes effect at once, and is
// saved afterwards, so that a disk that hangs or fails cannot keep a revocation from taking effect.
func (n *node) adopt(m *clustermap.Map) {
	if held := n.Cluster.Map(); held.Version > 0 && m.Epoch() > held.Epoch() {
		if err := (clustermap.Succession{Old: held, New: m}).Check(); err != nil {
			n.complain(fmt.Errorf("%w, so this node keeps version %d: run `kestrel change refound-map`", err, held.Version))
		}
	}
	// A node that has lost its copy may be offered one from before the job that made it, which would have no use for it.
	if m.Version <= n.Cluster.Map().Version || m.Version < n.credential.Generation || n.wouldAbandonCoins(m) || !n.Cluster.Adopt(m) {
		return
	}
	n.Log.Debug("learned the map", "version", m.Version)
	nudge(n.mapChanged)
	nudge(n.unsaved)
}

// honour refuses some serials that the node's own side of a fork has not revoked.
func (n *node) honour(serials []string) {
	if n.Cluster.Honour(serials) {
		nudge(n.mapChanged)
	}
}

// awaitAnyMap asks until the node has a copy. After a change of authority there is none until the map's replicas have caught up.
func (n *node) awaitAnyMap(ctx context.Context) error {
	for {
		if m, _ := n.admin.Latest(ctx); m.Version > 0 {
			return nil
		}
		if !sleep.For(ctx, admin.PollInterval) {
			return ctx.Err()
		}
	}
}

// askIfCalledOff has a process that a job awaits look for a newer map before it opens a port. If the job was called off, the next one may have its ports.
func (n *node) askIfCalledOff(ctx context.Context) {
	if at, awaited := n.Cluster.Map().Arriving()[n.Self]; !awaited || at.Generation != n.credential.Generation {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, timing.Failover)
	defer cancel()
	n.admin.Latest(ctx) // without an answer it starts, since it may hold its replica's vote
	if _, wanted := n.endpoint(); !wanted {
		_ = n.saveMap() // or it asks again at its next start
	}
}

// askForMap asks for a newer map at a node's peer port.
func (n *node) askForMap(peer protocol.Node) {
	if links := n.links.Load(); links != nil {
		links.AskForMap(peer)
	}
}

// takeMap takes the answer.
func (n *node) takeMap(from protocol.Node, signed []byte) {
	if _, err := n.admin.Take(signed); err != nil {
		n.complain(fmt.Errorf("refused a copy from %s: %w", from, err))
	}
}

// nudge leaves a token in a channel, unless one is there.
func nudge(waiting chan struct{}) {
	select {
	case waiting <- struct{}{}:
	default:
	}
}

// saveMap puts the node's copy on its disk.
func (n *node) saveMap() error {
	n.saving.Lock()
	defer n.saving.Unlock()
	err := n.Cluster.WriteMap(n.Self, n.Cluster.Map())
	n.saveFailed.Store(err != nil)
	return err
}

// keepMap saves each version that the node adopts, until ctx ends. It calls removed if the map has no more use for this process.
func (n *node) keepMap(ctx context.Context, removed func()) {
	for {
		select {
		case <-n.unsaved:
		case <-ctx.Done():
			return
		}
		_, wanted := n.endpoint()
		if err := n.saveMap(); err != nil {
			n.complain(fmt.Errorf("saving it: %w", err))
			time.AfterFunc(admin.PollInterval, func() { nudge(n.unsaved) })
		}
		if !wanted {
			n.Log.Info("the map no longer has this node here")
			removed()
			return
		}
	}
}

// complain logs a trouble with the map, which would recur at every poll, now and then.
func (n *node) complain(err error) {
	n.complaints.Do(func() { n.Log.Error("cannot follow the map", "error", err) })
}

// wouldAbandonCoins reports whether a map has removed this node's shard, while the replica may still hold
// coins. Such a map is not adopted, so the replica runs on, and starts again after a restart. An outvoted replica goes by its peers, whom the signers asked.
func (n *node) wouldAbandonCoins(m *clustermap.Map) bool {
	if _, listed := m.Nodes[n.Self]; listed || n.Self.Role != protocol.Shard {
		return false
	}
	job := n.Cluster.Map().JobOf(n.Self)
	neverStarted, report := job != nil && job.Step == clustermap.Starting && n.role.Load() == nil, n.report()
	if neverStarted || report.Shard.Empty() || report.Outvoted() {
		return false
	}
	n.complain(errors.New("it has removed this shard, but this replica may still hold coins, so it runs on: keep its directory, and see docs/changing.md"))
	return true
}

// endpoint returns the ports of this process, which is the node in service or the one that is to replace it.
func (n *node) endpoint() (_ cluster.Endpoint, wanted bool) {
	endpoint := n.Cluster.HostOf(n.Self, n.credential.Generation)
	return endpoint, endpoint != cluster.Endpoint{}
}

// A mapRole is a replica of the map.
type mapRole struct {
	replicaRole
	keeper *admin.Keeper
}

func newMapRole(replica replicaRole, client *admin.Client) mapRole {
	r := mapRole{replica, &admin.Keeper{Client: client}}
	r.keeper.Replica, r.keeper.MakeWay = r, func() { r.loop.do(r.Replica().Blame) }
	r.keeper.Votes = func() bool { return ask(r.loop, r.ReplicaReport).Votes() }
	r.keeper.RoundTrip = func() time.Duration { return ask(r.loop, r.Replica().RoundTrip) }
	return r
}

func (r mapRole) Map() (*clustermap.Map, clustermap.Standing) {
	type result struct {
		m        *clustermap.Map
		standing clustermap.Standing
	}
	got := ask(r.loop, func() (got result) {
		got.m, got.standing = roles.Map(r.Server)
		return got
	})
	return got.m, got.standing
}

func (r mapRole) Propose(entry []byte) bool {
	return ask(r.loop, func() bool { return r.Replica().Propose(entry) })
}

func (r mapRole) report() health.Report {
	report := r.replicaRole.report()
	report.MapGoneBack, report.MapObjection = r.keeper.GoneBack(), r.keeper.Objection()
	return report
}

func (r mapRole) serve(ctx context.Context) error {
	r.keeper.Run(ctx)
	return r.replicaRole.serve(ctx)
}
