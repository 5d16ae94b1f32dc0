package replica

import (
	"testing"
	"time"

	"kestrel.example/kestrel/internal/replica/consensus"
)

// The log is as a quiet group leaves it after hours, with a comparison in nearly every entry.
func TestARestartTakesNoDigestsThatNobodyRemembers(t *testing.T) {
	g := foundGroup(t, 1, Limits{})
	g.idle = true
	g.start(g.nodes...)
	g.Run(3 * time.Second)
	for range 3 * staleCheckEntries / 128 {
		g.a.host.Do(func() {
			for range 128 {
				g.a.raft.Propose(consensus.Check, nil)
			}
		})
		g.Run(100 * time.Millisecond)
	}
	g.Run(2 * time.Second)
	g.crash(g.b)
	g.start(g.b)
	g.idle = false
	g.await(10*time.Second, "b to be a witness", func() bool { return g.b.toy != nil && g.b.Sound() })
	if taken := g.b.toy.digestsTaken; taken > staleCheckEntries*5/4 { // of three times as many
		t.Errorf("it took %d digests", taken)
	}
}
