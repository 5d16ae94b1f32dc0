//go:build long && !race

package scale

import (
	"testing"
	"time"

	"kestrel.example/kestrel/internal/lab/world"
	"kestrel.example/kestrel/internal/node/server"
	"kestrel.example/kestrel/internal/ops/cluster"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/validator/dispatch"
)

// The tests in this file attack a cluster that has production limits and no shortage
// of CPU, through no gateway, so that no provider's limit holds the attacker back.

// longestDoubt is how long the attacker may keep a payment of its own in doubt.
const longestDoubt = 5 * time.Second

// The attacker owns 14 coins, and keeps them locked with 560 doomed payments a second.
// Its valid payments each want all 14.
func TestDoomedPaymentsKeepNoValidOneInDoubt(t *testing.T) {
	for name, c := range map[string]struct{ coordinators, valid, perSecond, outputs, seconds int }{
		"a few":                          {4, 40, 40, 1, 40},
		"enough to fill the large queue": {1, 4400, 2000, 1024, 6},
		"enough to fill the whole queue": {1, 528_000, 264_000, 1, 6},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			a := newAttack(t, c.coordinators, cluster.Gathered, 20_000)
			own := a.take(14)
			a.repeat(1<<30, 14*40, func(i int) { a.pay([]protocol.Hash{own[i%14], a.newCoins(1)[0]}, 1, nil) })
			a.Run(time.Second)
			a.repeat(c.valid, c.perSecond, func(int) { a.pay(own, c.outputs, nil) })
			a.watch(c.seconds)
		})
	}
}

// Each payment depends on those just before it, without end. If each took its turn in
// order of arrival, the line would grow far faster than it moved.
func TestEndlessLineOfPaymentsKeepsNoneInDoubt(t *testing.T) {
	const perSecond, seconds = 1000, 14
	const n = perSecond * seconds
	for name, pattern := range map[string]func(*attack) func(int){
		"each shares a coin with the next": func(a *attack) func(int) {
			own := a.take(n + 2)
			return func(i int) { a.pay(own[i:i+2], 1, nil) }
		},
		"each shares coins with the next twenty": func(a *attack) func(int) {
			own := a.take(n + 21)
			return func(i int) { a.pay(own[i:i+21], 1, nil) }
		},
		"each spends the output of the last": func(a *attack) func(int) {
			last := a.take(1)
			return func(int) { last = a.pay(last, 1, nil) }
		},
		"each has a new coin, and a doomed rival for it": func(a *attack) func(int) {
			own := a.take(n + 2)
			return func(i int) {
				a.pay([]protocol.Hash{own[i+1], a.newCoins(1)[0]}, 1, nil)
				a.pay(own[i:i+2], 1, nil)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			a := newAttack(t, 4, cluster.Spread, 2*n)
			a.repeat(n, perSecond, pattern(a))
			a.watch(seconds)
		})
	}
}

type attack struct {
	*trial
	sent int
}

func newAttack(t *testing.T, coordinators int, placement cluster.Placement, coins int) *attack {
	a := &attack{trial: newTrial(t, protocol.Layout{Validators: 1, Coordinators: coordinators, Shards: 8}, placement, coins)}
	a.Conditions = world.Conditions{Jitter: 10 * time.Millisecond, Straggling: 0.001, StraggleBy: 100 * time.Millisecond}
	return a
}

// pay submits a payment at the next site, and returns its outputs. reply may be nil.
func (a *attack) pay(inputs []protocol.Hash, outputs int, reply func(protocol.Answer)) []protocol.Hash {
	swap := a.spend(inputs)
	swap.Outputs, swap.Expiry = a.newCoins(outputs), world.Epoch.Add(a.Now()+time.Minute).Unix()
	a.sent++
	host := a.Host(protocol.Node{Role: protocol.Validator, Site: protocol.Site(a.sent % protocol.Sites)})
	host.Do(func() {
		host.Process().(*dispatch.Dispatcher).Submit([]protocol.Swap{swap}, func(_ int, answer protocol.Answer) {
			if reply != nil {
				reply(answer)
			}
		}, nil)

	})
	return swap.Outputs
}

func (a *attack) repeat(n, perSecond int, do func(i int)) {
	var next func(i int)
	next = func(i int) {
		if do(i); i+1 < n {
			a.After(time.Second/time.Duration(perSecond), func() { next(i + 1) })
		}
	}
	next(0)
}

// watch checks every second that no payment has been in doubt for long, and that
// honest payments, small and large, are confirmed within that second.
func (a *attack) watch(seconds int) {
	const each = 50
	var oldest time.Duration
	for second := range seconds {
		answers := map[protocol.Answer]int{}
		for _, outputs := range []int{2, 20} {
			a.repeat(each, 100, func(int) { a.pay(a.take(1), outputs, func(answer protocol.Answer) { answers[answer]++ }) })
		}
		for range 10 {
			a.Run(100 * time.Millisecond)
			oldest = max(oldest, a.oldestDoubt())
		}
		if answers[protocol.Confirmed] != 2*each || oldest > longestDoubt {
			a.tb.Fatalf("in second %d, %d honest payments got the answers %v, and a payment had been in doubt for %v", second+1, 2*each, answers, oldest)
		}
	}
	a.tb.Logf("the longest doubt was %v", oldest)
}

func (a *attack) oldestDoubt() (oldest time.Duration) {
	for _, node := range a.layout.Nodes(protocol.Coordinator) {
		if r := a.Host(node).Process().(*server.Server).Report(); r.Leads() {
			oldest = max(oldest, time.Duration(r.Coordinator.OldestDoubtMS)*time.Millisecond)
		}
	}
	return oldest
}
