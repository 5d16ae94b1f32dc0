//go:build long

package replica

import (
	"testing"
	"time"
)

// Bug 92. About one seed in twenty showed it.
func TestASlowSuccessorIsPassedOverWithEverySeed(t *testing.T) {
	for seed := uint64(1); seed <= 200 && !t.Failed(); seed++ {
		g, slow := newSeededTimedGroup(t, seed)
		slow[g.a] = slowApply
		g.Run(300 * time.Millisecond)
		slow[g.b] = slowApply
		g.await(2*time.Second, "c to lead", g.c.leads)
		if len(g.terms) > 2 {
			t.Errorf("with seed %d, b led first", seed)
		}
	}
}
