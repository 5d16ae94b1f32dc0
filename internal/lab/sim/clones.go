package sim

import (
	"slices"
	"time"

	"kestrel.example/kestrel/internal/lab/world"
	"kestrel.example/kestrel/internal/protocol"
)

// A copying is how a clone's disk is made. Each is also a path that a run reaches.
type copying string

const (
	byBlocks   copying = "a block-level clone ran beside its original"
	byFiles    copying = "a file-level copy ran beside its original"
	withAnchor copying = "a clone was given its original's durable anchor"
)

const (
	provenClonePath    = "a proven clone was parted from its original"
	unprovenClonePath  = "an unproven clone was parted from its original"
	anchoredClonePath  = "an original woke beside a clone that had its durable anchor"
	originalReturnPath = "an original took over from a proven clone"
	cloneStaysPath     = "a clone replaced its original"
	copiedHostPath     = "a move's new host was given a copy of the data"
	refusedCopyPath    = "a new host refused a copy of the data"
)

// A cloning is second machines that run beside some replicas, under the same names.
// The clones hear one another, and so do the originals. Any other site reaches either the clones or the originals.
type cloning struct {
	*injector
	originals, clones []*node
	toClones          protocol.SiteSet // the sites that reach the clones
	heard             bool             // frames arrive also from the copy that a site does not reach
	cloneStays        bool             // at the end it is the original that is switched off
	reunite           func()           // ends the partition
	ended             bool
}

// cloneAtRandom changes every so often who reaches which copy.
func cloneAtRandom(n *injector, victims []*node) func() {
	k := &cloning{injector: n, cloneStays: n.Chance(0.3)}
	end := k.begin(victims, pick(n.Rand, byBlocks, byFiles))
	rewire := func() bool {
		if k.ended || len(k.clones) == 0 {
			return false
		}
		switch n.Rand.IntN(5) {
		case 0, 1:
			k.part()
		case 2:
			k.reroute(everySite, n.Chance(0.3))
		case 3:
			k.reroute(protocol.SiteSet(n.Rand.Uint32())&everySite, true)
		default:
			clone := pick(n.Rand, k.clones...)
			pick(n.Rand, clone.Kill, clone.Crash)()
			clone.revive()
		}
		return true
	}
	if k.reroute(everySite, false); n.Chance(0.5) {
		rewire()
	}
	n.every(spread(n.Rand, 200*time.Millisecond, 2*time.Second), rewire)
	return end
}

// joinWithin is less than a rebooted replica waits for its nonce before it relies on its durable anchor.
const joinWithin = 900 * time.Millisecond

// cloneAndPart leaves a replica with two of its peers, and its clone with the other two, so that each side looks like a majority.
// Half of the time the clone has joined the group first, while the original heard nothing.
//
// A clone that has the durable anchor too is safe only once its nonce has committed. So its original
// is stopped at the moment of the copy, and starts again only if the clone has joined in time.
func cloneAndPart(n *injector, victims []*node) func() {
	if len(victims) != protocol.Sites || n.cluster.healed {
		return func() {}
	}
	original, how, lasts := shuffled(n.Rand, victims)[:1], pick(n.Rand, byBlocks, byFiles), n.Between(4*time.Second, 8*time.Second)
	if original[0].Disk.DurableAnchors && n.Chance(0.5) {
		how = withAnchor
	}
	k, began := &cloning{injector: n, cloneStays: how == withAnchor || n.Chance(0.3)}, n.Now()
	end := n.inflict(injection{kind: "clone", inject: func(*injector, []*node) func() { return k.begin(original, how) }}, original, lasts)
	if len(k.clones) == 0 || how != withAnchor && n.Chance(0.5) {
		k.part()
		return func() {}
	}
	k.reroute(everySite, false)
	wake := func() {}
	if how == withAnchor {
		wake = n.inflict(killed, original, lasts)
	} else if n.Chance(0.5) {
		wake = n.inflict(pick(n.Rand, killed, pause, powerCut), original, lasts)
	}
	tooLate := func() bool { return how == withAnchor && n.Now() > began+joinWithin }
	n.when(func() bool { return k.ended || tooLate() || k.clones[0].ready() }, func() {
		if tooLate() {
			end()
		} else if k.part(); how == withAnchor && !k.ended {
			n.reach(anchoredClonePath)
			k.cloneStays = n.Chance(0.3)
		}
		wake()
	})
	return func() {}
}

// begin starts a clone of each victim that the model allows to have one.
func (k *cloning) begin(victims []*node, how copying) (end func()) {
	for _, v := range shuffled(k.Rand, victims) {
		if !k.cluster.mayDouble(v) {
			continue
		}
		clone := k.cluster.newReplica(v.config, v.log.group, v.Clone)
		clone.isClone, clone.moves, clone.local = true, v.moves, v.local
		clone.copyDisk(v, how)
		v.double = &double{clone: clone, acts: true}
		k.originals, k.clones = append(k.originals, v), append(k.clones, clone)
		k.reach(string(how))
	}
	k.reunite = func() {}
	undivert := k.Divert(k.route)
	for _, clone := range k.clones {
		clone.revive()
	}
	k.every(100*time.Millisecond, k.passMapsOn)
	return func() {
		k.ended = true
		k.reunite()
		undivert()
		for i, v := range k.originals {
			k.keepOne(v, k.clones[i])
		}
	}
}

func (n *node) copyDisk(of *node, how copying) {
	of.backUp()
	n.forget(traceless)
	switch how {
	case byBlocks:
		n.Disk.RollBack(of.oldImage())
	case byFiles:
		n.Disk.Restore(of.oldImage())
	case withAnchor:
		n.Disk.RollBack(of.Disk.Image())
		n.log.promises = of.log.promises
		n.Disk.RestoreDurableAnchors(of.Disk.SaveDurableAnchors())
	}
	n.holdImage()
}

// keepOne switches one of two copies off for good. If that is the original, its node stands for the clone's machine from now on.
func (k *cloning) keepOne(v, clone *node) {
	if k.cloneStays {
		k.reach(cloneStaysPath)
		k.tracef("%s is replaced by its clone", v)
		v.SwapDisks(clone.Host)
		v.log.group.lostVoter = v.log.group.lostVoter || clone.log.identity != v.log.identity
		v.log, v.forgot, v.damage = clone.log, clone.forgot, nil
	} else if clone.ready() {
		k.reach(originalReturnPath)
	}
	clone.heldDown++
	clone.Kill()
	v.endDouble()
	v.revive()
}

// passMapsOn gives each clone the map that its original's site has fetched.
func (k *cloning) passMapsOn() bool {
	for i, clone := range k.clones {
		if local := k.originals[i].local; local.topology != clone.local.topology && !k.originals[i].retired {
			clone.local = local
			clone.Do(func() { clone.local.tell(clone.Process()) })
		}
	}
	return !k.ended
}

func (k *cloning) route(from, to *world.Host) *world.Host {
	place := func(nodes []*node, h *world.Host) int {
		return slices.IndexFunc(nodes, func(n *node) bool { return n.Host == h })
	}
	fromClone, fromOriginal, i := place(k.clones, from) >= 0, place(k.originals, from) >= 0, place(k.originals, to)
	switch {
	case i >= 0 && (fromClone || !fromOriginal && k.toClones.Has(from.Node.Site)):
		return k.clones[i].Host
	case i >= 0 || k.heard:
		return to
	case (fromClone || fromOriginal) && fromClone != k.toClones.Has(to.Node.Site):
		return nil
	}
	return to
}

func (k *cloning) reroute(toClones protocol.SiteSet, heard bool) {
	k.tracef("sites %v reach %v, and both copies are heard: %t", toClones, k.clones, heard)
	k.reunite()
	k.toClones, k.heard = toClones, heard
}

// part gives the clones two other sites, and the originals the rest, and cuts the groups along that line.
// It spares the links between sites that have been healed for good.
func (k *cloning) part() {
	if k.ended || len(k.clones) == 0 {
		return
	}
	var side protocol.SiteSet
	for _, site := range k.Rand.Perm(protocol.Sites) {
		if site := protocol.Site(site); side.Len() < maxFaulty && site != k.clones[0].Node.Site {
			side |= protocol.SetOf(site)
		}
	}
	k.partAt(side)
}

func (k *cloning) partAt(side protocol.SiteSet) {
	if k.reroute(side, false); k.cluster.healed {
		return
	}
	if k.clones[0].ready() {
		k.reach(provenClonePath)
	} else {
		k.reach(unprovenClonePath)
	}
	cloned := among(k.originals)
	k.reunite = k.Cut(func(from, to protocol.Node) bool {
		if side.Has(from.Site) == side.Has(to.Site) || cloned(from) || cloned(to) {
			return false
		}
		return slices.ContainsFunc(k.originals, func(v *node) bool { return v.Node.At(from.Site) == from && v.Node.At(to.Site) == to })
	})
	if k.Chance(0.7) {
		k.restartPeersOutside(side)
	}
	k.After(time.Second, func() { k.traffic.act(6) })
}

// restartPeersOutside makes the peers on the originals' side forget how far the clones have come. Otherwise they
// would bar the originals, and the fence would go untested. They stay down until the clones' last frames have passed.
func (k *cloning) restartPeersOutside(side protocol.SiteSet) {
	peers := slices.DeleteFunc(slices.Clone(k.cluster.nodes), func(n *node) bool {
		return side.Has(n.Node.Site) || !slices.ContainsFunc(k.originals, func(v *node) bool { return v.log.group == n.log.group }) || slices.Contains(k.originals, n)
	})
	k.strike(killed, peers, k.Between(50*time.Millisecond, time.Second))
}

// giveCopy is an operator who puts a copy of a moving replica's data on its new host, to save time.
// The site is stale for as long as both hosts have that data.
func (c *cluster) giveCopy(old, arriving *node) {
	c.reach(copiedHostPath)
	c.tracef("%s is given a copy of the data", arriving)
	arriving.copyDisk(old, pick(c.Rand, byBlocks, byFiles))
	old.double, arriving.double, arriving.givenCopy = &double{acts: true}, &double{acts: true}, true
	c.when(func() bool { return old.retired || arriving.retired || !arriving.givenCopy }, func() { old.endDouble(); arriving.endDouble() })
}

// emptyCopy does what a new host tells its operator, when it finds that it has been given a copy.
func (n *node) emptyCopy() {
	n.sim.reach(refusedCopyPath)
	n.forget(evident)
	withoutReboot(wipe)(n)
	n.images, n.givenCopy = []world.Image{n.Disk.Image()}, false
}
