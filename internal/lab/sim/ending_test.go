//go:build long || tooling

package sim

import (
	"math"
	"strings"
	"testing"
	"time"

	"kestrel.example/kestrel/internal/protocol"
)

// requireEndingToMiss harms a small cluster in a way that the injector does not know of, and so never repairs.
func requireEndingToMiss(t *testing.T, duty string, harm func(*run)) {
	r, p := newRun(1, Options{}), timedPlan(false)
	defer r.Close()
	p.layout, p.coins = protocol.Layout{Validators: 1, Coordinators: 2, Shards: 1, PartBits: 2}, 200
	p.window, p.shortestExpiry = 3*time.Second, 2*time.Second
	r.found(p, patience)
	r.traffic.connect(newProvider(r), math.MaxInt)
	r.cluster.start()
	r.Run(3 * time.Second)
	r.cluster.targets = nil
	harm(r)
	r.end()
	if got := strings.Join(r.result.Violations, "\n"); !strings.Contains(got, "did not "+duty) {
		t.Errorf("want a cluster that did not %s; got %q", duty, got)
	}
}

func TestAGroupThatLetsEveryPaymentExpireFailsTheRun(t *testing.T) {
	requireEndingToMiss(t, "confirm a round of payments", func(r *run) {
		probed := false // the first payment is the probe, which would otherwise fail the run sooner if its home is that group
		r.cluster.intercept(func(_, to protocol.Node, frame []byte) bool {
			m, _ := protocol.Decode(frame)
			submit, ok := m.(*protocol.Submit)
			if ok && len(submit.Swaps) > 0 && !probed {
				probed = true
				return false
			}
			return ok && to.Group == 1 && len(submit.Swaps) > 0 && submit.Swaps[0].Expiry >= r.wall().Unix()-1
		})
	})
}

func TestASiteThatCannotComeBackFailsTheRun(t *testing.T) {
	requireEndingToMiss(t, "become whole", func(r *run) {
		v := r.cluster.byName[protocol.Node{Role: protocol.Shard, Site: 4}]
		v.leftFaulty = true
		v.Crash()
		r.cluster.intercept(func(_, to protocol.Node, _ []byte) bool { return to == v.Node })
	})
}
