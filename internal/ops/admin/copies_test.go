package admin

import (
	"fmt"
	"testing"
	"time"

	"kestrel.example/kestrel/internal/clustermap"
	"kestrel.example/kestrel/internal/ops/cluster"
	"kestrel.example/kestrel/internal/ops/pki"
	"kestrel.example/kestrel/internal/protocol"
)

// refounded returns the signed first version of the epoch after a version's. Rivals differ in their time.
func (b *bed) refounded(m *clustermap.Map, at int64) *clustermap.Map {
	first := must(m.Refound(m.Nodes, time.Unix(at, 0)))
	must(0, must(cluster.ReadOffline(b.cluster.OfflineDir(), b.cluster)).SignFirst(b.cluster, first))
	return first
}

// revoking returns the signed version after m, which revokes a serial.
func (b *bed) revoking(m *clustermap.Map, serial string) *clustermap.Map {
	next := m.Next()
	next.Revoked = append(next.Revoked, serial)
	var signers []*pki.Credential
	for site := range protocol.Site(protocol.Majority) {
		signers = append(signers, b.credential(mapAt(site), m.Nodes[mapAt(site)].Generation))
	}
	b.signed(next, signers...)
	return next
}

func TestANodeRefusesALaterEpochThatLacksItsRevocationAndThenSignsNothing(t *testing.T) {
	b := newBed(t)
	orphan, revoked := b.refounded(b.cluster.Map(), 1), b.revoking(b.cluster.Map(), "abc")
	node := b.client(b.credential(mapAt(0), 0))
	must(node.Take(cluster.EncodeCopy(revoked)))
	must(node.Take(cluster.EncodeCopy(orphan)))
	if got := node.cluster.Map(); got.Version != revoked.Version {
		t.Fatalf("it has taken version %d, which revokes %v", got.Version, got.Revoked)
	}
	if node.fence.sign(revoked.Version + 1) {
		t.Error("it signs a version that the holders of the later epoch would never take")
	}
	if must(node.Take(cluster.EncodeCopy(b.refounded(revoked, 2)))); node.cluster.Map().Epoch() != 1 {
		t.Error("it refuses an epoch that has the revocation")
	}
}

// Three replicas that the founding did not reach have confirmed the revocation.
func TestAFenceKeepsNoSignedRevocationFromANode(t *testing.T) {
	b := newBed(t)
	node := b.client(b.credential(protocol.Node{Role: protocol.Validator}, 0))
	node.fence.raiseFor(pki.Identity{Role: protocol.Map, Generation: clustermap.FirstVersion(1)}, node.cluster.Map())
	must(node.Take(cluster.EncodeCopy(b.revoking(b.cluster.Map(), "abc"))))
	if node.cluster.Map().Admits(protocol.Operator, "thief", "abc") {
		t.Error("it still admits the credential")
	}
}

// The one node that answers has a new version whenever the reader has taken one.
func TestReadingEveryCopyEndsThoughTheMapKeepsChanging(t *testing.T) {
	b := newBed(t)
	for _, l := range b.listeners {
		l.Close()
	}
	operator, node := b.operator(), b.client(b.credential(protocol.Node{Role: protocol.Validator}, 0))
	b.serveAs(node, operator)
	node.cluster.Adopt(b.revoking(node.cluster.Map(), "a"))
	operator.cluster.Adopt(b.cluster.Map())
	rounds := 0
	enough := func(asked, furthest *clustermap.Map) bool {
		rounds++
		node.cluster.Adopt(b.revoking(node.cluster.Map(), fmt.Sprint(rounds)))
		return sameNodes(asked, furthest)
	}
	if operator.copies(t.Context(), nil, enough); rounds > 1 {
		t.Errorf("it asked the same nodes %d times", rounds)
	}
}

// Three replicas have been moved, or replaced by a founding. A thief has their old credentials, and the validator at site e.
func TestTrapD21ReplacedReplicasNeitherBlockNorSteerAFounding(t *testing.T) {
	for _, refounded := range []bool{false, true} {
		b := newBed(t)
		for _, l := range b.listeners {
			l.Close()
		}
		first := b.cluster.Map()
		sound := b.refounded(first, 1)
		if !refounded {
			sound = first.Next()
			for site := range protocol.Site(protocol.Majority) {
				at := sound.Nodes[mapAt(site)]
				at.Generation = sound.Version
				sound.Nodes[mapAt(site)] = at
			}
			sound = b.revoking(sound, "abc")
		}
		forged := first
		for i := range 5 {
			forged = b.revoking(forged, fmt.Sprint("f", i))
		}
		reader := b.client(b.credential(mapAt(0), clustermap.FirstVersion(2)))
		for site, m := range map[protocol.Site]*clustermap.Map{0: sound, 1: sound, 4: forged} {
			c := b.client(b.credential(protocol.Node{Role: protocol.Validator, Site: site}, 0))
			c.cluster.Adopt(m)
			b.serveAs(c, reader)
		}
		read := func(named ...uint64) (copies Copies) {
			var sites protocol.SiteSet
			for tries := 0; sites.Len() < 3 && tries < 15; tries++ { // on a busy machine an answer may come too late
				copies, sites = reader.AllCopies(t.Context(), named...)
			}
			return copies
		}
		copies := read()
		from := clustermap.Furthest(copies.Maps)
		next := must(from.Refound(from.Nodes, time.Unix(3, 0), copies.Maps...))
		if from.Version != sound.Version || !next.Admits(protocol.Operator, "victim", "f0") || len(copies.Doubted) != 1 {
			t.Errorf("it starts from version %d, revokes %v, and doubts %d copies", from.Version, next.Revoked, len(copies.Doubted))
		}
		for _, m := range copies.Maps {
			if err := (clustermap.Succession{Old: m, New: next}).Check(); err != nil {
				t.Error(err)
			}
		}
		if len(read(forged.Version).Doubted) != 0 {
			t.Error("it leaves out a copy that the operator has named")
		}
	}
}
