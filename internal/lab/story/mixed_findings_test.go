//go:build findings

package story

import (
	"testing"
	"time"

	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/timing"
	"kestrel.example/kestrel/internal/validator/dispatch"
)

// Bug 72. The leading site loses large requests. It keeps answering every validator's small ones, so none blames it.
func TestALargePaymentSettlesThoughItsLeaderAnswersOnlySmallRequests(t *testing.T) {
	r := newGatheredCluster(t)
	r.Filter = func(_, to protocol.Node, frame []byte) bool {
		return to.Site != leadingSite || len(frame) < 2000 || protocol.KindOf(frame).Lane() == protocol.Urgent
	}
	ref := r.swap(r.coins[1:2], nil).Ref
	ref.Tag[len(ref.Tag)-1]++
	for layout.HomeOf(&ref.Tag) != layout.HomeOf(new(r.swap(r.coins[1:2], nil).Tag)) {
		ref.Tag[0]++
	}
	var ask func()
	ask = func() {
		for site := range protocol.Site(protocol.Sites) {
			host := r.Host(validator.At(site))
			host.Do(func() { host.Process().(*dispatch.Dispatcher).Ask([]protocol.Ref{ref}, func(int, protocol.Answer) {}) })
		}
		r.After(200*time.Millisecond, ask)
	}
	ask()
	r.requirePayment(100, timing.Recover)
}
