package replica

import (
	"testing"
	"time"

	"kestrel.example/kestrel/internal/base/env"
)

// An entry comes about every 20 ms, so these take a twentieth and a half of a replica's time.
const (
	briskApply   = time.Millisecond
	limpingApply = 10 * time.Millisecond
)

// A processor makes applying take time, which in the simulated world it does not. The
// replica's clock runs ahead, and its host is paused until the world has caught up.
type processor struct {
	env.Env
	Machine
	node      *node
	applyTime func() time.Duration
	busyUntil time.Duration
}

func (p *processor) Now() time.Duration { return max(p.Env.Now(), p.busyUntil) }

func (p *processor) Apply(entry []byte) {
	p.Machine.Apply(entry)
	until := p.Now() + p.applyTime()
	p.busyUntil = until
	p.node.host.Pause()
	p.node.group.After(until-p.Env.Now(), func() {
		if p.busyUntil == until {
			p.node.host.Resume()
		}
	})
}

// newTimedGroup returns a group in which applying an entry takes what the map says, or else briskApply.
func newTimedGroup(t *testing.T) (*group, map[*node]time.Duration) {
	g, slow := newGroup(t), map[*node]time.Duration{}
	for _, n := range g.nodes {
		p := &processor{Env: n.env, Machine: n.machine, node: n}
		p.applyTime = func() time.Duration {
			if d, ok := slow[n]; ok {
				return d
			}
			return briskApply
		}
		n.env, n.machine = p, p
	}
	g.Run(time.Second)
	return g, slow
}

func TestALimpingLeaderHandsOverUntilItIsWell(t *testing.T) {
	g, slow := newTimedGroup(t)
	slow[g.a] = limpingApply
	t.Log("b led after", g.await(1500*time.Millisecond, "b to lead", g.b.leads))
	g.Run(2 * (limpSpell + steadyTime))
	g.require(g.b.leads() && len(g.terms) == 2, "the leadership went back to the limping machine")
	clear(slow)
	waited := g.await(limpSpell+steadyTime+time.Second, "a to lead again", g.a.leads)
	g.require(waited > limpSpell, "a had been well for only %v", waited)
}

func TestALimpingHeirIsPassedOver(t *testing.T) {
	g, slow := newTimedGroup(t)
	slow[g.a] = limpingApply
	g.Run(300 * time.Millisecond) // so that b does not yet know that it limps
	slow[g.b] = limpingApply
	g.await(2*time.Second, "c to lead", g.c.leads)
	g.require(len(g.terms) == 2, "b led first")
}

func TestALimpThatFollowsTheLeaderIsNotChased(t *testing.T) {
	g, slow := newTimedGroup(t)
	for until := g.Now() + limpSpell; g.Now() < until; g.Run(tickInterval) {
		clear(slow)
		for _, n := range g.nodes {
			if n.leads() {
				slow[n] = limpingApply
			}
		}
	}
	g.require(len(g.terms) == 3, "there were %d hand-overs", len(g.terms)-1)
}

func TestSlownessThatIsNoLimpUnseatsNobody(t *testing.T) {
	const ms = time.Millisecond
	for name, applyTimes := range map[string][]time.Duration{
		"all are slow":             {10 * ms, 10 * ms, 10 * ms, 10 * ms, 10 * ms},
		"most are slow":            {10 * ms, ms, ms, 10 * ms, 10 * ms},
		"the leader is slower":     {10 * ms, 6 * ms, 6 * ms, 6 * ms, 6 * ms},
		"the leader has time left": {2 * ms, ms / 10, ms / 10, ms / 10, ms / 10},
	} {
		t.Run(name, func(t *testing.T) {
			g, slow := newTimedGroup(t)
			for i, n := range g.nodes {
				slow[n] = applyTimes[i]
			}
			g.Run(time.Minute)
			g.require(g.a.leads() && len(g.terms) == 1, "there was an election")
		})
	}
}

func TestOneLongApplyIsNoLimp(t *testing.T) {
	g, slow := newTimedGroup(t)
	for range 10 {
		slow[g.a] = 250 * time.Millisecond
		before := len(g.a.toy.marks)
		g.await(time.Second, "a to apply", func() bool { return len(g.a.toy.marks) > before })
		clear(slow)
		g.Run(2 * time.Second)
	}
	g.require(g.a.leads() && len(g.terms) == 1, "there was an election")
}
