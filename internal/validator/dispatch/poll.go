package dispatch

import (
	"time"

	"kestrel.example/kestrel/internal/protocol"
)

// RoundTrip returns what a coordinator's replicas have measured between their sites.
func (d *Dispatcher) RoundTrip(group uint16) time.Duration { return d.coordinators.RoundTrip(group) }

// Poll puts a question to every replica of a coordinator, once, and passes on each site's first answer until stop is called.
func (d *Dispatcher) Poll(group uint16, question protocol.Polled, heard func(protocol.Node, protocol.Polled)) (stop func()) {
	id := d.env.Random()
	var answered protocol.SiteSet
	*question.Poll(), d.polls[id] = id, func(from protocol.Node, answer protocol.Polled) {
		if from.Group == group && !answered.Has(from.Site) {
			answered |= protocol.SetOf(from.Site)
			heard(from, answer)
		}
	}
	for site := range protocol.Site(protocol.Sites) {
		d.send(protocol.Node{Role: protocol.Coordinator, Group: group, Site: site}, question)
	}
	return func() { delete(d.polls, id) }
}
