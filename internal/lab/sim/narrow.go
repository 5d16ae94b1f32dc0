package sim

import (
	"slices"
	"time"

	"kestrel.example/kestrel/internal/lab/world"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/protocol/health"
)

// The faults in this file are narrow. Each spares most of what its victims send, and
// usually their heartbeats, so a victim looks well to anyone who judges it by those.

// blockOnePort keeps the victims from reaching one group, or one group from reaching them.
// A firewall may spare the replica at their own site.
func blockOnePort(n network, victims []*node) func() {
	victim, group, sparesOwnSite := among(victims), pick(n.Rand, n.cluster.groups...)[0].Node, n.Chance(0.5)
	blocked := world.Links(func(from, to protocol.Node) bool {
		return victim(from) && to.At(group.Site) == group && !(sparesOwnSite && from.Site == to.Site)
	})
	n.tracef("the port of %s is blocked", health.GroupName(group))
	return n.Cut(n.anyWay(blocked))
}

// loseOneSize loses the frames above a size, but no heartbeat. So it is a path that
// carries packets as large as a heartbeat's padding, and loses larger ones.
func loseOneSize(n network, victims []*node) func() {
	const jumboBytes = 9000
	links, most := n.anyWay(outOf(victims)), spread(n.Rand, 200, jumboBytes)
	n.tracef("frames of over %d bytes are lost", most)
	return n.cluster.intercept(func(from, to protocol.Node, frame []byte) bool {
		return len(frame) > most && protocol.KindOf(frame).Lane() != protocol.Urgent && links(from, to)
	})
}

// loseOneKind loses one kind of frame, to and from the victims.
func loseOneKind(n network, victims []*node) func() {
	victim := among(victims)
	kind := pick(n.Rand, protocol.KindRaftLog, protocol.KindRaftLog, protocol.KindRaftBulk, protocol.KindOrders,
		protocol.KindVotes, protocol.KindAnswers, protocol.KindLeading, protocol.KindAuditEnd)
	n.tracef("frames of kind %d are lost", kind)
	return n.cluster.intercept(func(from, to protocol.Node, frame []byte) bool {
		return protocol.KindOf(frame) == kind && (victim(from) || victim(to))
	})
}

// loseAnyKind loses the kind of a frame that the victims send or get, perhaps in one direction only.
// So it needs no list of kinds.
func loseAnyKind(n network, victims []*node) func() {
	links, lost := n.anyWay(outOf(victims)), protocol.Kind(0)
	var seen []protocol.Kind
	return n.cluster.intercept(func(from, to protocol.Node, frame []byte) bool {
		if !links(from, to) {
			return false
		}
		kind := protocol.KindOf(frame)
		if lost == 0 && !slices.Contains(seen, kind) {
			if seen = append(seen, kind); n.Chance(0.25) {
				lost = kind
				n.tracef("frames of kind %d are lost", kind)
			}
		}
		return kind == lost
	})
}

// harmEachLink gives each link between the victims and a site faults of its own, up to three.
// Half of the time one of them is a delay that all the links share.
func harmEachLink(n network, victims []*node) func() {
	var undos []func()
	out := outOf(victims)
	if n.Chance(0.5) {
		undos = append(undos, n.Delay(out, spread(n.Rand, 200*time.Millisecond, 5*time.Second)))
	}
	for site := range protocol.Site(protocol.Sites) {
		for range pick(n.Rand, 0, 0, 1, 1, 2) {
			links := n.anyWay(out.Towards(site))
			down := spread(n.Rand, 20*time.Millisecond, time.Second)
			undos = append(undos, pick(n.Rand,
				func() func() { return n.Cut(links) },
				func() func() { return n.Cut(links) },
				func() func() { return n.Cut(n.Periodically(links, down, 2*down)) },
				func() func() { return n.Delay(links, 2*down) },
				func() func() { return n.DropLarge(links, spread(n.Rand, 200, 1400)) },
				func() func() { return n.Limit(links, len(victims)*spread(n.Rand, 2000, 50_000)).Remove },
			)())
		}
	}
	return together(undos)
}

// slowProcessor makes each frame take so long that a replica's heartbeats alone may keep it busy.
func slowProcessor(v *node) func() {
	c := v.sim
	v.Processor.PerFrame = spread(c.Rand, 200*time.Microsecond, 10*time.Millisecond)
	return func() { v.Processor.PerFrame = c.plan.processor.PerFrame }
}
