package sim

import (
	"slices"
	"time"

	"kestrel.example/kestrel/internal/lab/fault"
	"kestrel.example/kestrel/internal/lab/world"
	"kestrel.example/kestrel/internal/protocol"
)

// A network has what the faults in this file need. They harm only links and frames.
type network struct {
	*simulation
	cluster *cluster
	traffic *traffic
}

// onNetwork makes a fault of one of those.
func onNetwork(inject func(network, []*node) (undo func())) func(*injector, []*node) func() {
	return func(n *injector, victims []*node) func() { return inject(n.network, victims) }
}

func names(victims []*node) (names []protocol.Node) {
	for _, v := range victims {
		names = append(names, v.Node)
	}
	return names
}

func among(victims []*node) func(protocol.Node) bool {
	set := names(victims)
	return func(name protocol.Node) bool { return slices.Contains(set, name) }
}

// outOf is the links from the victims to all others.
func outOf(victims []*node) world.Links { return world.From(names(victims)...) }

// cutting makes a fault that cuts some links, given those out of the victims.
func cutting(links func(out world.Links) world.Links) func(*injector, []*node) func() {
	return func(n *injector, victims []*node) func() { return n.Cut(links(outOf(victims))) }
}

// anyWay returns the links, their reverses or both.
func (n network) anyWay(links world.Links) world.Links {
	return pick(n.Rand, links, links, links.Reversed(), links.BothWays())
}

// dropLarge often takes a lower size than a real black hole would, since frames are small here.
func dropLarge(n network, victims []*node) func() {
	return n.DropLarge(n.anyWay(outOf(victims)), spread(n.Rand, 200, fault.LargePacketBytes))
}

func delay(n network, victims []*node) func() {
	return n.Delay(n.anyWay(outOf(victims)), drawFault(n.Rand, fault.Late).Delay()*pick[time.Duration](n.Rand, 1, 1, 5))
}

func narrow(n network, victims []*node) func() {
	return n.Limit(n.anyWay(outOf(victims)), len(victims)*spread(n.Rand, 2000, 50_000)).Remove
}

func mute(n network, victims []*node) func() {
	return n.mute(outOf(victims), drawFault(n.Rand, fault.Mute))
}

func (n network) mute(links world.Links, f fault.Fault) func() {
	out, period := f.Cycle()
	return n.Cut(n.Periodically(links, out, period))
}

func leak(n network, victims []*node) func() {
	return n.leak(outOf(victims), drawFault(n.Rand, fault.Leaky))
}

// resendTime is how long TCP takes to send a lost packet again: a little more than a round trip.
const resendTime = 75 * time.Millisecond

// leak loses packets, not frames, so it shows as delay.
func (n network) leak(links world.Links, f fault.Fault) func() {
	return n.Delay(func(from, to protocol.Node) bool { return links(from, to) && n.Chance(f.Loss()) }, resendTime)
}

// cutFromGroup leaves a leader in touch with all who give it work or take its orders.
func cutFromGroup(n network, victims []*node) func() {
	victim, bothWays := among(victims), n.Chance(0.5)
	return n.Cut(func(from, to protocol.Node) bool {
		return from.At(to.Site) == to && victim(from) != victim(to) && (bothWays || victim(to))
	})
}

// strandDecisions lets a coordinator's leader resolve what it can no longer log, and
// keeps the votes from its successor, while audits ask that one for the supply.
// That harms the successor too, so it spares one that has been healed for good.
func strandDecisions(n network, victims []*node) func() {
	old, targets := victims[0].Node, among(n.cluster.targets)
	heal := cutFromGroup(n, victims)
	release := n.cluster.intercept(func(_, to protocol.Node, frame []byte) bool {
		return protocol.KindOf(frame) == protocol.KindVotes && to != old && to.At(old.Site) == old && targets(to)
	})
	n.After(n.Between(0, time.Second), func() { n.traffic.soon(n.traffic.audit) })
	return func() { heal(); release() }
}

// strandPrepares lets a coordinator's leader log Admits whose Prepares are held up on the way to
// some shards, and then cuts it off from its group. The Prepares race its successor's inquiries.
func strandPrepares(n network, victims []*node) func() {
	old, shards := victims[0].Node, n.Rand.Uint64()|1<<n.Rand.IntN(n.plan.layout.Shards)
	heal, repaired := func() {}, false
	deliver := n.hold(func(from, to protocol.Node, frame []byte) bool {
		return from == old && protocol.KindOf(frame) == protocol.KindOrders && shards>>to.Group&1 == 1
	}, false)
	n.traffic.act(6)
	n.After(n.Between(50*time.Millisecond, 300*time.Millisecond), func() {
		if !repaired {
			heal = n.Cut(func(from, to protocol.Node) bool { return from == old && to.At(old.Site) == old })
			n.After(n.Between(300*time.Millisecond, time.Second), func() { deliver(100 * time.Millisecond) })
		}
	})
	return func() { repaired = true; heal(); deliver(100 * time.Millisecond) }
}

// cutSomeLinks cuts the victims off from some sites, in each direction apart.
func cutSomeLinks(n network, victims []*node) func() {
	victim, outward, inward := among(victims), n.Rand.Uint32(), n.Rand.Uint32()
	if n.Chance(0.5) {
		inward = outward
	}
	return n.Cut(func(from, to protocol.Node) bool {
		return victim(from) && outward>>to.Site&1 == 1 || victim(to) && inward>>from.Site&1 == 1
	})
}

func flap(n network, victims []*node) func() {
	down := spread(n.Rand, 20*time.Millisecond, time.Second)
	return n.Cut(n.Periodically(outOf(victims).BothWays(), down, 2*down))
}

// loseOneLane is a stuck connection for entries or for files.
func loseOneLane(n network, victims []*node) func() {
	links, lane := n.anyWay(outOf(victims)), pick(n.Rand, protocol.Ordered, protocol.Bulk)
	return n.cluster.intercept(func(from, to protocol.Node, frame []byte) bool {
		return protocol.KindOf(frame).Lane() == lane && links(from, to)
	})
}

// holdBack keeps what the victims send, or copies of it, and delivers that long afterwards.
func holdBack(n network, victims []*node) func() {
	victim := among(victims)
	deliver := n.hold(func(from, _ protocol.Node, _ []byte) bool { return victim(from) }, n.Chance(0.5))
	return func() { deliver(n.plan.drawDuration(n.Rand)) }
}

// hold keeps the frames that it catches, or copies of them, until deliver is called.
func (n network) hold(catches interceptor, copies bool) (deliver func(within time.Duration)) {
	const maxHeld = 300
	var held []func()
	release := n.cluster.intercept(func(from, to protocol.Node, frame []byte) bool {
		if len(held) == maxHeld || !catches(from, to, frame) {
			return false
		}
		_, _, deliver := n.Filtered()
		held = append(held, deliver)
		return !copies
	})
	return func(within time.Duration) {
		release()
		for _, deliver := range held {
			n.After(n.Between(0, within), deliver)
		}
		held = nil
	}
}
