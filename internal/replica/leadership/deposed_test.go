package leadership

import (
	"testing"
	"time"

	"kestrel.example/kestrel/internal/replica/storage"
)

// The last leader may have restarted, and not know that its turn comes last.
func TestTheLastLeaderIsGivenNoPreVoteOutOfItsTurn(t *testing.T) {
	s := newRig(1)
	s.says[0] = nil
	s.until(time.Minute, Stand)
	if s.HearPreVote(&s.view.Peers[0], term+1, storage.Position{}) {
		t.Error("the request of the leader that has just fallen silent was considered")
	}
	if !s.HearPreVote(&s.view.Peers[2], term+1, storage.Position{}) {
		t.Error("another candidate's request was ignored")
	}
}
