package replica

import (
	"fmt"
	"testing"
	"time"
)

// The directory has a wrong state in its checkpoint, and nothing of the verdict that followed.
func TestAWrongStateThatIsPutBackIsNeverAWitness(t *testing.T) {
	withDurableAnchors(t)
	for _, away := range []int{0, 1, 2} {
		t.Run(fmt.Sprint(away, " away"), func(t *testing.T) {
			g := newGroup(t)
			g.idle = true
			g.Run(2 * checkInterval)
			g.c.toy.skew++
			g.c.host.Do(g.c.SaveSoon)
			g.await(time.Second, "c's checkpoint", func() bool { return g.c.Replica.files.Status().Saved == g.c.own().Applied })
			g.require(!g.c.Report().Diverged, "c was found out before its backup")
			backup, wrong := g.c.host.Disk.Image(), g.c.toy
			g.idle = false
			g.await(10*time.Second, "c to be mended", func() bool { return wrong.closed && g.c.isRight() && g.c.Sound() })

			g.crash(g.nodes[2 : 3+away]...)
			g.c.host.Disk.Restore(backup)
			g.start(g.c)
			cameBack := false
			mended := func() bool {
				isWrong := g.c.toy != nil && !g.c.isRight()
				cameBack = cameBack || isWrong
				g.require(!isWrong || !g.c.Sound(), "the wrong state is a witness")
				g.require(g.a.isRight() && g.b.isRight(), "a right state was given up")
				return g.c.isRight() && g.c.Sound()
			}
			g.RunUntil(10*time.Second, mended)
			g.start(g.nodes[3 : 3+away]...)
			g.await(30*time.Second, "c to be mended again", mended)
			g.require(cameBack, "the wrong state was never loaded")
		})
	}
}
