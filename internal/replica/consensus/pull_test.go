package consensus

import (
	"testing"

	"kestrel.example/kestrel/internal/replica/peers"
	"kestrel.example/kestrel/internal/replica/storage"
)

// Only site 1 still has the entries that we lack, and its large frames are lost.
func TestTheEndsOfAnswersDoNotPutOffACheckpoint(t *testing.T) {
	v := peers.NewView(peers.FoundingID(0), 1)
	v.Members, v.Own.Last = peers.FoundingMembers(), storage.Position{Index: 10, Term: 1}
	c := puller{Config: &Config{View: &v}, unanswered: urgentPulls}
	end := &Entries{Part: LastOfPull, Run: storage.Run{After: storage.Position{Index: 15, Term: 1}}}
	if c.arrived(1, end, false); c.unanswered != urgentPulls {
		t.Error("entries that leave a gap counted as an answer")
	}
	if c.arrived(1, end, true); c.unanswered != 0 {
		t.Error("entries that took the log further did not")
	}
}
