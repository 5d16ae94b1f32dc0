package replica

import (
	"errors"
	"testing"
	"time"

	"kestrel.example/kestrel/internal/replica/storage"
)

// The log is so short that it ends before the peers can confirm a checkpoint.
func TestAnOutvotedReplicaWithAShortLogIsRepaired(t *testing.T) {
	g := foundGroup(t, 1, Limits{LogBytes: 4 << 10, ChunkBytes: 1 << 10})
	g.start(g.nodes...)
	g.Run(2 * time.Second)
	g.crash(g.d, g.e)
	g.c.host.Do(func() { g.c.Condemn(errors.New("a sum is wrong")) })
	g.Run(8 * time.Second)
	g.start(g.d, g.e)
	g.await(2*time.Minute, "c to be repaired", g.c.Sound)
}

// Two sites are away for longer than the log reaches. Meanwhile c's memory goes wrong, a and b outvote it, and
// it writes that down. Then a loses its disk, or vanishes while b restarts, and the two return.
// The only right state is b's, and the only other opinion is of a replica that knows itself to be wrong.
func TestAReplicaThatKnowsItIsWrongDisputesNoOtherState(t *testing.T) {
	withDurableAnchors(t)
	for name, lose := range map[string]func(g *group){
		"a-is-wiped":                func(g *group) { g.wipe(g.a) },
		"a-vanishes-and-b-restarts": func(g *group) { g.crash(g.a); g.Run(time.Second); g.restart(g.b) },
	} {
		for _, verdict := range []string{"outvoted", "condemned"} {
			t.Run(name+"/"+verdict, func(t *testing.T) {
				g := newGroup(t)
				g.crash(g.d, g.e)
				g.Run(pastTheLog)
				g.c.toy.skew++
				g.await(3*checkInterval, "c to be outvoted", func() bool { return g.c.Report().Outvoted })
				if verdict == "condemned" {
					g.c.host.Do(func() { g.c.Condemn(errors.New("a sum is wrong")) })
				}
				g.Run(3 * checkInterval)
				lose(g)
				g.Run(3 * time.Second)
				g.start(g.d, g.e)
				g.awaitProgress(30 * time.Second)
				g.awaitHealth(30*time.Second, g.b, g.d, g.e)
				g.require(g.b.isRight() && g.d.isRight() && g.e.isRight(), "the wrong state was copied")
			})
		}
	}
}

// The empty segment holds nothing, so its loss must cost nothing, even at three running replicas.
func TestTheEmptySegmentMayBeRemovedFromThreeRunningReplicas(t *testing.T) {
	g := newGroup(t)
	for _, n := range g.nodes[:3] {
		segments := n.files(storage.SegmentSuffix)
		n.host.Disk.FS().Remove(segments[len(segments)-1])
	}
	g.Run(10 * time.Second) // in which each comes to need it
	g.start(g.nodes...)
	g.awaitProgress(10 * time.Second)
	g.awaitHealth(10*time.Second, g.nodes...)
}
