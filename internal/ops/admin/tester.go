package admin

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"kestrel.example/kestrel/internal/base/sleep"
	"kestrel.example/kestrel/internal/base/strict"
	"kestrel.example/kestrel/internal/base/timing"
	"kestrel.example/kestrel/internal/clustermap"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/protocol/health"
)

// A Tester is a [Surveyor] that also has every ready validator send test payments. Reports alone
// cannot show that a path is blocked while no payment tries it. It needs an operator's credential.
type Tester struct {
	*Client
	// Every is the least time between tests while they pass, and the reports agree. Each leaves outcomes, and keeps the groups from being idle.
	Every time.Duration

	passedAt time.Time
}

// Survey is [Client.Survey], and then adds to each validator's report what its test payments found. It is for one
// goroutine at a time. The first validator at each site tries every coordinator with every shard, and the others try every coordinator with one.
// Those try only the ways to the present leaders, so meanwhile the nodes ping the other replicas too.
//
// Tests that fail are repeated once, if they may only have met a failover or a busy moment. Providers' clients try again too.
func (t *Tester) Survey(ctx context.Context, timeout time.Duration) (*clustermap.Map, []health.Report, error) {
	m, before, err := t.Client.Survey(ctx, timeout)
	seemedWell := err == nil && m.Diagnose(before).Settling
	if err != nil || !slices.ContainsFunc(before, canTest) || time.Since(t.passedAt) < t.Every && seemedWell {
		return m, before, err
	}
	m, after, err := t.testAll(ctx, before, timeout)
	failed := slices.ContainsFunc(after, func(r health.Report) bool { return canTest(r) && len(r.Validator.Blocked) > 0 })
	if err != nil || !failed || m.Diagnose(after).Settling || !seemedWell && !movedOn(before, after) {
		return m, after, err
	}
	return t.testAll(ctx, after, timeout)
}

func canTest(r health.Report) bool { return r.Validator != nil && r.Ready }

// movedOn reports whether a group has had a new leader between two surveys, or a validator has confirmed payments.
func movedOn(before, after []health.Report) bool {
	earlier := map[protocol.Node]health.Report{}
	for _, r := range before {
		earlier[r.Node] = r
	}
	return slices.ContainsFunc(after, func(r health.Report) bool {
		was := earlier[r.Node]
		return r.Leads() && !was.Leads() || r.Validator != nil && was.Validator != nil && r.Validator.Confirmed > was.Validator.Confirmed
	})
}

// testAll has the nodes that gave some reports test and ping, and returns their next reports with what they found.
func (t *Tester) testAll(ctx context.Context, reports []health.Report, timeout time.Duration) (m *clustermap.Map, _ []health.Report, err error) {
	validators := slices.DeleteFunc(slices.Clone(reports), func(r health.Report) bool { return !canTest(r) })
	var testing sync.WaitGroup
	var pings pings
	testing.Go(func() { pings = t.pingAll(ctx, reports, timeout) })
	lastTurn := slices.Max(pingTurns(reports)) // before which the pings' handshakes could make test payments late
	sleep.For(ctx, lastTurn)
	trip := medianTrip(reports)
	limited, cancel := context.WithTimeout(ctx, testInterval+allowFor(timing.Settle, testTrips, trip)+timeout)
	defer cancel()
	expiry := providersTime(validators).Add(lastTurn).Unix() + t.cluster.Genesis.AdmissionWindowSeconds/2
	var sites protocol.SiteSet
	for _, r := range validators {
		shards := clustermap.MaxGroups
		if sites.Has(r.Node.Site) {
			shards = 1
		}
		sites |= protocol.SetOf(r.Node.Site)
		testing.Go(func() {
			r.Validator.Shut = false
			r.Validator.Blocked = t.test(limited, r, fmt.Sprintf("/test-payments?shards=%d&expiry=%d&trip=%dms", shards, expiry, trip.Milliseconds()))
			r.Validator.Passed = shards == clustermap.MaxGroups && len(r.Validator.Blocked) == 0
		})
	}
	testing.Wait()
	pings.addTo(reports)
	passed := !slices.ContainsFunc(validators, func(r health.Report) bool { return len(r.Validator.Blocked) > 0 })
	if passed && !slices.ContainsFunc(reports, func(r health.Report) bool { return len(r.Unreached) > 0 }) {
		t.passedAt = time.Now()
	}
	// Ask again, to see which replicas have kept up. If the tests failed, they have had their time already.
	before := reports
	for giveUp := time.Now().Add(timing.Failover); ; sleep.For(ctx, retryPause) {
		m, reports, err = t.Client.Survey(ctx, timeout)
		if !markStuck(before, reports) || !passed || time.Now().After(giveUp) {
			break
		}
	}
	pings.addTo(reports)
	// A validator that was stopped or removed meanwhile has failed its test for no other reason.
	for _, r := range reports {
		if at := slices.IndexFunc(validators, func(tested health.Report) bool { return tested.Node == r.Node }); at >= 0 && r.Validator != nil && r.Ready {
			tested := validators[at].Validator
			r.Validator.Blocked, r.Validator.Passed, r.Validator.Shut = tested.Blocked, tested.Passed, tested.Shut
		}
	}
	return m, reports, err
}

// providersTime returns the time that most of some validators tell, by which a provider's client goes too. After a restore it is ahead of the hosts' clocks.
func providersTime(validators []health.Report) time.Time {
	told := slices.Clone(validators)
	for i, r := range told {
		told[i].Clock = r.Clock.Add(time.Duration(r.Validator.ClockLeadMS) * time.Millisecond)
	}
	return health.MedianClock(told)
}

// markStuck marks the followers that have applied nothing of what their leaders have committed between two surveys, and reports
// whether there are any. In an idle cluster, nothing else shows a disk that hangs or a link that has only just been cut.
func markStuck(before, after []health.Report) (found bool) {
	committed := func(reports []health.Report) map[protocol.Node]uint64 {
		byGroup := map[protocol.Node]uint64{}
		for _, r := range reports {
			if r.Leads() {
				byGroup[r.Node.At(0)] = max(byGroup[r.Node.At(0)], r.Replica.Committed)
			}
		}
		return byGroup
	}
	earlier, later := committed(before), committed(after)
	for _, r := range after {
		group := r.Node.At(0)
		if r.Replica != nil && r.Replica.State == health.Following && later[group] > earlier[group] && r.Replica.Applied <= earlier[group] {
			r.Replica.Stuck, found = true, true
		}
	}
	return found
}

// A testResult is a validator's answer.
type testResult struct {
	Failed    []string `json:"failed"`
	Confirmed uint64   `json:"confirmed"` // of its providers' payments, so far
}

// test returns what keeps payments from settling at one validator, and notes in its report if that is shut.
func (t *Tester) test(ctx context.Context, before health.Report, path string) (blocked []string) {
	heard := make(chan bool, 1)
	go func() { heard <- t.knock(ctx, before.Node) }()
	var result testResult
	body, _, err := t.do(ctx, call{node: before.Node, method: http.MethodPost, path: path})
	if err != nil || json.Unmarshal(body, &result) != nil {
		return []string{"the admin port of " + before.Node.String()}
	}
	if result.Confirmed > before.Validator.Confirmed { // so providers do reach it, even if we cannot
		return result.Failed
	}
	if before.Validator.Shut = !<-heard; before.Validator.Shut {
		return append(result.Failed, "the API port of "+before.Node.String())
	}
	return result.Failed
}

// A validator starts a run of test payments once in testInterval, after the first testBurst. No credential can make it do more.
const (
	testInterval = timing.Settle
	testBurst    = 3
)

// testTrips is what a run may take on a slow network: two to find the groups in reach, and then those of a rejection.
const testTrips = 8

// testRuns serves requests for test payments. Callers share the run that has yet to start, so no result is older than its request.
type testRuns struct {
	port  Port
	turns *rate.Limiter

	mu   sync.Mutex
	next *testRun
}

type testRun struct {
	shards int
	expiry int64
	trip   time.Duration

	done   chan struct{} // closed once the rest is set
	failed []string
	ran    bool
}

func newTestRuns(p Port) *testRuns {
	return &testRuns{port: p, turns: rate.NewLimiter(rate.Every(testInterval), testBurst)}
}

func (t *testRuns) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	var asked testRun
	err := strict.OnlyQuery(r, strict.Fields{"shards": strict.Number(&asked.shards), "expiry": strict.Number(&asked.expiry), "trip": tripField(&asked.trip)})
	if strict.Refused(w, err, strict.Require("expiry", asked.expiry != 0)) {
		return
	}
	run := t.join(asked.shards, asked.expiry, asked.trip)
	<-run.done
	if !run.ran {
		http.Error(w, ErrNoValidator.Error(), http.StatusServiceUnavailable)
		return
	}
	_ = json.NewEncoder(w).Encode(testResult{run.failed, t.port.Report().Validator.Confirmed}) // fails only if the caller has gone
}

func (t *testRuns) join(shards int, expiry int64, trip time.Duration) *testRun {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.next == nil {
		t.next = &testRun{expiry: expiry, done: make(chan struct{})}
		go t.start(t.turns.Reserve().Delay())
	}
	t.next.shards, t.next.trip = max(t.next.shards, shards, 1), max(t.next.trip, trip)
	return t.next
}

func (t *testRuns) start(after time.Duration) {
	time.Sleep(after)
	t.mu.Lock()
	run := t.next
	t.next = nil
	t.mu.Unlock()
	ctx, cancel := context.WithTimeout(context.Background(), allowFor(timing.Settle, testTrips, run.trip))
	defer cancel()
	run.failed, run.ran = t.port.Test(ctx, run.shards, run.expiry)
	// On a slow network a validator says "try again" until its first probes are answered. A provider's client would do so.
	if run.failed != nil && run.trip > usualTrip && sleep.For(ctx, run.trip) {
		run.failed, run.ran = t.port.Test(ctx, run.shards, run.expiry)
	}
	close(run.done)
}
