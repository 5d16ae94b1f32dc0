package sim

import (
	"slices"
	"time"

	"kestrel.example/kestrel/internal/protocol"
)

// loneHolder goes to the edge of the second rule in model.go. Few groups are ever sound enough for it, so it is in no drawn mix.
// One seed in loneHolderEvery has it often, and the others never.
var loneHolder = injection{kind: "roll-back-beside-a-lone-holder", aim: (*selector).atSoundGroup, inject: leaveOneHolder}

const loneHolderEvery = 11

const loneHolderPath = "one replica alone held committed entries, behind a poor link"

// poorLinks keep a replica's entries back, but let it answer well within the two seconds after which it counts as away.
// A replica that is away may take the entries with it, and no system can prevent that.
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

// leaveOneHolder has three replicas commit entries without the other two. Of the three, one is then lost, and one's disk goes
// back without a trace. The last gets a poor link, and restarts, so that nobody remembers how far that disk had come.
// The two return once it answers, and can make a majority with the one that went back.
func leaveOneHolder(n *injector, victims []*node) func() {
	if len(victims) != protocol.Sites || n.cluster.healed {
		return func() {}
	}
	victims = shuffled(n.Rand, victims)
	behind, reverted, lost, holder := victims[:2], victims[2:3], victims[3:4], victims[4:]
	lag, lasts := n.Between(time.Second, 2*time.Second), n.Between(4*time.Second, 10*time.Second)
	comeBack := n.inflict(powerCut, behind, lag+lasts)
	n.After(lag/4, func() {
		if reverted[0].backUp(); reverted[0].forgotten() == intact { // the peers would know an older image for what it is
			reverted[0].images = reverted[0].images[len(reverted[0].images)-1:]
		}
		n.traffic.act(6)
	})
	n.After(lag, func() {
		if !n.mayLeaveOneHolder(behind, victims[2:]) {
			comeBack()
			return
		}
		n.reach(loneHolderPath)
		n.inflict(powerCut, lost, lasts)
		restart := n.inflict(revertedDisk, reverted, lasts)
		n.inflict(powerCut, holder, time.Millisecond)
		for _, f := range shuffled(n.Rand, poorLinks)[:pick(n.Rand, 1, 1, 2)] { // two flaps could add up to a cut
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
	})
	return func() {}
}

// mayLeaveOneHolder reports whether nothing else has struck the group meanwhile, and no replica of it has begun to move.
func (n *injector) mayLeaveOneHolder(behind, ahead []*node) bool {
	i := slices.IndexFunc(n.cluster.groups, func(group []*node) bool { return slices.Contains(group, ahead[0]) })
	return !n.cluster.healed && i >= 0 && len(n.cluster.groups[i]) == protocol.Sites && ahead[0].log.group.badMemory == nil &&
		!slices.ContainsFunc(behind, func(v *node) bool { return v.faults > 1 || v.forgotten() != intact }) &&
		!slices.ContainsFunc(ahead, func(v *node) bool { return v.faulty() || !v.log.holdsAllCommitted() })
}

func (l *replicaLog) holdsAllCommitted() bool {
	last := len(l.group.committed) - 1
	return last < len(l.synced) && l.synced[last] != nil && l.group.isCommitted(l.synced[last])
}
