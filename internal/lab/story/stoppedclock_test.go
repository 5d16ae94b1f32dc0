package story

import (
	"testing"
	"time"

	"kestrel.example/kestrel/internal/protocol"
)

// Bug 1340. The clock stops between two of the turns in which groups may return.
func TestALeaderWhoseClockHasStoppedReturnsToThePreferredSite(t *testing.T) {
	r := newGatheredCluster(t)
	preferred := protocol.Node{Role: protocol.Shard, Site: leadingSite}
	standIn := preferred.At(successorSite)
	r.Host(preferred).Pause()
	r.World.Run(1500 * time.Millisecond)
	if r.Host(preferred).Resume(); !r.member(standIn).Leads() {
		t.Fatal("the second site does not lead")
	}
	stoppedAt := r.Now()
	if !r.RunUntil(time.Minute, func() bool {
		r.Host(standIn).ClockError = stoppedAt - r.Now()
		return r.member(preferred).Leads() && !r.member(standIn).Leads()
	}) {
		t.Error("the preferred site has been well for a minute, and does not lead")
	}
}
