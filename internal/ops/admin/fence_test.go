//go:build long || tooling

package admin

import (
	"context"
	"fmt"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"kestrel.example/kestrel/internal/clustermap"
	"kestrel.example/kestrel/internal/ops/pki"
	"kestrel.example/kestrel/internal/protocol"
)

func TestAMapThatTheNextEpochHasReadSignsAndConfirmsNothing(t *testing.T) {
	t.Parallel()
	b := newBed(t)
	b.start(0, 1, 2, 3, 4)
	operator, successor := b.operator(), b.client(b.credential(mapAt(0), clustermap.FirstVersion(1)))
	must(operator.Change(t.Context(), acceptBank))
	for site := range protocol.Site(protocol.Sites) {
		must(0, successor.ask(t.Context(), successor.newerCopy().to(mapAt(site))).err)
	}
	ctx, cancel := context.WithTimeout(t.Context(), attemptTimeout)
	defer cancel()
	if version, err := operator.Change(ctx, clustermap.Command{Verb: clustermap.Revoke, Provider: "bank"}); err == nil {
		t.Errorf("version %d was confirmed, and the next epoch has read %d", version, successor.cluster.Map().Version)
	}
	if _, _, err := operator.do(t.Context(), call{node: mapAt(1), path: fmt.Sprint("/map/signature?version=", successor.cluster.Map().Version+1)}); err == nil {
		t.Error("a replica signs the next version")
	}
}

func TestOnlyTheNextEpochRaisesAFenceAndItEnds(t *testing.T) {
	held := &clustermap.Map{Version: 5}
	next, first := &clustermap.Map{Version: 6}, &clustermap.Map{Version: clustermap.FirstVersion(1)}
	synctest.Test(t, func(t *testing.T) {
		var f fence
		passes := func(m *clustermap.Map) (passed bool) {
			f.pass(m, func(*clustermap.Map) { passed = true })
			return passed
		}
		for _, caller := range []pki.Identity{{Role: protocol.Operator}, {Role: protocol.Map, Generation: 6}, {Role: protocol.Shard, Generation: first.Version}} {
			if f.raiseFor(caller, held); !passes(next) {
				t.Fatalf("%+v has raised the fence", caller)
			}
		}
		if f.raiseFor(pki.Identity{Role: protocol.Map, Generation: first.Version}, held); passes(next) || !passes(first) {
			t.Error("the fence should stop the old epoch, and no other")
		}
		if time.Sleep(FenceTime); !passes(next) {
			t.Error("the fence is still up")
		}
	})
}

// Site a leads, and has confirmed a change. Site b has signed it, and has yet to get a copy. Only site b is asked.
func TestAReplicaShowsTheNextEpochAVersionThatItHasOnlySigned(t *testing.T) {
	t.Parallel()
	b := newBed(t)
	for site := range protocol.Site(protocol.Majority) { // without [Keeper.Run], which would soon fetch the signatures
		c := b.client(must(b.cluster.NodeCredential(mapAt(site))))
		keeper := &Keeper{Replica: bedReplica{b, site}, Client: c}
		port := Port{Cluster: c.cluster, Credential: c.credential, Client: c, Log: slog.New(slog.DiscardHandler), Keeper: func() *Keeper { return keeper }}
		go port.Serve(t.Context(), b.listeners[mapAt(site)])
	}
	for site := protocol.Site(protocol.Majority); site < protocol.Sites; site++ {
		b.listeners[mapAt(site)].Close()
	}
	confirmed := must(b.operator().Change(t.Context(), acceptBank))
	successor := b.client(b.credential(mapAt(0), clustermap.FirstVersion(1)))
	for range 10 { // a busy machine may need more than one
		successor.ask(t.Context(), successor.newerCopy().to(mapAt(1)))
	}
	if got := successor.cluster.Map().Version; got != confirmed {
		t.Errorf("the next epoch has read version %d, and %d was confirmed", got, confirmed)
	}
}
