//go:build long || tooling

package transport

import (
	"bytes"
	"context"
	"sync/atomic"
	"testing"
	"time"

	"kestrel.example/kestrel/internal/ops/cluster"
	"kestrel.example/kestrel/internal/ops/pki"
	"kestrel.example/kestrel/internal/protocol"
)

func TestANodeThatMissedAMoveIsGivenTheMapAtItsPeerPort(t *testing.T) {
	b, taken := newTestbed(t), make(chan []byte, 1)
	newer, m := must(cluster.Load(b.cluster.Path())), b.cluster.Map().Next()
	to := m.Nodes[shardB]
	to.Generation = m.Version
	m.Nodes[shardB] = to
	newer.Adopt(m)
	b.start(shardA, func(t *Transport) { t.config.TakeMap = func(_ protocol.Node, signed []byte) { taken <- signed } })
	b.start(shardB, func(t *Transport) {
		t.config.Cluster, t.config.Credential = newer, must(must(pki.LoadAuthority(b.cluster.AuthorityPath())).IssueNode(shardB, to.Generation, to.Host))
	}).AskForMap(shardA)
	select {
	case signed := <-taken:
		if !bytes.Equal(signed, cluster.EncodeCopy(m)) {
			t.Errorf("took %.20q", signed)
		}
	case <-time.After(patience):
		t.Error("no copy came")
	}
}

func TestAPingBetweenGroupsAtTwoSitesFillsAJumboPacket(t *testing.T) {
	b, written := newTestbed(t), new(atomic.Int64)
	b.start(shardB)
	coordinator := b.start(coordinatorA, func(t *Transport) { countWrites(t, written) })
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	if unreached := coordinator.Unreached(ctx, []protocol.Node{shardB}); len(unreached) > 0 || written.Load() < protocol.JumboBytes {
		t.Errorf("it wrote %d bytes, and did not reach %v", written.Load(), unreached)
	}
}
