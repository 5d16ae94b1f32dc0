package replica

import (
	"testing"
	"time"

	"kestrel.example/kestrel/internal/lab/world"
	"kestrel.example/kestrel/internal/replica/consensus"
)

func TestFollowersDrawLevelWhileTheirLeaderIsSilent(t *testing.T) {
	g := newGroup(t)
	g.Run(time.Second)
	g.drop(func(from, to *node, m message) bool { return from == g.a && to != g.c && isEntries(m) })
	g.Run(60 * time.Millisecond)
	g.isolate(g.a)
	g.Run(50 * time.Millisecond)
	g.require(g.e.own().Last.Before(g.c.own().Last), "the logs do not differ")
	g.await(time.Second, "b to stand", func() bool { return g.b.own().Stands })
	for _, n := range g.nodes[1:] {
		g.require(n.own().Last == g.c.own().Last, "%s lacks entries", n)
	}
}

func TestAFollowerThatIsSlowToAnswerANewLeaderIsPushedNoLump(t *testing.T) {
	g := newGroup(t)
	g.Run(time.Second)
	pushed := 0
	g.drop(func(from, to *node, m message) bool {
		if e, ok := m.(*consensus.Entries); ok && from == g.b && to == g.a && e.Part == consensus.Pushed {
			pushed += len(encode(e))
		}
		return false
	})
	heal := g.Delay(world.From(g.a.host.Node), 300*time.Millisecond)
	g.await(2*time.Second, "b to lead", g.b.leads)
	g.b.host.Do(func() { g.b.toy.propose(4000) })
	g.Run(600 * time.Millisecond)
	g.require(pushed < 4000, "it was pushed %d bytes", pushed)
	heal()
	g.awaitHealth(5*time.Second, g.a)
}

// withBacklog has b take over from a, with more to commit than a chunk. It counts the bytes of entries that each replica sends.
func withBacklog(t *testing.T) (g *group, sent map[*node]int) {
	g, sent = newGroup(t), map[*node]int{}
	g.Run(time.Second)
	g.a.host.Do(g.a.HandOver)
	g.await(time.Second, "b to lead", g.b.leads)
	g.Run(200 * time.Millisecond)
	g.drop(func(from, _ *node, m message) bool {
		if isEntries(m) {
			sent[from] += len(encode(m))
		}
		return false
	})
	g.b.host.Do(func() { g.b.toy.propose(4000) })
	g.Run(60 * time.Millisecond)
	return g, sent
}

func TestANewLeaderSendsItsBacklogOnlyTwice(t *testing.T) {
	g, sent := withBacklog(t)
	g.require(sent[g.b]/4000 == 2 && sent[g.c] > 4000 && sent[g.d] > 4000 && sent[g.a] == 0, "they sent %v", sent)
	g.Run(4 * time.Second)
	clear(sent)
	g.b.host.Do(func() { g.b.toy.propose(4000) })
	g.Run(time.Second)
	g.require(len(sent) == 1 && g.b.leads(), "later they sent %v", sent)
}

func TestALeaderOutlastsBothFollowersThatPassItsEntriesOn(t *testing.T) {
	for name, fail := range map[string]func(*group){
		"lost": func(g *group) { g.crash(g.c, g.d) },
		"deaf": func(g *group) {
			g.drop(func(_, to *node, m message) bool { return (to == g.c || to == g.d) && isEntries(m) })
		},
	} {
		t.Run(name, func(t *testing.T) {
			g, _ := withBacklog(t)
			fail(g)
			g.Run(50 * time.Millisecond)
			last := g.b.own().Last
			g.await(750*time.Millisecond, "a commit", func() bool { return !g.b.own().Commit.Before(last) })
			g.require(g.b.own().Term == last.Term, "there was an election")
		})
	}
}
