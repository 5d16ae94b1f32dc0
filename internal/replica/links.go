package replica

import (
	"kestrel.example/kestrel/internal/base/timing"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/protocol/health"
)

// Links says which peers have lately echoed a heartbeat. It allows for an idle group's slow heartbeats, and for a stall.
func (r *Replica) Links() (links health.Links) {
	for p := range r.table.Others {
		if p = &r.table.Peers[p.Site]; r.env.Now()-p.AnsweredAt > timing.Stretch(timing.GiveUp, 1, r.measuredTrip()) { // the status is about the host in service
			links.Down |= protocol.SetOf(p.Site)
		} else {
			links.RoundTripUS[p.Site] = p.RoundTrip.Microseconds()
		}
	}
	if site, _, known := r.Leader(); known {
		links.Leader = protocol.SetOf(site)
	}
	return links
}
