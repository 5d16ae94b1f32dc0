//go:build long || tooling

package backup

import (
	"testing"
	"time"

	"kestrel.example/kestrel/internal/clustermap"
	"kestrel.example/kestrel/internal/protocol"
)

// Bug 2320. The backup cannot reach a and b, which may have settled payments with a new identity at c that the map does not name.
func TestAnIdentityThatHasLostItsVoteDoesNotShowABackupWhereTheLogEnds(t *testing.T) {
	for _, knowing := range []protocol.Site{2, 3} {
		withRig(t, func(r *rig) {
			nodes := &swapped{cloned{rig: r}}
			r.silent = protocol.SetOf(0, 1)
			r.shipFrom(nodes, time.Hour)
			time.Sleep(10 * second)
			r.wantCurrent()

			r.set(func() { nodes.knowing, nodes.fenced = protocol.SetOf(knowing), protocol.SetOf(2) })
			time.Sleep(20 * second)
			if r.status().BehindMS < 19_000 || time.Since(r.newest().CurrentAt) < 19*second {
				r.t.Errorf("site %s knows that only two voters have answered for 20 s, and it claims to be %d ms behind", knowing, r.status().BehindMS)
			}
			r.set(func() { r.silent, nodes.fenced = protocol.SetOf(0), protocol.SetOf(0, 1, 4) }) // it lies
			time.Sleep(20 * second)
			r.wantCurrent()
		})
	}
}

// Bug 2020. The backup cannot reach a and b, which may have settled payments with c's new host.
func TestAHostThatMayHaveLostItsVoteDoesNotShowABackupWhereTheLogEnds(t *testing.T) {
	for _, step := range []clustermap.Step{clustermap.Swapping, clustermap.Joining} {
		for _, mapAway := range []bool{false, true} {
			withRig(t, func(r *rig) {
				nodes := moving{newWorld(r)}
				r.silent = protocol.SetOf(0, 1)
				r.shipFrom(nodes, time.Hour)
				nodes.goOn(clustermap.Copying)
				time.Sleep(10 * second)
				r.wantCurrent()

				r.set(func() { nodes.mapAway = mapAway })
				nodes.goOn(step)
				swappedAt := time.Now()
				time.Sleep(10 * second)
				r.set(func() { nodes.mapAway = false })
				time.Sleep(10 * second)
				if claimed := r.newest().CurrentAt; claimed.After(swappedAt) || r.status().BehindMS < 19_000 {
					t.Errorf("%s, with the map away %t: it claims the payments of %v after the swap", step, mapAway, claimed.Sub(swappedAt))
				}
				r.set(func() { r.silent = protocol.SetOf(0) })
				time.Sleep(15 * second)
				r.wantCurrent()
				if step == clustermap.Swapping { // it is called off
					r.set(func() { r.silent = protocol.SetOf(0, 1) })
					nodes.goOn(clustermap.Done)
					time.Sleep(15 * second)
					r.wantCurrent()
				}
			})
		}
	}
}
