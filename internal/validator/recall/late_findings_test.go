//go:build findings

package recall

import (
	"testing"
	"time"

	"kestrel.example/kestrel/internal/protocol"
)

// Bug 1840. The ledger has gone back, and takes a second to deny the old payment.
func TestALedgerThatIsSlowToDenyGetsNoConfirmationPassedOn(t *testing.T) {
	r := newSlowRig()
	answerAll(&r.others, protocol.Undecided)
	r.wait(time.Second)
	if answerAll(&r.old, protocol.Expired); r.heard != protocol.Unavailable {
		t.Errorf("got %v", r.heard)
	}
}
