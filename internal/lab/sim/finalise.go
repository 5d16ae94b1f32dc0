package sim

import (
	"time"

	"kestrel.example/kestrel/internal/clustermap"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/protocol/release"
)

// finalise takes the cluster through every level that it lacks. Nodes learn of each at their own pace,
// so frames, entries and checkpoints of two levels meet, and batches that began at one end at the next.
func (r *run) finalise() {
	if r.finalising = true; r.changer.raise() {
		r.reach("the cluster was finalised")
	} else {
		r.After(r.Between(100*time.Millisecond, time.Second), r.finalise)
	}
}

// raise adds one to the level, whatever state the groups are in.
func (c *changer) raise() (newest bool) {
	if t := *c.latest; t.Level < release.Newest && !c.stopped {
		t.Level++
		c.tracef("LEVEL %d", t.Level)
		c.latest = &t
		c.traffic.act(pick(c.Rand, 0, 4))
	}
	return c.latest.Level == release.Newest
}

// raise asks the map for the next level, and excuses up to two sites. The map may refuse.
func (o *operator) raise() (newest bool) {
	level := o.keeper.latest.Topology.Level
	if level < release.Newest {
		excused := shuffled(o.sim.Rand, []protocol.Site{0, 1, 2, 3, 4})[:o.sim.Rand.IntN(3)]
		o.command(clustermap.Command{Verb: clustermap.Finalise, Level: level + 1, Without: protocol.SetOf(excused...)})
	}
	return level == release.Newest
}
