package dispatch

import (
	"slices"

	"kestrel.example/kestrel/internal/protocol"
)

// A directory is where a validator believes that payments and coins belong. It comes from the
// cluster's map, and from the groups that turn requests away. If it is stale, that costs a resend.
// The gateway's goroutines read it too, so it is replaced and never changed.
type directory struct {
	*protocol.Topology
	owners protocol.Owners
	homes  protocol.Homes
	groups []*home // by coordinator
}

func (d *directory) home(ref *protocol.Ref) *home { return d.groups[d.homes.Of(ref)] }

// SetTopology takes a newer version of the cluster's map.
func (r *Dispatcher) SetTopology(t *protocol.Topology) {
	d := *r.known.Load()
	for d.Topology = t; len(d.groups) < len(t.Coordinators); {
		d.groups = append(slices.Clip(d.groups), &home{group: uint16(len(d.groups))})
	}
	r.known.Store(&d)
	r.auditor.SetTopology(t)
	r.locator.Adopt(t.Hints.Owners)
	r.relocate()
	r.rehome(t.Hints.Handovers.With(d.homes.Handovers))
}

// relocate follows a change of the locator's guesses.
func (r *Dispatcher) relocate() {
	d := *r.known.Load()
	d.owners = r.locator.Owners
	r.known.Store(&d)
	r.redirectLookups()
}

// rehome goes by other handovers from now on, and sends the payments that wait to their new homes.
// It passes over handovers to groups that are not in its map, for it could not reach them.
func (r *Dispatcher) rehome(handovers protocol.Handovers) {
	old := r.known.Load()
	d := *old
	d.homes.Handovers = slices.DeleteFunc(slices.Clone(handovers), func(h protocol.Handover) bool { return int(h.Into) > len(d.groups) })
	if slices.Equal(d.homes.Handovers, old.homes.Handovers) {
		return
	}
	r.known.Store(&d)
	for _, c := range r.calls {
		for i := range c.unanswered {
			if from, to := old.home(&c.swaps[i].Ref), d.home(&c.swaps[i].Ref); from != to {
				if from.waiting, to.waiting = from.waiting-1, to.waiting+1; c.held(i) {
					from.gate.held, to.gate.held = from.gate.held-1, to.gate.held+1
				}
				r.enqueue(c, i)
			}
		}
	}
}
