package replica

import "time"

// A machine limps when it runs, and its pulses flow, but it gets little done: its host
// is taking its processors away, say. Every replica applies the same entries, leader or
// not, so what that costs compares their machines, whatever the load.
const (
	// limpFactor is how many times as long as its peers a limping replica takes to apply a byte.
	limpFactor = 3
	// limpBusyPercent is the part of its time that applying must take, for that to matter.
	limpBusyPercent = 20
	// limpTicks is how many more slow ticks than others make a limp. One stall is too few.
	limpTicks = 8
	// limpSpell is how long a replica that has limped makes a poor leader. Only willing
	// peers are compared with, so a group has at most two such hand-overs in that time.
	limpSpell = 30 * time.Second
)

// A gait is how fast a replica has lately applied entries. Its sums are halved at each tick.
type gait struct {
	busy  time.Duration // applying
	bytes int           // applied
	span  time.Duration // in which that was, up to the last tick

	tickedAt  time.Duration
	cost      time.Duration // of applying a KiB, as of the last tick; 0 if unknown
	slowTicks int
	poorUntil time.Duration
}

func (g *gait) limps() bool { return g.slowTicks == limpTicks }

// tendGait judges the tick that is ending.
func (r *Replica) tendGait(now time.Duration) {
	if now < r.tickAt {
		return
	}
	g := &r.gait
	g.span, g.tickedAt, g.cost = g.span+now-g.tickedAt, now, 0
	if g.bytes > 0 {
		g.cost = g.busy << 10 / time.Duration(g.bytes)
	}
	if 100*g.busy > limpBusyPercent*g.span && r.othersMakeQuorum(func(p *peer) bool { return r.outpacedBy(p, now) }) {
		g.slowTicks = min(g.slowTicks+1, limpTicks)
	} else {
		g.slowTicks = max(g.slowTicks-1, 0)
	}
	if g.limps() {
		g.poorUntil = now + limpSpell
	}
	g.busy, g.bytes, g.span = g.busy/2, g.bytes/2, g.span/2
}

// outpacedBy reports whether a peer is fit to lead, and applies entries far faster than we do.
func (r *Replica) outpacedBy(p *peer, now time.Duration) bool {
	return p.heardWithin(now, touchTimeout) && p.fitness == willing && 0 < p.applyCost && p.applyCost < r.gait.cost/limpFactor
}
