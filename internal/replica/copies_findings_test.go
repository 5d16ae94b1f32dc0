//go:build findings

package replica

import (
	"testing"
	"time"
)

// Two sites are down, and two of the other three have had to copy a checkpoint that nobody has confirmed.
func TestThreeSitesHaveAWitnessThoughTwoHaveCopiedTheThird(t *testing.T) {
	g := newGroup(t)
	g.crash(g.d, g.e)
	g.Run(pastTheLog)
	g.crash(g.a, g.b)
	g.c.host.Do(g.c.SaveSoon)
	g.start(g.d)
	g.start(g.e)
	g.awaitWitnesses(30 * time.Second)
}
