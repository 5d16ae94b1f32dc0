//go:build findings

package replica

import (
	"fmt"
	"testing"
	"time"

	"kestrel.example/kestrel/internal/protocol"
)

// Bug 1683. The clone first has all four peers for a while, in which its nonce is logged, or is not. Then each reaches one of the two.
func TestOneSideGoesOnWhenALeaderAndItsCloneShareThePeers(t *testing.T) {
	for _, sides := range []int{0b00011, 0b11000} {
		for alone := time.Duration(0); alone < 700; alone += 20 {
			t.Run(fmt.Sprintf("%05b after %d ms", sides, alone), func(t *testing.T) {
				g := newGroup(t)
				g.a.host.Kill()
				g.b.host.Kill()
				g.await(3*time.Second, "c to lead", g.c.leads)
				g.start(g.a, g.b)
				g.awaitHealth(time.Second, g.nodes...)
				g.require(g.c.leads(), "c has handed over")
				reaching := 0b11111
				g.twinOfC(func(site protocol.Site) bool { return reaching>>site&1 == 1 })
				g.Run(alone * time.Millisecond)
				reaching = sides
				g.require(g.progresses(4*time.Second), "neither side commits")
			})
		}
	}
}
