//go:build long || tooling

package admin

import (
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"testing"

	"kestrel.example/kestrel/internal/clustermap"
	"kestrel.example/kestrel/internal/ops/cluster"
	"kestrel.example/kestrel/internal/ops/pki"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/protocol/release"
	"kestrel.example/kestrel/internal/protocol/wire"
	"kestrel.example/kestrel/internal/provider/roll"
)

// signedLater returns a copy of a version as the next release would write it, with a level and a field that this one lacks.
func (b *bed) signedLater(m clustermap.Map, signers ...*pki.Credential) []byte {
	m.Topology.Level = release.Newest + 1
	text := bytes.Replace(m.Encode(), []byte(`"ranges"`), []byte(`"motto":"x","ranges"`), 1)
	var signatures []clustermap.Signature
	for _, signer := range signers {
		signatures = append(signatures, must(cluster.Notary{Network: b.cluster.Genesis.Network}.Sign(signer, roll.Hash(sha256.Sum256(text), m.Roll().String()))))
	}
	return must(json.Marshal(map[string]any{"map": json.RawMessage(text), "roll": m.Roll().String(), "signatures": signatures}))
}

func TestTrapA4OnlyThreeSitesLaterMapStopsANode(t *testing.T) {
	b := newBed(t)
	a, c, d, e := b.credential(mapAt(0), 0), b.credential(mapAt(2), 0), b.credential(mapAt(3), 0), b.credential(mapAt(4), 0)
	held, node := b.cluster.Map().Next(), b.client(a)
	held.Revoked = []string{d.Serial}
	node.cluster.Adopt(held)
	next := *held.Next()
	for what, text := range map[string][]byte{
		"one site, three times": b.signedLater(next, a, a, a),
		"a shard's signature":   b.signedLater(next, a, c, b.credential(protocol.Node{Role: protocol.Shard, Site: 1}, 0)),
		"a revoked replica's":   b.signedLater(next, a, c, d),
		"a changed byte":        bytes.Replace(b.signedLater(next, a, c, e), []byte("motto"), []byte("lotto"), 1),
		"no later version":      b.signedLater(*held, a, c, e),
	} {
		if _, err := node.Take(text); err == nil || node.outdated() != nil {
			t.Fatalf("a copy with %s gave %v, and the node stops with %v", what, err, node.outdated())
		}
	}
	if node.Take(b.signedLater(next, a, c, e)); node.outdated() == nil || node.cluster.Map() != held {
		t.Fatal("the node goes on")
	}
	if err := node.Follow(t.Context(), func(error) {}); !errors.Is(err, wire.ErrVersion) {
		t.Errorf("the node ended with %v", err)
	}
}
