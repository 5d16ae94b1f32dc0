//go:build long || tooling

package admin

import (
	"context"
	"slices"
	"testing"
	"time"

	"kestrel.example/kestrel/internal/clustermap"
	"kestrel.example/kestrel/internal/lab/memnet"
	"kestrel.example/kestrel/internal/ops/cluster"
	"kestrel.example/kestrel/internal/ops/pki"
	"kestrel.example/kestrel/internal/protocol"
)

// Only the coordinator's replicas run, and none can reach the map. Some have disks that save nothing.
func TestARevocationLastsOnlyOnceThreeSitesHaveSavedIt(t *testing.T) {
	for _, sound := range []protocol.Site{protocol.Majority - 1, protocol.Majority} {
		memnet.Run(t, func(t *testing.T) {
			b := newBed(t)
			operator, replicas := b.operator(), b.cluster.NodesOf(protocol.Coordinator)
			for _, node := range replicas {
				c := b.client(b.credential(node, 0))
				c.Adopt = func(m *clustermap.Map) {
					if c.cluster.Adopt(m); node.Site < sound {
						must(0, c.cluster.WriteMap(node, m))
					}
				}
				b.serveAs(c, operator)
			}
			operator.cluster.Adopt(b.revoking(b.cluster.Map(), "abc"))
			ctx, cancel := context.WithTimeout(t.Context(), commandTimeout)
			defer cancel()
			reach := operator.AwaitRevocations(ctx)
			if reach.Lasts() != (sound == protocol.Majority) || !slices.Equal(reach.Lacking, replicas[sound:]) || len(reach.Unreached) != len(b.cluster.AllNodes())-len(replicas) {
				t.Errorf("with %d sound disks, the reach is %+v", sound, reach)
			}
		})
	}
}

func TestAnOperatorsConnectionAndItsWaitingCallEndWithItsCredential(t *testing.T) {
	const after = 3 * time.Second
	for _, lifetime := range []time.Duration{after, time.Hour} {
		memnet.Run(t, func(t *testing.T) {
			b := newBed(t)
			credential := must(must(pki.LoadAuthority(b.cluster.AuthorityPath())).IssuingFor(lifetime).Issue(protocol.Operator, "leaver"))
			idle, waiting, node := b.client(credential), b.client(credential), b.client(b.credential(self, 0))
			b.serveAs(node, idle, waiting)
			if revoked := b.revoking(b.cluster.Map(), credential.Serial); lifetime > after {
				time.AfterFunc(after, func() { node.cluster.Adopt(revoked) })
			}
			status := call{node: self, path: "/status"}
			if _, _, err := idle.do(t.Context(), status); err != nil {
				t.Fatal(err)
			}
			began := time.Now()
			_, _, err := waiting.do(t.Context(), call{node: self, path: "/debug/pprof/threadcreate?seconds=8"})
			if took := time.Since(began); err == nil || took < after || took > after+time.Second {
				t.Errorf("with a lifetime of %s, the call ended after %s, with %v", lifetime, took, err)
			}
			if _, _, err := idle.do(t.Context(), status); err == nil || isForbidden(err) != (lifetime > after) {
				t.Errorf("with a lifetime of %s, the open connection got %v", lifetime, err)
			}
		})
	}
}

// Site e has a new disk, so it cannot say which revocations it once saved.
func TestANodeWithNoCopyDoesNotCountAsASiteThatHasAnswered(t *testing.T) {
	memnet.Run(t, func(t *testing.T) {
		b := newBed(t)
		reader := b.operator()
		b.serveAs(b.client(b.credential(self, 0)), reader)
		b.serveAs(NewClient(must(cluster.Load(b.cluster.Path())), b.credential(self.At(4), 0)), reader)
		if _, sites := reader.AllCopies(t.Context()); sites != protocol.SetOf(self.Site) {
			t.Errorf("the sites are %v", sites)
		}
	})
}
