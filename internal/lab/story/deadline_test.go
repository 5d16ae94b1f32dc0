package story

import (
	"testing"
	"time"

	"kestrel.example/kestrel/internal/lab/world"
	"kestrel.example/kestrel/internal/protocol"
)

// Bug 1080. The leader's last word of the other sites' clocks is from before the deadline.
func TestNoPaymentIsAdmittedAfterItsExpiryByOldHeartbeats(t *testing.T) {
	r := newCluster(t)
	r.expect(r.swap(r.coins[1:2], coins{r.coin(100)}), protocol.Confirmed)
	r.World.Run(time.Second - r.Now()%time.Second)
	late := r.swap(r.coins[2:3], coins{r.coin(100)})
	late.Expiry = world.Epoch.Add(r.Now()).Unix() - 1
	r.expect(late, protocol.Expired)
}

// Bug 906. The leader hears of the longer period only after the outcome has come of age.
func TestALongerRetentionHoldsThoughTheLeaderHearsOfItLate(t *testing.T) {
	const short = 2 * windowSeconds
	s := newStage(t)
	in, from := s.coinAt(left), s.agreed
	a := s.open(in)
	p := a.payment(coins{in}, coins{s.coinAt(right)})
	keepUntil := func(seconds, until int64) {
		topology := layout.Topology()
		topology.Retention = protocol.Retention{Seconds: seconds, From: from}
		for a.SetTopology(&topology); s.agreed < until; s.agreed = from + int64(s.now/time.Second) {
			a.submit() // nothing, but an idle leader would prune only now and then
			a.commit()
			a.talk(left, right)
		}
	}
	a.submit(p)
	keepUntil(short, p.Expiry+short+3)
	s.expect(p, protocol.Confirmed)
	keepUntil(2*short, p.Expiry+short*3/2)
	a.expectOutcome(p, protocol.Confirmed)
}

// Its node shows it the retention only after its log has begun.
func TestACoordinatorThatIsYoungerThanTheRetentionPrunesOnTime(t *testing.T) {
	const kept = 2 * windowSeconds
	s := newStage(t)
	in, began := s.coinAt(left), s.agreed
	a := s.open(in).finalised()
	p := a.payment(coins{in}, nil)
	a.ends(p, protocol.Confirmed)
	a.SetTopology(keeping(kept, began-100*kept))
	expectAt := func(until int64, want protocol.Answer) {
		for ; s.agreed < until; s.agreed = began + int64(s.now/time.Second) {
			s.settle(a)
		}
		a.expectOutcome(p, want)
	}
	expectAt(p.Expiry+kept-kept/8, protocol.Confirmed)
	expectAt(p.Expiry+kept+kept/4, protocol.Pruned)
}
