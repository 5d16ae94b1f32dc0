package sim

import (
	"slices"
	"testing"
	"time"
)

// The run's invariants demand meanwhile that no victim gives up its identity.
func TestAGroupMendsCheckpointsThatAreDamagedAtMostOfItsReplicas(t *testing.T) {
	d := newDrama(t, 1, nil)
	group := d.cluster.groups[1]
	damaged := func() int {
		return len(slices.DeleteFunc(slices.Clone(group), func(v *node) bool { return v.forgotten() == intact }))
	}
	d.injector.strike(damagedCheckpoints, group, time.Millisecond)
	if damaged() <= maxFaulty {
		t.Fatalf("only %d replicas were damaged", damaged())
	}
	if slices.ContainsFunc(group, func(v *node) bool { return d.cluster.allows([]*node{v}, evident) }) {
		t.Error("the model lets another disk go wrong, which may have the last copy")
	}
	powerCut.inject(d.injector, group)()
	d.expect("mend every file", patience, func() bool { return damaged() == 0 })
	d.expectService(waitLimit)
}
