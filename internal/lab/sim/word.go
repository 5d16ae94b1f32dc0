package sim

import (
	"slices"
	"time"

	"kestrel.example/kestrel/internal/lab/world"
	"kestrel.example/kestrel/internal/protocol"
)

const (
	trueWordPath       = "an unproven replica was given a true word"
	cloneAfterWordPath = "a clone was proven after a word that an uncommitted entry had dated"
)

// vouch gives a replica the operator's word, if that is true: its disk has not gone back, and no copy of it has acted in its place.
func (n *node) vouch() {
	s := n.server()
	if s == nil || n.forgotten() > refetchable || n.stale() && n.double.acts {
		return
	}
	n.Do(func() {
		if s.ReplicaReport().Unproven && (n.double == nil || !n.double.acts) { // a paused process gets here later
			n.sim.reach(trueWordPath)
			s.Vouch()
		}
	})
}

// rebootAndVouch is an operator who gives the word soon after a reboot, whether or not the group needs it.
func rebootAndVouch(v *node) func() {
	v.Crash()
	v.revive()
	v.sim.After(spread(v.sim.Rand, time.Millisecond, time.Second), v.vouch)
	return v.vouch
}

// vouchWhereDue is the operator after the healing. The word is due only while a voter may be away, with its site or for having lost
// its disk, since all five must do without it. So must a replica with durable anchors, unless a double may have cost it its proof.
func (c *cluster) vouchWhereDue() bool {
	for _, group := range c.groups {
		away := waitsForAClone(group) || slices.ContainsFunc(group, (*node).hasLostItsPromises)
		for _, n := range group {
			if voterAway := len(c.targets) > 0 || n.log.group.lostVoter || away; voterAway && (!n.Disk.DurableAnchors || n.hadDouble) {
				n.vouch()
			}
		}
	}
	return true
}

// hasLostItsPromises reports whether damage that is still on the disk keeps the replica from voting. It will give up its identity, but not until three others go on.
func (n *node) hasLostItsPromises() bool {
	if n.unreadableIn != n.lives || len(n.damage) == 0 {
		return false
	}
	r := n.inspect().Replica
	return r != nil && r.Damaged && !r.Votes()
}

// waitsForAClone reports whether a group has lost a voter with a clone, and is left with fewer than three proven sites.
func waitsForAClone(group []*node) bool {
	var lacking protocol.SiteSet
	for _, n := range group {
		if n.lostVoteWithClone(group) {
			lacking |= protocol.SetOf(n.Node.Site)
		}
	}
	if lacking == 0 {
		return false
	}
	for _, n := range group {
		if r := n.inspect().Replica; r != nil && r.Unproven && !r.Rebooted && !r.Empty {
			lacking |= protocol.SetOf(n.Node.Site)
		}
	}
	return lacking.Len() > maxFaulty
}

// lostVoteWithClone reports whether the node's clone was given the vote under an identity of its own, and still has it though it is off for good.
func (n *node) lostVoteWithClone(group []*node) bool {
	d := n.double
	if d == nil || d.clone == nil || !d.ended {
		return false
	}
	identity := d.clone.log.identity
	return identity != n.log.identity && slices.ContainsFunc(group, func(peer *node) bool { return slices.Contains(peer.log.voters, identity) })
}

// cloneAfterWord has a true word dated by an entry that never commits. The replica is then cloned, and the clone asks the leader
// of the term before for its nonce, in case that one has yet to step down. The clone is proven in a third term, and the two copies are parted.
func cloneAfterWord(n *injector, victims []*node) func() {
	const longest = 10 * time.Second
	victims = shuffled(n.Rand, victims)
	i := slices.IndexFunc(victims, (*node).leads)
	if len(victims) != protocol.Sites || n.cluster.healed || i < 0 {
		return func() {}
	}
	victims[0], victims[i] = victims[i], victims[0]
	old, vouched, rest := victims[0], victims[1], victims[2:]
	k, ended := &cloning{injector: n}, false
	var carries func(from, to *world.Host, lane protocol.Lane) bool
	stopSteering := n.inflict(injection{kind: groupCut.kind, inject: func(*injector, []*node) func() {
		release := n.cluster.intercept(func(from, to protocol.Node, frame []byte) bool {
			sender, receiver, _ := n.Filtered()
			return old.Node.At(from.Site) == from && old.Node.At(to.Site) == to && !carries(sender, receiver, protocol.KindOf(frame).Lane())
		})
		return func() { ended = true; release() }
	}}, victims, longest)
	within := func(nodes ...*node) func(from, to *world.Host, _ protocol.Lane) bool {
		has := func(h *world.Host) bool { return slices.ContainsFunc(nodes, func(v *node) bool { return v.Host == h }) }
		return func(from, to *world.Host, _ protocol.Lane) bool { return has(from) && has(to) }
	}
	next := func(due func() bool, step func()) {
		n.when(func() bool { return ended || due() }, func() {
			if !ended {
				step()
			}
		})
	}
	elected := func(v *node) bool { return lastOf(v.log.synced).Term > lastOf(old.log.synced).Term }

	carries = func(from, to *world.Host, lane protocol.Lane) bool {
		return from != old.Host && to != old.Host && lane != protocol.Ordered && lane != protocol.Bulk
	}
	n.inflict(powerCut, victims[1:2], 0)
	next(func() bool { return slices.ContainsFunc(rest, elected) }, func() {
		i := slices.IndexFunc(rest, elected)
		rest[0], rest[i] = rest[i], rest[0]
		heardBy := n.Now() + spread(n.Rand, 10*time.Millisecond, 200*time.Millisecond)
		carries = within(rest[0], vouched)
		next(func() bool { return n.Now() > heardBy }, func() {
			vouched.vouch()
			n.inflict(injection{kind: "clone", inject: func(*injector, []*node) func() { return k.begin(victims[1:2], byBlocks) }}, victims[1:2], longest)
			if len(k.clones) == 0 {
				stopSteering()
				return
			}
			k.reroute(everySite, false)
			carries = within(old, k.clones[0])
			loggedBy := n.Now() + n.Between(100*time.Millisecond, 500*time.Millisecond)
			next(func() bool { return n.Now() > loggedBy }, func() {
				carries = within(old, k.clones[0], rest[1], rest[2])
				next(k.clones[0].ready, func() {
					n.reach(cloneAfterWordPath)
					stopSteering()
					k.partAt(protocol.SetOf(old.Node.Site) | protocol.SetOf(rest[1].Node.Site))
				})
			})
		})
	})
	vouched.keepOnlyNewImage()
	return func() {}
}
