package admin

import (
	"bytes"
	"testing"
	"time"

	"kestrel.example/kestrel/internal/lab/memnet"
	"kestrel.example/kestrel/internal/ops/cluster"
	"kestrel.example/kestrel/internal/protocol"
)

func (b *bed) honouring(node protocol.Node) *Client {
	c := b.client(b.credential(node, 0))
	c.Honour = func(serials []string) { c.cluster.Honour(serials) }
	return c
}

func TestOnlyTwoSitesCanShowARevocationOfAnEarlierEpoch(t *testing.T) {
	memnet.Run(t, func(t *testing.T) {
		b, thief := newBed(t), protocol.Node{Role: protocol.Validator}
		orphan, first := b.honouring(self.At(4)), must(b.cluster.Map().Refound(b.cluster.Nodes, time.Now()))
		orphan.cluster.Adopt(first)
		for site := range protocol.Site(2) {
			holder := b.client(b.credential(self.At(site), 0))
			holder.cluster.Adopt(b.revoking(b.cluster.Map(), thief.Serial(0)))
			b.serveAs(holder, orphan)
			orphan.compareWith(t.Context(), self.At(site))
			orphan.compareWith(t.Context(), self.At(site))
			if known := orphan.cluster.Map().Knows(thief, 0); known != (site == 0) {
				t.Errorf("on the word of %d sites, known is %t", site+1, known)
			}
		}
		if !bytes.Equal(cluster.EncodeCopy(orphan.cluster.Map()), cluster.EncodeCopy(first)) {
			t.Error("the version that it passes on has changed")
		}
	})
}

func TestANodeThatRefusesALaterEpochHonoursItsRevocations(t *testing.T) {
	b := newBed(t)
	node, later := b.honouring(self), must(b.revoking(b.cluster.Map(), "abc").Refound(b.cluster.Nodes, time.Now()))
	must(0, must(cluster.ReadOffline(b.cluster.OfflineDir(), b.cluster)).SignFirst(b.cluster, later))
	node.cluster.Adopt(b.revoking(b.cluster.Map(), "def"))
	must(node.Take(cluster.EncodeCopy(later)))
	node.cluster.Adopt(node.cluster.Map().Next())
	if m := node.cluster.Map(); m.Epoch() != 0 || m.Admits(protocol.Operator, "", "abc") {
		t.Errorf("at version %d, it has revoked %v and %v", m.Version, m.Revoked, m.RevokedElsewhere())
	}
}
