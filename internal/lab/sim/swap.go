package sim

import (
	"slices"
	"time"

	"kestrel.example/kestrel/internal/lab/fault"
	"kestrel.example/kestrel/internal/protocol"
)

// strandedSwap needs a sound group, so it is in no drawn mix. One seed in strandedSwapEvery has it often, and the others never.
var strandedSwap = injection{kind: "strand-a-swap", aim: (*selector).atSoundGroup, inject: strandSwap}

const strandedSwapEvery = 13

const strandedSwapPath = "a leader alone logged the end of a swap"

// strandSwap wipes a follower's disk, and silences the leader as soon as a follower has the entry that begins the swap of identities.
// So it alone learns of that commit, and logs the swap's end. It then restarts, and only its entries get through, not its heartbeats.
// Whoever is to succeed it can learn of the commit from nothing but the log that it is offered.
func strandSwap(n *injector, group []*node) func() {
	const longest = 5 * time.Second
	const swapBegun, swapEnded = 2, 3 // changes of members; the first adds a learner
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

// lostSends makes a fault that loses the frames of one kind that its victims send.
func lostSends(name fault.Kind, lost protocol.Kind) injection {
	return injection{kind: name, inject: func(n *injector, victims []*node) func() {
		victim := among(victims)
		return n.cluster.intercept(func(from, _ protocol.Node, frame []byte) bool { return victim(from) && protocol.KindOf(frame) == lost })
	}}
}
