package sender

import "testing"

func TestASmallLastingBacklogSendsWhatItHasEarned(t *testing.T) {
	b := &backlog{latest: 2 * briefTrouble, waiting: make(queue, 100), earned: 1}
	if sent := b.allowance(TickInterval); sent != 1 {
		t.Errorf("it has earned one resend, and may send %d", sent)
	}
}
