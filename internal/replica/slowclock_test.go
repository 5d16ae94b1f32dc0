package replica

import (
	"testing"
	"time"

	"kestrel.example/kestrel/internal/lab/world"
	"kestrel.example/kestrel/internal/protocol/env"
)

// Bug 887.
func TestOneSlowClockBesideTwoLostSitesDoesNotHoldTimeBack(t *testing.T) {
	g := newGroup(t)
	g.c.host.ClockError = -time.Hour
	g.crash(g.d, g.e)
	g.Run(clockTimeout + time.Second)
	if agreed, _ := g.a.AgreedTime(); g.a.env.Wall().Sub(agreed) > time.Minute {
		t.Errorf("the agreed time is %v at %v, so payments are too early", agreed, g.a.env.Wall())
	}
}

// requireTrueTime checks, for a while, that every running replica's agreed time is at most two seconds behind the truth, and never ahead.
func (g *group) requireTrueTime(d time.Duration, running ...*node) {
	for end := g.Now() + d; g.Now() < end; g.Run(70 * time.Millisecond) {
		for _, n := range running {
			agreed, _ := n.AgreedTime()
			behind := world.Epoch.Add(g.Now()).Sub(agreed)
			g.require(behind >= 0 && behind < 2*time.Second, "the time at %s is behind by %v", n, behind)
		}
	}
}

func TestTwoWrongClocksOfThreeNeitherHoldTimeBackNorPushItAhead(t *testing.T) {
	for _, wrong := range [][2]time.Duration{{-time.Hour, -time.Minute}, {-time.Hour, time.Hour}, {time.Hour, time.Hour}} {
		g := newGroup(t)
		g.a.host.ClockError, g.b.host.ClockError = wrong[0], wrong[1]
		g.Run(2 * time.Second)
		g.crash(g.d, g.e)
		g.requireTrueTime(30*time.Second, g.a, g.b, g.c)
		g.crash(g.b)
		g.start(g.b)
		g.Run(3 * time.Second)
		g.requireTrueTime(5*time.Second, g.a, g.c)
	}
}

func TestThreeClocksThatWereFastLeaveNothingForOneToBringBack(t *testing.T) {
	g := newGroup(t)
	for _, by := range []time.Duration{time.Hour, 0} {
		g.a.host.ClockError, g.b.host.ClockError, g.c.host.ClockError = by, by, by
		g.Run(3 * time.Second)
	}
	g.crash(g.d, g.e)
	g.a.host.ClockError = time.Hour
	g.Run(time.Minute)
	agreed, _ := g.a.AgreedTime()
	g.require(!agreed.After(g.c.env.Wall()), "agreed on %v at %v", agreed, g.c.env.Wall())
}

func TestTheLeadOfARestoreIsNotKeptUp(t *testing.T) {
	g := newGroup(t)
	for _, n := range g.nodes {
		n.SetAheadUntil(n.env.Wall().Add(time.Hour))
		n.host.ClockError = time.Minute
	}
	g.Run(3 * time.Second)
	g.crash(g.d, g.e)
	g.c.host.ClockError = 0
	g.Run(3 * time.Second)
	g.requireTrueTime(time.Second, g.a, g.b, g.c)
}

// pausing is a host whose process stops for a while just before it reads the time of day.
type pausing struct {
	env.Env
	readings int           // that come before the pause
	paused   time.Duration // so far
}

func (p *pausing) Now() time.Duration { return p.Env.Now() + p.paused }

func (p *pausing) Wall() time.Time {
	if p.readings--; p.readings == -1 {
		p.paused += 5 * time.Second
	}
	return p.Env.Wall().Add(p.paused)
}

// Bug 1880.
func TestAPauseBesideTwoFastClocksDoesNotPushTimeAhead(t *testing.T) {
	for readings := range 12 {
		g, host := newGroup(t), &pausing{readings: -1}
		g.a.host.ClockError, g.b.host.ClockError = time.Hour, time.Hour
		g.crash(g.c, g.d, g.e)
		g.wrap = func(_ *node, e env.Env, open func(env.Env) (*Replica, error)) (env.Process, error) {
			host.Env = e
			return open(host)
		}
		g.start(g.c)
		g.Run(2 * time.Second)
		host.readings = readings
		g.Run(10 * time.Second)
		agreed, known := g.c.AgreedTime()
		g.require(known && host.paused > 0, "no time is agreed after a pause")
		g.require(!agreed.After(host.Wall()), "the time is %v ahead of the only sound clock", agreed.Sub(host.Wall()))
	}
}
