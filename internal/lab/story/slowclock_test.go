//go:build long

package story

import (
	"testing"
	"time"

	"kestrel.example/kestrel/internal/lab/world"
	"kestrel.example/kestrel/internal/protocol"
)

// Bug 887. The payment's expiry is ten seconds short of the latest that the true time allows.
func TestPaymentsAreNotTooEarlyBesideASlowClockAndTwoLostSites(t *testing.T) {
	r := newGatheredCluster(t)
	for _, host := range r.Hosts() {
		if host.Node.Site == 2 {
			host.ClockError = -time.Hour
		} else if host.Node.Site > 2 && host.Node.Role != protocol.Validator {
			host.Kill()
		}
	}
	r.World.Run(3 * time.Minute)
	swap := r.swap(r.coins[1:2], coins{r.coin(100)})
	swap.Expiry = world.Epoch.Add(r.Now() + 302*time.Second).Unix()
	r.expect(swap, protocol.TooEarly)
	swap.Expiry -= 12
	r.expect(swap, protocol.Confirmed)
}
