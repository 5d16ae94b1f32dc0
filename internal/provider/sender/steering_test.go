package sender

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"kestrel.example/kestrel/api"
	"kestrel.example/kestrel/money"
)

// A steered cluster has a provider and two coordinators at each site. A coordinator starts its payments in order, and each then takes a fixed time.
type steeredCluster struct {
	perSecond int                                              // from each provider
	capacity  func(coordinator int, now time.Duration) float64 // as a multiple of its usual load
	fixed     bool                                             // payments are always steered home
}

// run returns the longest wait, and the share of payments that left home in each second.
func (c steeredCluster) run(length time.Duration) (longest time.Duration, away []float64) {
	const step, nearWait, farWait = 10 * time.Millisecond, 300 * time.Millisecond, 350 * time.Millisecond
	type sent struct {
		*Payment
		from int
	}
	var (
		random    = rand.New(rand.NewPCG(1, 1))
		waits     [money.Sites]siteWaits
		steerings [money.Sites]Steering
		queues    [2 * money.Sites][]sent
		rooms     [2 * money.Sites]float64
		answers   = map[time.Duration][]sent{}
	)
	inStep := c.perSecond / int(time.Second/step)
	away = make([]float64, length/time.Second)
	for now := time.Duration(0); now < length; now += step {
		for home := range money.Sites {
			for range inStep {
				p, site := &Payment{born: now}, home
				if !c.fixed {
					site = steerings[home].Site(home, random.Int64N)
				}
				if p.SteeredTo(site); site != home {
					away[now/time.Second] += 1 / float64(money.Sites*c.perSecond)
				}
				waits[home].begin(p)
				to := 2*site + random.IntN(2)
				queues[to] = append(queues[to], sent{p, home})
			}
			waits[home].publish(now, &steerings[home])
		}
		for i, q := range queues {
			for rooms[i] = min(rooms[i], 1) + c.capacity(i, now)*float64(inStep)/2; rooms[i] >= 1 && len(q) > 0; rooms[i], q = rooms[i]-1, q[1:] {
				at := now + farWait
				if q[0].from == i/2 {
					at = now + nearWait
				}
				answers[at] = append(answers[at], q[0])
			}
			queues[i] = q
		}
		for _, p := range answers[now] {
			waits[p.from].end(now, p.Payment, true)
			longest = max(longest, now-p.born)
		}
		delete(answers, now)
	}
	return longest, away
}

// slowFor gives some coordinators a capacity from the third second on, for a time. All others have half as much again as they need.
func slowFor(length time.Duration, capacity float64, slow func(coordinator int) bool) func(int, time.Duration) float64 {
	return func(coordinator int, now time.Duration) float64 {
		if slow(coordinator) && now >= 3*time.Second && now < 3*time.Second+length {
			return capacity
		}
		return 1.5
	}
}

func TestASlowCoordinatorsBacklogIsSharedOut(t *testing.T) {
	for _, c := range []struct {
		name     string
		capacity float64
		slow     func(int) bool
		most     time.Duration
	}{
		{"one is a fifth short", 0.8, func(i int) bool { return i == 0 }, 1100 * time.Millisecond},
		{"one has half of what it needs", 0.5, func(i int) bool { return i == 0 }, 2 * time.Second},
		{"so have two at different sites", 0.5, func(i int) bool { return i == 0 || i == 2 }, 2 * time.Second},
	} {
		cluster := steeredCluster{perSecond: 2000, capacity: slowFor(12*time.Second, c.capacity, c.slow)}
		longest, away := cluster.run(22 * time.Second)
		cluster.fixed = true
		before, _ := cluster.run(22 * time.Second)
		t.Logf("%s: the longest wait is %v, and with fixed steering %v", c.name, longest, before)
		if longest > c.most || before < 2*longest {
			t.Errorf("%s: the longest wait is %v, and with fixed steering %v", c.name, longest, before)
		}
		if away[2] > 0 || away[21] > 0 {
			t.Errorf("%s: payments leave home while nothing is slow: %.2f", c.name, away)
		}
	}
}

func TestSteeringAddsLittleToTroubleEverywhere(t *testing.T) {
	all := func(int) bool { return true }
	for name, capacity := range map[string]func(int, time.Duration) float64{
		"a failover":  slowFor(time.Second, 0, all),
		"an overload": slowFor(12*time.Second, 0.5, all),
	} {
		cluster := steeredCluster{perSecond: 2000, capacity: capacity}
		longest, away := cluster.run(30 * time.Second)
		cluster.fixed = true
		before, _ := cluster.run(30 * time.Second)
		t.Logf("%s: the longest wait is %v, and with fixed steering %v; away %.2f", name, longest, before, away)
		if longest > before+before/10 || away[29] > 0 {
			t.Errorf("%s: the longest wait is %v, and with fixed steering %v; away %.2f", name, longest, before, away)
		}
	}
}

func TestAQuietProviderKeepsToItsHome(t *testing.T) {
	if _, away := (steeredCluster{perSecond: 100, capacity: func(int, time.Duration) float64 { return 3 }}).run(time.Minute); slices.Max(away) > 0 {
		t.Errorf("payments leave home: %.2f", away)
	}
}

// However a payment ends, it ceases to count, and so cannot keep a site avoided.
func TestOnlyUnfinishedPaymentsCountInASitesWait(t *testing.T) {
	m := newModel()
	m.judge = func(_ string, raw []byte) api.Reason {
		if raw[0] == 0 {
			return settled
		}
		return 0
	}
	steered := func(raw []byte, deadline time.Duration) *Payment {
		p := NewPayment(raw, m.clock, deadline, func(api.Result) {}, nil)
		p.SteeredTo(0)
		return p
	}
	leaves := func() bool {
		return m.counters.Steering.Site(0, func(int64) int64 { return 1 }) != 0
	}
	for range 2 * steerPrior {
		m.Accept([]*Payment{steered([]byte{0}, Never)})
	}
	m.run(time.Second, 0)

	inInbox, tooLarge, abandoned := steered([]byte{1}, Never), steered(make([]byte, money.MaxPaymentBytes+1), Never), steered([]byte{1}, Never)
	m.Handle(m.clock, Event{Abandoned: inInbox})
	m.Accept([]*Payment{inInbox, tooLarge, abandoned})
	for range steerPrior {
		m.Accept([]*Payment{steered([]byte{1}, m.clock+2*time.Second)})
	}
	if m.run(time.Second, 0); !leaves() {
		t.Error("payments are steered to a site that has answered nothing for a second")
	}
	m.Handle(m.clock, Event{Abandoned: abandoned})
	if m.run(2*time.Second, 0); leaves() || m.siteWaits.open[0] != (waitSum{}) {
		t.Errorf("with no payment left, the site has %+v", m.siteWaits.open[0])
	}
}
