package replica

import (
	"testing"
	"time"
)

// Bug 225. Fetching a checkpoint builds the Raft node afresh, and the replica must hand the new one what the old one knew.
func TestAReplicaThatFetchesACheckpointStillKnowsWhichLifeHasItsVote(t *testing.T) {
	g := newGroup(t)
	before, heal := g.b.raft, g.isolate(g.b)
	g.Run(30 * time.Second)
	heal()
	g.awaitHealth(10*time.Second, g.b)
	g.require(g.b.raft != before, "b should have opened its directory again")
	g.require(g.b.status.VotedLife == g.a.table.Life, "b has forgotten the life for which it voted")
}
