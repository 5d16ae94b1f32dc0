package replica

import (
	"testing"
	"time"

	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/replica/peers"
)

func newIdleGroup(t *testing.T) *group {
	g := newGroup(t)
	g.idle = true
	g.Run(g.a.cfg.Limits.IdleAfter + time.Second)
	return g
}

func (g *group) framesInASecond() (n int) {
	const seconds = 2
	g.Filter = func(_, _ protocol.Node, _ []byte) bool { n++; return true }
	g.Run(seconds * time.Second)
	g.Filter = nil
	return n / seconds
}

func TestAnIdleGroupSendsFewHeartbeatsAndKeepsItsLeader(t *testing.T) {
	g := newIdleGroup(t)
	const links = protocol.Sites * (protocol.Sites - 1)
	for range 30 {
		frames := g.framesInASecond()
		g.require(frames <= int(links*time.Second/peers.CalmInterval), "%d frames in a second", frames)
	}
	g.require(len(g.terms) == 1, "terms %v were led", g.terms)
}

func TestAnIdleGroupReplacesItsLeaderAPauseLater(t *testing.T) {
	for phase := time.Duration(0); phase < peers.CalmInterval; phase += 70 * time.Millisecond {
		g := newIdleGroup(t)
		g.Run(phase)
		g.crash(g.a, g.b)
		g.await(950*time.Millisecond, "a new leader", g.c.leads)
		g.Run(5 * time.Second)
		g.require(len(g.terms) == 2, "terms %v were led", g.terms)
	}
}

func TestTheFirstEntryRestoresTheShortTimeout(t *testing.T) {
	g := newIdleGroup(t)
	g.a.host.Do(func() { g.a.toy.propose(10) })
	g.Run(10 * time.Millisecond)
	g.crash(g.a)
	g.await(550*time.Millisecond, "a new leader", g.b.leads)
}

func TestAGroupThatLacksAReplicaIsNotIdle(t *testing.T) {
	g := newIdleGroup(t)
	g.crash(g.e)
	g.Run(2 * time.Second)
	g.crash(g.a)
	g.await(600*time.Millisecond, "a new leader", g.b.leads)
}

func TestAnIdleLeaderHandsOverAtOnce(t *testing.T) {
	g := newIdleGroup(t)
	g.a.host.Do(g.a.HandOver)
	g.await(200*time.Millisecond, "a new leader", g.b.leads)
}
