//go:build long || tooling

package sim

import (
	"testing"
	"time"

	"kestrel.example/kestrel/internal/protocol"
)

// Bug 236. The peers remember the clone further along, so its original bars itself. Its scrub
// read the new manifest before the write had ended, and took that for a restored backup.
func TestAnOriginalThatItsCloneHasBarredFindsNoDamage(t *testing.T) {
	d := newDrama(t, 1, func(p *plan) { p.replica.ScrubRest = 100 * time.Millisecond })
	original := d.replica(protocol.Shard, 0)
	k := &cloning{injector: d.injector}
	end := k.begin([]*node{original}, byBlocks)
	k.reroute(everySite, false)
	d.expect("prove the clone", patience, k.clones[0].ready)
	speedUp := original.slowDown(2 * time.Second)
	end()
	d.expect("bar the original", patience, func() bool { return original.inspect().Replica.Barred != "" })
	d.World.Run(6 * time.Second) // for the three syncs of the manifest
	speedUp()
	d.expect("prove the original again", patience, func() bool { return !original.stale() })
}

// Bug 239. An operator who saw it ready could restore two more sites, and a power cut would then leave three barred.
func TestARestoredReplicaIsReadyOnlyOnceItsBarIsOffItsDisk(t *testing.T) {
	d := newDrama(t, 0, nil)
	n := d.replica(protocol.Map, 0)
	d.expect("settle every payment", patience, d.traffic.stop())
	n.slowDown(time.Second)
	d.injector.inflict(restoredDisk, []*node{n}, 0)
	d.expect("prove the restored replica", patience, n.ready)
	n.Crash()
	n.revive()
	if why := n.inspect().Replica.Barred; why != "" {
		t.Errorf("it was ready, and after a reboot it is barred: %s", why)
	}
}
