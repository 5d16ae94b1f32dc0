//go:build long && findings

package story

import (
	"testing"
	"time"

	"kestrel.example/kestrel/internal/protocol"
)

// This is what is left of bug 150. The status goes by such first answers, and so calls the cluster critical.
func TestAValidatorWaitsForItsAnswerThoughRoundTripsPassASecond(t *testing.T) {
	r := newSlowCluster(t, 1500*time.Millisecond)
	swap := r.swap(r.coins[1:2], coins{r.coinAt(left, 100)})
	if r.submit(swap) != protocol.Confirmed && r.pay(r.coins[2:3], coins{r.coinAt(left, 100)}) != protocol.Confirmed {
		t.Error("two payments in a row were told to try again")
	}
}
