package replica

import (
	"slices"
	"testing"
	"time"

	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/protocol/env"
	"kestrel.example/kestrel/internal/replica/storage"
)

// A stage is how far a move has come, according to one copy of the map.
type stage int

const (
	unaware stage = iota - 1
	copying
	swapping
	inService
)

// A move gives a replica a second host, and plays the map's part. Each host learns of each stage up to half a second late.
type move struct {
	g         *group
	from, to  *node
	name      protocol.Node
	stage     stage
	knows     map[*node]stage
	calledOff bool // in a later version than any stage of the swap
}

// mover is the environment of a host that reaches the moving replica's hosts by the names that its own map gives them.
type mover struct {
	env.Env
	*Replica
	move *move
	node *node
}

func (e mover) Send(to protocol.Node, frame []byte) {
	for _, n := range e.move.g.nodes {
		if name, known := e.move.nameOf(n, e.node); known && name == to {
			e.Env.Send(n.host.Node, frame)
		}
	}
}

func (e mover) Receive(from protocol.Node, frame []byte) error {
	i := slices.IndexFunc(e.move.g.nodes, func(n *node) bool { return n.host.Node == from })
	if name, known := e.move.nameOf(e.move.g.nodes[i], e.node); known {
		return e.Replica.Receive(name, frame)
	}
	return nil
}

func (e mover) Step() time.Duration {
	m, stage := e.move, e.move.knows[e.node]
	e.SetMapVersion(uint64(stage - unaware))
	if m.calledOff && stage != swapping {
		e.SetMapVersion(uint64(inService - unaware))
	}
	if e.node == m.from || e.node == m.to {
		e.SetMoving(stage == swapping)
		e.SetArriving(e.node == m.to && stage < inService)
	}
	return e.Replica.Step()
}

func (m *move) nameOf(n, observer *node) (name protocol.Node, known bool) {
	if n != m.from && n != m.to {
		return n.host.Node, true
	}
	name = m.name
	if m.knows[observer] == unaware {
		return name, n == m.from && observer != m.from
	}
	if m.knows[observer] == inService {
		return name, n == m.to && observer != m.from && observer != m.to
	}
	name.OtherHost = n == m.to || observer == m.to
	return name, n != observer
}

// newMove returns a running group, in which a site's replica is about to move.
func newMove(t *testing.T, seed uint64, site protocol.Site) *move {
	g := foundGroup(t, seed, smallLimits)
	m := &move{g: g, from: g.nodes[site], to: &node{group: g, said: map[string]int{}}, knows: map[*node]stage{}}
	m.name = m.from.host.Node
	m.to.host = g.Add(protocol.Node{Role: m.name.Role, Site: site, OtherHost: true}, m.to.boot)
	g.wrap = func(n *node, e env.Env, open func(env.Env) (*Replica, error)) (env.Process, error) {
		r, err := open(mover{e, nil, m, n})
		return mover{e, r, m, n}, err
	}
	g.start(g.nodes...)
	g.Run(3 * time.Second)
	return m
}

func (m *move) copied() bool { return m.to.Copy() != nil && m.to.Copy().Complete }

func (m *move) follow() {
	switch {
	case !m.to.host.Up() || m.to.Replica == nil:
	case m.stage == copying && m.copied(), m.stage == swapping && m.to.votes():
		m.stage++
		m.g.narrate("the move reaches stage %d", m.stage)
		for _, n := range m.g.nodes {
			m.learn(n, m.stage)
		}
	}
	m.g.After(100*time.Millisecond, m.follow)
}

func (m *move) learn(n *node, s stage) {
	m.g.After(m.g.Between(0, 500*time.Millisecond), func() {
		m.knows[n] = max(m.knows[n], s)
		if n == m.from && s == inService {
			m.g.crash(n)
		}
	})
}

// begin starts the new host, and reports whether the map has put it in service.
func (m *move) begin() (done func() bool) {
	m.g.nodes = append(m.g.nodes, m.to)
	m.g.start(m.to)
	m.follow()
	return func() bool { return m.stage == inService && !m.from.host.Up() }
}

func TestAReplicaMovesByWayOfItsOwnSite(t *testing.T) {
	for site := range protocol.Site(protocol.Sites) {
		m := newMove(t, 1, site)
		g := m.g
		g.After(time.Second, g.Cut(func(from, to protocol.Node) bool { return from.Site == to.Site })) // as while the old host's map is behind
		g.await(5*time.Second, "the move", m.begin())
		g.require(m.to.source == site && m.to.said["fetching a checkpoint"] == 1, "the new host did not copy the old one")
		g.Run(time.Second)
		g.require(m.to.Sound() && m.to.id() != m.from.id(), "the new host is no witness, or has the old identity")
		g.crash(g.nodes[(site+1)%protocol.Sites], g.nodes[(site+2)%protocol.Sites])
		g.awaitProgress(2 * time.Second)
	}
}

// Until the map says that the swap may begin, the move can be called off at no cost.
func TestANewHostGetsNoVoteWhileItOnlyCopies(t *testing.T) {
	m := newMove(t, 1, 2)
	g := m.g
	g.nodes = append(g.nodes, m.to)
	g.start(m.to)
	g.await(3*time.Second, "the copy", m.copied)
	g.Run(3 * time.Second)
	g.require(m.to.host.Up() && !g.a.members().Votes(m.to.id()), "the new host was given a vote")
	g.crash(m.to, g.a, g.b)
	g.awaitProgress(2 * time.Second)
}

func TestTheMovingSiteAndOneOtherCanBeLostAtEveryMomentOfAMove(t *testing.T) {
	for i := range *seedCount {
		m := newMove(t, *firstSeed+i, protocol.Site(i%2))
		g := m.g
		m.begin()
		g.await(5*time.Second, "the swap", func() bool { return m.stage == swapping })
		g.Run(g.Between(0, time.Second))
		g.crash(m.from, m.to, g.c)
		g.Run(100 * time.Millisecond)
		g.awaitProgress(2 * time.Second)
	}
}

// The old host and two sites have maps from before the move, and one of those leads once the swap is complete.
func TestAStaleMapDoesNotUndoASwap(t *testing.T) {
	m := newMove(t, 1, 2)
	g := m.g
	m.knows[g.d], m.knows[g.e], m.knows[m.from] = unaware, unaware, unaware
	m.knows[g.a], m.knows[g.b], m.knows[m.to] = swapping, swapping, swapping
	g.nodes = append(g.nodes, m.to)
	g.start(m.to)
	g.await(10*time.Second, "the swap", m.to.votes)
	g.a.host.Do(g.a.HandOver)
	g.b.host.Do(g.b.HandOver)
	g.await(3*time.Second, "a leader with an old map", func() bool { return g.d.leads() || g.e.leads() })
	g.Run(5 * time.Second)
	g.require(g.d.members().Voters.Has(m.to.id()), "the old host has the vote again, and will stop when it learns the map")
}

// The move is called off after the swap, and undone. The new host and two sites have yet to learn of that.
func TestAStaleMapDoesNotRedoASwapThatWasCalledOff(t *testing.T) {
	m := newMove(t, 1, 2)
	g := m.g
	g.nodes = append(g.nodes, m.to)
	for _, n := range g.nodes {
		m.knows[n] = swapping
	}
	g.start(m.to)
	g.await(10*time.Second, "the swap", m.to.votes)
	m.calledOff, m.knows[g.a], m.knows[g.b], m.knows[m.from] = true, unaware, unaware, unaware
	g.Run(time.Second)
	g.await(10*time.Second, "the swap to be undone", m.from.votes)
	m.from.host.Do(m.from.HandOver)
	g.a.host.Do(g.a.HandOver)
	g.b.host.Do(g.b.HandOver)
	g.await(3*time.Second, "a leader with an old map", func() bool { return g.d.leads() || g.e.leads() })
	g.Run(5 * time.Second)
	g.require(g.d.members().Voters.Has(m.from.id()), "the new host has the vote again, and will stop when it learns the map")
}

// The new host has the vote, and two sites are down, when it fails to read its manifest for a while.
func TestANewHostGivesUpItsIdentityOnlyIfItCanBeSpared(t *testing.T) {
	withDurableAnchors(t)
	m := newMove(t, 1, 3)
	g, unreadable := m.g, false
	wrapFS = func(n *node, dir storage.FS) storage.FS {
		return flaky{dir, func(name string) bool { return unreadable && n == m.to && name == storage.ManifestName }}
	}
	defer func() { wrapFS = nil }()
	g.nodes = append(g.nodes, m.to)
	g.start(m.to)
	g.await(10*time.Second, "the copy", m.copied)
	for _, n := range g.nodes {
		m.knows[n] = swapping
	}
	g.await(5*time.Second, "the swap", m.to.votes)
	voter := m.to.id()

	g.crash(g.b, g.c)
	unreadable = true
	g.restart(m.to)
	g.requireStall(10 * time.Second)
	unreadable = false
	g.awaitProgress(5 * time.Second)
	g.require(m.to.id() == voter, "the new host gave up its identity")

	unreadable = true
	g.restart(m.to)
	g.start(g.b, g.c)
	g.await(10*time.Second, "the new host to start over", func() bool { return m.to.hasSaid("the data directory is damaged") })
}

// The new host has taken the old one's vote, but the map stands still and never puts it in service. Two other
// replicas then lose the ends of their logs. Three sound voters are left, so both can be spared.
func TestDamagedReplicasStartOverBesideAMoveThatTheMapHasNotEnded(t *testing.T) {
	m := newMove(t, 1, 2)
	g := m.g
	g.nodes = append(g.nodes, m.to)
	g.start(m.to)
	g.await(10*time.Second, "the copy", m.copied)
	for _, n := range g.nodes {
		m.knows[n] = swapping
	}
	g.await(5*time.Second, "the swap", func() bool { return m.to.votes() && !m.from.votes() })
	g.Run(2 * time.Second)
	g.crash(g.d, g.e)
	for _, n := range []*node{g.d, g.e} {
		n.host.Disk.BreakSector(n.activeSegment(), n.host.Disk.Size(n.activeSegment())-1)
	}
	g.start(g.d, g.e)
	g.awaitProgress(5 * time.Second)
	g.await(30*time.Second, "both to vote again", func() bool { return g.d.votes() && g.e.votes() })
}
