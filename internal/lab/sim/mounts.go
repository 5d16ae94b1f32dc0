package sim

import (
	"slices"
	"time"

	"kestrel.example/kestrel/internal/protocol"
)

const (
	trueDiskPath       = "a true disk came back"
	replacedDiskPath   = "a true disk came back after its stand-in had joined"
	mostUnmountedPath  = "most of a group started without their true disks"
	revertedBesidePath = "one disk was reverted beside two unmounted ones"
)

// withoutReboot makes a harm strike only a node's volume, so that the anchors in its memory stay.
func withoutReboot(harm func(*node)) func(*node) {
	return func(v *node) {
		defer raise(&v.Disk.KeepsMemory)()
		harm(v)
	}
}

// perhapsReboot does a harm to a node's disk, with a reboot half of the time.
func (n *node) perhapsReboot(harm func(*node)) { pick(n.sim.Rand, harm, withoutReboot(harm))(n) }

// unmount restarts a node on a stand-in for its true disk: the empty or old directory beneath the mount.
// When the true disk comes back, whatever the stand-in has saved is gone.
func (n *node) unmount(standIn func(*node)) (mount func()) {
	disk, damage, identity := n.Disk.Image(), slices.Clone(n.damage), n.log.identity
	n.double = &double{}
	n.forget(evident)
	n.perhapsReboot(standIn)
	promises, empty := n.log.promises, len(n.Disk.Files()) == 0
	n.sim.After(0, n.revive) // once the other victims have lost their disks too
	return func() {
		if n.sim.reach(trueDiskPath); n.ready() {
			n.sim.reach(replacedDiskPath)
		}
		n.forget(traceless)
		n.perhapsReboot(func(*node) { n.Disk.RollBack(disk) })
		n.holdImage()
		if n.damage = damage; empty { // another identity has made the promises since
			n.log.promises = promises
		}
		if empty && !n.double.voted { // and none of them has counted
			n.log.identity = identity
		}
		n.endDouble()
		n.sim.After(0, n.revive)
	}
}

func unmountAny(v *node) func() {
	if v.double != nil && !v.double.ended {
		return func() {}
	}
	return v.unmount(pick(v.sim.Rand, wipe, wipe, restore, rollBack))
}

// unmountMost is for victims whose stand-ins leave the group unable to decide anything. Each stand-in must show that it is
// not the true disk, so it is empty, or a copy from the founding. None can have counted, so the true disks come back intact.
func unmountMost(standIns ...func(*node)) injection {
	return injection{kind: "unmount", inject: each(func(v *node) func() {
		identity := v.log.identity
		mount := v.unmount(pick(v.sim.Rand, standIns...))
		return func() {
			mount()
			v.forgot, v.log.identity = intact, identity
		}
	})}
}

func restoreFounded(v *node) { v.Disk.Restore(v.founded) }

// missMounts starts three to five replicas of a group without their true disks. The group must wait, and go on once it has them back.
func missMounts(n *injector, victims []*node) func() {
	if len(victims) == protocol.Sites && !n.cluster.healed {
		n.reach(mostUnmountedPath)
		f := pick(n.Rand, unmountMost(wipe), unmountMost(restoreFounded), unmountMost(wipe, restoreFounded))
		n.inflict(f, shuffled(n.Rand, victims)[:pick(n.Rand, 3, 3, 4, 5, 5)], n.Between(time.Second, 5*time.Second))
	}
	return func() {}
}
