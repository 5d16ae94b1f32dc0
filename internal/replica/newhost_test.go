//go:build long || tooling

package replica

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"kestrel.example/kestrel/internal/clustermap"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/protocol/health"
	"kestrel.example/kestrel/internal/replica/directory"
	"kestrel.example/kestrel/internal/replica/storage"
)

// swapWithoutDAndE gives c's new host the vote while d and e are cut off. The map has yet to put it in service.
func swapWithoutDAndE(t *testing.T, seed uint64) (m *move, heal func()) {
	m = newMove(t, seed, 2)
	g := m.g
	g.nodes = append(g.nodes, m.to)
	g.start(m.to)
	g.await(3*time.Second, "the copy", m.copied)
	g.Run(time.Second)
	heal = g.isolate(g.d, g.e)
	for _, n := range g.nodes {
		m.stage, m.knows[n] = swapping, swapping
	}
	g.await(3*time.Second, "the swap", m.to.votes)
	return m, heal
}

// followTheRealMap is like follow for a move that is swapping, but package clustermap decides when it goes on.
func (m *move) followTheRealMap() {
	job := &clustermap.Job{Nodes: []protocol.Node{m.name}, Step: clustermap.Swapping, To: map[protocol.Node]clustermap.Endpoint{m.name: {Generation: 1}}}
	now := &clustermap.Map{Nodes: map[protocol.Node]clustermap.Endpoint{m.name: {}}, Jobs: []*clustermap.Job{job}}
	report := health.Report{Node: m.name, Replica: new(m.to.Report()), Copy: m.to.Copy()}
	if next := now.Advance(clustermap.Facts{Copies: []health.Report{report}}); next == nil || next.Nodes[m.name].Generation == 0 {
		m.g.After(500*time.Millisecond, m.followTheRealMap)
		return
	}
	m.stage = inService
	for _, n := range m.g.nodes {
		m.learn(n, inService)
	}
}

// No disk loses anything, and at most two sites are ever away. The new host alone has the newest log, and may not lead
// until the map puts it in service. The map waits for it to vote, and after a restart it cannot vote until there is a leader.
func TestANewHostThatRestartsWithTheOnlyWholeLogIsPutInService(t *testing.T) {
	withDurableAnchors(t)
	for seed := range uint64(8) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			m, heal := swapWithoutDAndE(t, seed)
			g := m.g
			g.Run(2 * time.Second) // in which the new host saves a checkpoint
			g.crash(g.a, g.b)
			heal()
			g.restart(m.to)
			m.followTheRealMap()
			g.Run(time.Second)
			g.awaitProgress(2 * time.Minute)
		})
	}
}

// The new host has the vote, and with a and b lost it holds the last copy of some entries. For five seconds it cannot read its manifest.
func TestANewHostThatHasTheVoteOutlastsAPassingReadError(t *testing.T) {
	withDurableAnchors(t)
	m, heal := swapWithoutDAndE(t, 1)
	g, identity := m.g, m.to.id()
	g.Run(300 * time.Millisecond)
	g.crash(g.a, g.b, m.to)
	heal()
	until := g.Now() + 5*time.Second
	wrapFS = func(n *node, dir storage.FS) storage.FS {
		return flaky{dir, func(name string) bool { return n == m.to && g.Now() < until && name == storage.ManifestName }}
	}
	defer func() { wrapFS = nil }()
	g.start(m.to)
	g.Run(6 * time.Second)
	g.require(!slices.ContainsFunc(m.to.host.Disk.Files(), func(name string) bool { return strings.HasSuffix(name, directory.DamagedSuffix) }) && m.to.id() == identity,
		"the new host gave up its identity, which the group needs")
	m.followTheRealMap()
	g.awaitProgress(30 * time.Second)
}

// Bug 1347. The map has lost its majority too, so it never puts the new host in service. That alone has what d and e missed.
func TestTwoSitesCatchUpFromANewHostThatIsNotInService(t *testing.T) {
	for name, missed := range map[string]time.Duration{"its log": time.Second, "its checkpoint": 30 * time.Second} {
		for seed := range uint64(4) {
			t.Run(fmt.Sprint(name, seed), func(t *testing.T) {
				m, heal := swapWithoutDAndE(t, seed)
				g := m.g
				g.crash(m.from)
				g.Run(missed)
				g.crash(g.a, g.b)
				heal()
				g.awaitProgress(10 * time.Second)
			})
		}
	}
}

// Bug 1347. Without the new host, no replica hears enough peers to tell how slow the links are.
func TestANewHostThatIsNotInServiceMakesAMajorityOnSlowLinks(t *testing.T) {
	m, heal := swapWithoutDAndE(t, 1)
	g := m.g
	heal()
	g.Run(3 * time.Second)
	g.crash(m.from, g.a, g.b)
	g.Latency = func(_, _ protocol.Node) time.Duration { return time.Second }
	g.Run(10 * time.Second)
	g.awaitProgress(30 * time.Second)
}
