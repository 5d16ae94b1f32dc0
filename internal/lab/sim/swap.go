package sim

import (
	"slices"
	"time"

	"kestrel.example/kestrel/internal/lab/fault"
	"kestrel.example/kestrel/internal/protocol"
)

var (
	strandedSwap = rareFault{injection{kind: "strand-a-swap", aim: (*selector).atSoundGroup, inject: strandSwap}, 13}
	lossInASwap  = rareFault{injection{kind: "lose-two-sites-in-a-swap", aim: (*selector).atSwap, inject: loseTwoInASwap}, 19}
)

// A swap takes three changes of members. The first adds a learner.
const swapBegun, swapEnded = 2, 3

const strandedSwapPath = "a leader alone logged the end of a swap"

// strandSwap wipes a follower's disk, and silences the leader as soon as a follower has the entry that begins the swap of identities.
// So it alone learns of that commit, and logs the swap's end. It then restarts, and only its entries get through, not its heartbeats.
// Whoever is to succeed it can learn of the commit from nothing but the log that it is offered.
func strandSwap(n *injector, group []*node) func() {
	const longest = 5 * time.Second
	at := slices.IndexFunc(group, (*node).leads)
	if at < 0 {
		return func() {}
	}
	leader, followers := group[at:at+1], slices.Delete(slices.Clone(group), at, at+1)
	from, until := len(leader[0].log.group.committed), n.Now()+longest
	onceLogged := func(by []*node, changes int, then func()) {
		n.every(time.Millisecond, func() bool {
			if slices.ContainsFunc(by, func(v *node) bool { return v.log.changesFrom(from) >= changes }) {
				then()
				return false
			}
			return n.Now() < until && leader[0].leads()
		})
	}
	n.strike(wipedDisk, []*node{pick(n.Rand, followers...)}, 10*time.Millisecond)
	onceLogged(followers, swapBegun, func() {
		n.strike(lostSends("lose-sent-heartbeats", protocol.KindRaftUrgent), leader, 2*time.Second)
		sendEntries := n.strike(lostSends("lose-sent-entries", protocol.KindRaftLog), leader, time.Second)
		onceLogged(leader, swapEnded, func() {
			n.reach(strandedSwapPath)
			n.strike(killed, leader, time.Millisecond)
			sendEntries()
		})
	})
	return func() {}
}

// loseTwoInASwap dooms the leader's site and another, just as that leader logs the end of a moving replica's swap.
// The next election then needs the votes of both the old host and the new.
func loseTwoInASwap(n *injector, group []*node) func() {
	from := len(group[0].log.group.committed)
	moving := group[max(slices.IndexFunc(group, func(v *node) bool { return v.local.swapping() }), 0)].Node.Site
	n.every(time.Millisecond, func() bool {
		at := slices.IndexFunc(group, func(v *node) bool { return v.Node.Site != moving && v.log.changesFrom(from) == swapEnded && v.leads() })
		if at >= 0 && !n.cluster.healed {
			leading := int(group[at].Node.Site)
			others := slices.DeleteFunc(n.Rand.Perm(protocol.Sites), func(site int) bool { return site == leading || site == int(moving) })
			n.doomed = []int{leading, others[0]}
		}
		return at < 0 && !n.cluster.healed
	})
	return func() {}
}

// lostSends makes a fault that loses the frames of one kind that its victims send.
func lostSends(name fault.Kind, lost protocol.Kind) injection {
	return injection{kind: name, inject: func(n *injector, victims []*node) func() {
		victim := among(victims)
		return n.cluster.intercept(func(from, _ protocol.Node, frame []byte) bool { return victim(from) && protocol.KindOf(frame) == lost })
	}}
}
