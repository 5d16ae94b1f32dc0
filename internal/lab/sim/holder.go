package sim

import (
	"slices"
	"time"

	"kestrel.example/kestrel/internal/protocol"
)

// loneHolder goes to the edge of the first rule in model.go. Few groups are ever sound enough for it, so it is in no drawn mix.
// One seed in loneHolderEvery has it often, and the others never.
var loneHolder = injection{kind: "roll-back-beside-a-lone-holder", aim: (*selector).atSoundGroup, inject: withTwoBehind(leaveOneHolder)}

const loneHolderEvery = 11

const (
	loneHolderPath  = "one replica alone held committed entries, behind a poor link"
	twoRevertedPath = "two of the three holders of committed entries were reverted"
)

// poorLinks keep a replica's entries back, but let it answer.
var poorLinks = []injection{
	{kind: "lose-one-lane", inject: onNetwork(loseOneLane)},
	{kind: "somewhat-thin", inject: onNetwork(func(n network, victims []*node) func() {
		return n.Limit(n.anyWay(outOf(victims)), spread(n.Rand, 96<<10, 512<<10)).Remove
	})},
	{kind: "quick-flap", inject: onNetwork(func(n network, victims []*node) func() {
		down := spread(n.Rand, 20*time.Millisecond, 300*time.Millisecond)
		n.tracef("the links are down and up for %v each", down)
		return n.Cut(n.Periodically(outOf(victims).BothWays(), down, 2*down))
	})},
	{kind: "somewhat-late", inject: onNetwork(func(n network, victims []*node) func() {
		return n.Delay(outOf(victims).BothWays(), n.Between(50*time.Millisecond, 300*time.Millisecond))
	})},
}

// withTwoBehind has three replicas commit entries while the other two are down, and then lets a fault befall the three holders.
// The first two of them have been backed up before those entries. The fault calls comeBack to start the two that are behind.
func withTwoBehind(befall func(n *injector, holders []*node, lasts time.Duration, comeBack func())) func(*injector, []*node) func() {
	return func(n *injector, victims []*node) func() {
		if len(victims) != protocol.Sites || n.cluster.healed {
			return func() {}
		}
		victims = shuffled(n.Rand, victims)
		behind, holders := victims[:2], victims[2:]
		lag, lasts := n.Between(time.Second, 2*time.Second), n.Between(4*time.Second, 10*time.Second)
		comeBack := n.inflict(pick(n.Rand, powerCut, killed), behind, lag+lasts)
		n.After(lag/4, func() {
			holders[0].keepOnlyNewImage()
			holders[1].keepOnlyNewImage()
			n.traffic.act(6)
		})
		n.After(lag, func() {
			if n.mayLeaveOneHolder(behind, holders) {
				befall(n, holders, lasts, comeBack)
			} else {
				comeBack()
			}
		})
		return func() {}
	}
}

// leaveOneHolder loses one holder, and takes another's disk back without a trace. The last gets a poor link, and restarts, so that
// nobody remembers how far that disk had come. The two that are behind return once it answers, and make three with the one that went back.
func leaveOneHolder(n *injector, holders []*node, lasts time.Duration, comeBack func()) {
	reverted, lost, holder := holders[:1], holders[1:2], holders[2:]
	n.reach(loneHolderPath)
	n.inflict(powerCut, lost, lasts)
	restart := n.inflict(revertedDisk, reverted, lasts)
	n.inflict(powerCut, holder, time.Millisecond)
	for _, f := range shuffled(n.Rand, poorLinks)[:pick(n.Rand, 1, 1, 2)] {
		n.inflict(f, holder, lasts)
	}
	n.every(100*time.Millisecond, func() bool {
		answers := holder[0].Up() && holder[0].inspect().Replica.Identity != 0
		if answers {
			comeBack()
			restart()
		}
		return !answers && !n.cluster.healed
	})
}

// revertTwoHolders leaves four sites that lack the entries, and show no sign of it. The last holder is away, or behind a poor link.
func revertTwoHolders(n *injector, holders []*node, lasts time.Duration, comeBack func()) {
	n.reach(twoRevertedPath)
	n.inflict(pick(n.Rand, powerCut, pause, isolation, pick(n.Rand, poorLinks...)), holders[2:], lasts)
	n.inflict(revertedDisk, holders[:2], time.Millisecond)
	comeBack()
}

// revertBesideUnmounted has all five sites answer, though none of them shows the entries.
func revertBesideUnmounted(n *injector, holders []*node, lasts time.Duration, comeBack func()) {
	defer comeBack()
	if holders[0].imageIsCurrent() { // it would stay proven, and the stand-ins would join
		return
	}
	n.reach(revertedBesidePath)
	n.inflict(revertedDisk, holders[:1], time.Millisecond)
	n.inflict(unmountMost(wipe), holders[1:], lasts)
}

// mayLeaveOneHolder reports whether nothing else has struck the group meanwhile, and no replica of it has begun to move.
func (n *injector) mayLeaveOneHolder(behind, ahead []*node) bool {
	i := slices.IndexFunc(n.cluster.groups, func(group []*node) bool { return slices.Contains(group, ahead[0]) })
	return !n.cluster.healed && i >= 0 && len(n.cluster.groups[i]) == protocol.Sites && ahead[0].log.group.badMemory == nil &&
		!slices.ContainsFunc(behind, func(v *node) bool { return v.faults > 1 || v.unsound() }) &&
		!slices.ContainsFunc(ahead, func(v *node) bool { return v.faulty() || !v.log.holdsAllCommitted() })
}

func (l *replicaLog) holdsAllCommitted() bool {
	last := len(l.group.committed) - 1
	return last < len(l.synced) && l.synced[last] != nil && l.group.isCommitted(l.synced[last])
}
