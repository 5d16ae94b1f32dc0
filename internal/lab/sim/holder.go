package sim

import (
	"slices"
	"time"

	"kestrel.example/kestrel/internal/protocol"
)

// loneHolder goes to the edge of the second rule in model.go. Few groups are ever sound enough for it, so it is in no drawn mix.
var loneHolder = injection{kind: "roll-back-beside-a-lone-holder", aim: (*selector).atSoundGroup, inject: leaveOneHolder}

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
		return n.Cut(n.Periodically(outOf(victims).BothWays(), down, 2*down))
	})},
	{kind: "somewhat-late", inject: onNetwork(func(n network, victims []*node) func() {
		return n.Delay(outOf(victims).BothWays(), n.Between(50*time.Millisecond, 300*time.Millisecond))
	})},
}

// leaveOneHolder has three replicas commit entries without the other two. Of the three, one is then lost, one's disk
// goes back without a trace, and the last gets a poor link. The two return, and can make a majority with the one that went back.
func leaveOneHolder(n *injector, victims []*node) func() {
	if len(victims) < protocol.Sites || n.cluster.healed {
		return func() {}
	}
	victims = shuffled(n.Rand, victims)
	behind, ahead := victims[:2], victims[2:]
	reverted, lost, holder := ahead[:1], ahead[1:2], ahead[2:]
	lag, lasts := n.Between(time.Second, 2500*time.Millisecond), n.Between(3*time.Second, 8*time.Second)
	comeBack := n.strike(pick(n.Rand, powerCut, powerCut, groupCut), behind, lag+time.Millisecond)
	n.After(lag/4, func() {
		reverted[0].backUp()
		n.traffic.act(6)
	})
	n.After(lag, func() {
		comeBack()
		unfit := func(v *node) bool {
			return v.faults > 0 || v.forgotten() != intact || !v.Up() || slices.Contains(ahead, v) && !v.ready()
		}
		moving := !slices.ContainsFunc(n.cluster.groups, func(g []*node) bool { return len(g) == len(victims) && slices.Contains(g, holder[0]) })
		if n.cluster.healed || moving || slices.ContainsFunc(victims, unfit) || holder[0].log.group.badMemory != nil || !holder[0].holdsAllCommitted() {
			return
		}
		n.reach(loneHolderPath)
		n.inflict(powerCut, lost, lasts)
		n.inflict(revertedDisk, reverted, time.Millisecond)
		for range pick(n.Rand, 1, 1, 2) {
			n.inflict(pick(n.Rand, poorLinks...), holder, lasts)
		}
	})
	return func() {}
}

func (n *node) holdsAllCommitted() bool {
	g, last := n.log.group, len(n.log.group.committed)-1
	return last < len(n.log.synced) && n.log.synced[last] != nil && g.isCommitted(n.log.synced[last])
}
