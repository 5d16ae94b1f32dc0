package dispatch

import (
	"slices"

	"kestrel.example/kestrel/internal/protocol"
)

// A placement is where a validator believes that payments and coins belong. It comes from the
// cluster's map, and from the groups that turn requests away. If it is stale, that costs a resend.
// The gateway's goroutines read it too, so it is replaced and never changed.
type placement struct {
	*protocol.Topology
	owners protocol.Owners
	homes  protocol.Homes
	groups []*home // by coordinator
}

func (p *placement) home(ref *protocol.Ref) *home { return p.groups[p.homes.Of(ref)] }

// SetTopology takes a newer version of the cluster's map.
func (d *Dispatcher) SetTopology(t *protocol.Topology) {
	p := *d.known.Load()
	for p.Topology = t; len(p.groups) < len(t.Coordinators); {
		p.groups = append(slices.Clip(p.groups), &home{group: uint16(len(p.groups)), outbox: outbox{credit: leastAhead}})
	}
	d.known.Store(&p)
	d.auditor.SetTopology(t)
	d.locator.Adopt(t.Hints.Owners)
	d.relocate()
	d.rehome(t.Hints.Handovers.With(p.homes.Handovers))
}

// relocate follows a change of the locator's guesses.
func (d *Dispatcher) relocate() {
	p := *d.known.Load()
	p.owners = d.locator.Owners
	d.known.Store(&p)
	d.redirectLookups()
}

// rehome goes by other handovers from now on, and sends the payments that wait to their new homes.
// It passes over handovers to groups that are not in its map, for it could not reach them.
func (d *Dispatcher) rehome(handovers protocol.Handovers) {
	old := d.known.Load()
	p := *old
	p.homes.Handovers = slices.DeleteFunc(slices.Clone(handovers), func(h protocol.Handover) bool { return int(h.Into) > len(p.groups) })
	if slices.Equal(p.homes.Handovers, old.homes.Handovers) {
		return
	}
	d.known.Store(&p)
	for _, c := range d.calls {
		for i := range c.unanswered {
			if from, to := old.home(&c.swaps[i].Ref), p.home(&c.swaps[i].Ref); from != to {
				if from.waiting, to.waiting = from.waiting-1, to.waiting+1; c.held(i) {
					from.gate.held, to.gate.held = from.gate.held-1, to.gate.held+1
				}
				d.enqueue(c, i)
			}
		}
	}
}
