package route_test

import (
	"testing"
	"time"

	"kestrel.example/kestrel/internal/protocol"
)

// Bug 696. A winner holds all requests until its first entry has committed.
func TestASlowElectionIsNotHeldAgainstItsWinner(t *testing.T) {
	r := newRig(map[protocol.Site]protocol.Leading{0: {Follows: 6}, 2: {Site: 2, Follows: 6}, 3: {Site: 3, Follows: 6}})
	r.hear(2, protocol.Leading{Site: 2, Term: 6, Candidate: true})
	if r.wait(5*time.Second, true); r.Unanswered(r.now, 0) {
		t.Error("it was blamed before it had begun to serve")
	}
	r.answers[3] = protocol.Leading{Site: 3, Follows: 7}
	if r.wait(2500*time.Millisecond, true); !r.Unanswered(r.now, 0) {
		t.Error("it excuses the leader of a later term")
	}
}
