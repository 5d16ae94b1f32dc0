package backup

import (
	"context"
	"log/slog"
	"math"
	"sync/atomic"
	"testing"
	"time"

	"kestrel.example/kestrel/internal/base/timing"
	"kestrel.example/kestrel/internal/clustermap"
	"kestrel.example/kestrel/internal/ops/admin"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/replica/directory"
	"kestrel.example/kestrel/internal/replica/peers"
)

// lagging is a cluster whose sites c and d are always one entry behind, and can be kept from going beyond some entry.
type lagging struct {
	*rig
	stuckAt atomic.Uint64
}

func (l *lagging) KeepLog(ctx context.Context, h admin.Host, stored uint64) (directory.Span, error) {
	span, err := l.rig.KeepLog(ctx, h, stored)
	if h.Site == 2 || h.Site == 3 {
		span.Applied = min(span.Applied-1, l.stuckAt.Load())
	}
	return span, err
}

// Bug 682. The backup cannot reach a and b, which go on settling payments with e.
func TestABackupThatReachesOnlyOneCurrentReplicaSaysThatItIsBehind(t *testing.T) {
	withRig(t, func(r *rig) {
		const never = 1 << 40
		nodes := &lagging{rig: r}
		nodes.stuckAt.Store(never)
		r.silent = protocol.SetOf(0, 1)
		ctx, cancel := context.WithCancel(context.Background())
		ended := make(chan error)
		go func() {
			ended <- Ship(ctx, Config{Cluster: r.Cluster, Credential: r.credential, Nodes: nodes, Store: r.store, Log: slog.New(slog.DiscardHandler), BaseEvery: time.Hour, BytesPerSecond: 1 << 20})
		}()
		defer func() { cancel(); <-ended }()
		time.Sleep(20 * second)
		r.wantCurrent()

		nodes.stuckAt.Store(r.applied())
		time.Sleep(20 * second)
		if r.status().BehindMS < 19_000 || time.Since(r.newest().CurrentAt) < 19*second {
			t.Errorf("it has stored nothing for 20 s, and claims to be %d ms behind", r.status().BehindMS)
		}
		nodes.stuckAt.Store(never)
		time.Sleep(5 * second)
		r.wantCurrent()
	})
}

// unapplied is a cluster whose replicas save every entry, and can be kept from applying those beyond one.
type unapplied struct{ lagging }

func (u *unapplied) KeepLog(ctx context.Context, h admin.Host, stored uint64) (directory.Span, error) {
	span, err := u.rig.KeepLog(ctx, h, stored)
	span.Saved, span.Applied = span.Applied+1, min(span.Applied, u.stuckAt.Load())
	return span, err
}

func TestABackupIsBehindWhileItsReplicasHaveSavedMoreThanTheyHaveApplied(t *testing.T) {
	withRig(t, func(r *rig) {
		nodes := &unapplied{lagging{rig: r}}
		nodes.stuckAt.Store(math.MaxUint64)
		r.silent = protocol.SetOf(0, 1)
		r.shipFrom(nodes, time.Hour)
		time.Sleep(10 * second)
		r.wantCurrent()

		nodes.stuckAt.Store(r.applied())
		time.Sleep(20 * second)
		if r.status().BehindMS < 19_000 || time.Since(r.newest().CurrentAt) < 19*second {
			r.t.Errorf("it has stored nothing for 20 s, and claims to be %d ms behind", r.status().BehindMS)
		}
		nodes.stuckAt.Store(math.MaxUint64)
		time.Sleep(5 * second)
		r.wantCurrent()
	})
}

// wiped is a cluster whose site c may have forgotten entries.
type wiped struct {
	*rig
	unproven atomic.Bool
}

func (w *wiped) KeepLog(ctx context.Context, h admin.Host, stored uint64) (directory.Span, error) {
	span, err := w.rig.KeepLog(ctx, h, stored)
	span.Unproven = h.Site == 2 && w.unproven.Load()
	return span, err
}

// Bug 1900. The backup cannot reach a and b, which may have settled payments with c.
func TestAnUnprovenReplicaDoesNotShowABackupWhereTheLogEnds(t *testing.T) {
	withRig(t, func(r *rig) {
		nodes := &wiped{rig: r}
		r.silent = protocol.SetOf(0, 1)
		r.shipFrom(nodes, time.Hour)
		time.Sleep(10 * second)
		r.wantCurrent()

		nodes.unproven.Store(true)
		time.Sleep(20 * second)
		if r.status().BehindMS < 19_000 || time.Since(r.newest().CurrentAt) < 19*second {
			r.t.Errorf("no proven majority has answered for 20 s, and it claims to be %d ms behind", r.status().BehindMS)
		}
		nodes.unproven.Store(false)
		time.Sleep(5 * second)
		r.wantCurrent()
	})
}

// cloned is a cluster in which the logs at some sites have a nonce for the replicas at some others.
type cloned struct {
	*rig
	knowing, fenced protocol.SiteSet // under the rig's lock
}

func (c *cloned) KeepLog(ctx context.Context, h admin.Host, stored uint64) (directory.Span, error) {
	span, err := c.rig.KeepLog(ctx, h, stored)
	span.ID, span.Nonces = peers.FoundingID(h.Site), map[peers.ID]uint64{}
	c.set(func() {
		for site := range protocol.Site(protocol.Sites) {
			if c.knowing.Has(h.Site) && c.fenced.Has(site) {
				span.Nonces[peers.FoundingID(site)] = 7
			}
		}
	})
	return span, err
}

// Bug 2182. The backup cannot reach a and b, which may have settled payments with a clone of c. Only d has its nonce.
func TestAnOriginalThatACloneHasFencedDoesNotShowABackupWhereTheLogEnds(t *testing.T) {
	withRig(t, func(r *rig) {
		nodes := &cloned{rig: r}
		r.silent = protocol.SetOf(0, 1)
		r.shipFrom(nodes, time.Hour)
		time.Sleep(10 * second)
		r.wantCurrent()

		r.set(func() { nodes.knowing, nodes.fenced = protocol.SetOf(3), protocol.SetOf(2) })
		time.Sleep(20 * second)
		if r.status().BehindMS < 19_000 || time.Since(r.newest().CurrentAt) < 19*second {
			r.t.Errorf("only two voters have answered for 20 s, and it claims to be %d ms behind", r.status().BehindMS)
		}
		r.set(func() { nodes.knowing = protocol.SetOf(2, 3) }) // the nonce is c's own after all
		time.Sleep(10 * second)
		r.wantCurrent()

		r.set(func() {
			r.silent, nodes.knowing, nodes.fenced = protocol.SetOf(0), protocol.SetOf(3), protocol.SetOf(0, 1, 2, 4)
		}) // d lies
		time.Sleep(20 * second)
		r.wantCurrent()
	})
}

// swapped is a cluster in which the logs at some sites have given the votes of some sites to new identities.
type swapped struct{ cloned }

func (s *swapped) KeepLog(ctx context.Context, h admin.Host, stored uint64) (directory.Span, error) {
	span, err := s.rig.KeepLog(ctx, h, stored)
	span.ID = peers.FoundingID(h.Site)
	s.set(func() {
		for site := range protocol.Site(protocol.Sites) {
			if span.Voters[site] = peers.FoundingID(site); s.knowing.Has(h.Site) && s.fenced.Has(site) {
				span.Voters[site] = peers.NewID(2, site)
			}
		}
	})
	return span, err
}

// moving is a cluster in which the replica of shard 0 at site c gets a new host, which never answers.
type moving struct{ *world }

var mover = protocol.Node{Role: protocol.Shard, Site: 2}

func (m moving) KeepLog(ctx context.Context, h admin.Host, stored uint64) (directory.Span, error) {
	if h.Endpoint.Generation != 0 {
		<-ctx.Done()
	}
	return m.rig.KeepLog(ctx, h, stored)
}

func (m moving) goOn(step clustermap.Step) {
	m.set(func() {
		m.truth = m.truth.Next()
		to := m.truth.Nodes[mover]
		to.Generation = 1
		job := clustermap.Job{Nodes: []protocol.Node{mover}, Step: step}
		if step == clustermap.Joining {
			m.truth.Nodes[mover] = to
		} else if step != clustermap.Done {
			job.To = map[protocol.Node]clustermap.Endpoint{mover: to}
		}
		m.truth.Jobs = []*clustermap.Job{&job}
	})
}

func TestABackupNamesTheSitesThatItCannotReach(t *testing.T) {
	withRig(t, func(r *rig) {
		r.silent = protocol.SetOf(1)
		r.ship(time.Hour)
		time.Sleep(unreachedTime + 2*second)
		r.wantTrouble("coordinator-0-b")
		r.set(func() { r.silent = 0 })
		time.Sleep(timing.Recover)
		r.wantTrouble("")
	})
}

func TestABackupGoesOnOverTheLongestRoundTrips(t *testing.T) {
	withRig(t, func(r *rig) {
		r.roundTrip = timing.LongestRoundTrip
		r.ship(time.Hour)
		time.Sleep(3 * time.Minute)
		if r.wantWhole(); time.Since(r.newest().CurrentAt) > 40*second {
			r.t.Errorf("the store is current at %s", r.newest().CurrentAt)
		}
	})
}
