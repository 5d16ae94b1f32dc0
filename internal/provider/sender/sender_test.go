package sender

import (
	"encoding/binary"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"kestrel.example/kestrel/api"
	"kestrel.example/kestrel/money"
)

const (
	settled     = api.Reason_REASON_SETTLED
	stalled     = api.Reason_REASON_SHARD_STALLED
	unavailable = api.Reason_REASON_UNAVAILABLE
	roundTrip   = 100 * time.Millisecond
)

// A model runs a sender on a simulated clock, against one validator at each of five sites.
type model struct {
	*Sender
	clock time.Duration
	sites []*modelSite
	// judge says how a site answers a payment now, or 0 to keep it waiting.
	judge   func(site string, raw []byte) api.Reason
	results map[byte][]modelResult // by the payment's one byte
	// Every copy, at any site, waits its turn for workTime of one shared worker.
	workTime, busyUntil time.Duration
	patience            time.Duration // of the payments that run offers; zero for ever
	// luck is the most that chance adds to the burst that limit allows. With none, the
	// first site to be served takes all the room that the sites share.
	luck     time.Duration
	twoSites bool                     // must agree on each payment
	ledger   map[money.Ref]api.Reason // what has been decided; nil unless the sites take questions
	liar     string                   // the site that passes no payment on to the ledger
	uplink   *uplink                  // or nil, for one without a limit
}

type modelSite struct {
	*Stream
	batches  modelLink
	socket   []*api.SubmitStreamRequest // behind an uplink
	buffered int
	silent   bool
	mum      bool          // it answers no question
	deaf     bool          // it reads nothing from an uplink, but is still heard
	delay    time.Duration // added to each answer
	received uint64
	receipts []uint64 // the counts of received that are on their way back, one for each tick
	held     []modelCopy
}

const maxQueuedBatches = 32

// A modelLink holds the batches that a site has yet to read.
type modelLink chan *api.SubmitStreamRequest

func (l modelLink) HasRoom() bool                   { return len(l) < cap(l) }
func (l modelLink) Send(r *api.SubmitStreamRequest) { l <- r }
func (l modelLink) HangUp()                         {}

func newModelSite(site string, home bool) *modelSite {
	batches := make(modelLink, maxQueuedBatches)
	return &modelSite{Stream: NewStream(batches, site, NewValidator(home)), batches: batches}
}

type modelCopy struct {
	number   uint64
	raw      []byte
	checked  time.Duration
	question bool
}

type modelResult struct {
	api.Result
	at, wait time.Duration
}

var seed = flag.Uint64("seed", rand.Uint64(), "the seed of the senders' choices")

func newRandom() *rand.Rand { return rand.New(rand.NewPCG(*seed, 0)) }

func TestMain(m *testing.M) {
	if m.Run() != 0 {
		fmt.Println("the senders' choices came from -seed", *seed)
	}
}

func newModel() *model {
	m := &model{Sender: New(DefaultLimits, new(Counters), newRandom()), clock: time.Minute, results: make(map[byte][]modelResult)}
	m.judge = func(string, []byte) api.Reason { return settled }
	for _, name := range []string{"a", "b", "c", "d", "e"} {
		m.addValidator(name)
	}
	return m
}

func (m *model) addValidator(site string) *modelSite {
	s := newModelSite(site, site == "a")
	m.sites = append(m.sites, s)
	m.Handle(m.clock, Event{Opened: s.Stream})
	return s
}

func (m *model) pay(raw []byte, deadline time.Duration) {
	born := m.clock
	p := &Payment{raw: raw, born: born, deadline: deadline, settledAt: Never, latest: api.Result{Reason: unavailable}, alarmIndex: noAlarm}
	p.done = func(r api.Result) {
		m.results[raw[0]] = append(m.results[raw[0]], modelResult{r, m.clock, m.clock - born})
	}
	if p.twoSites = m.twoSites; m.ledger != nil {
		p.raw = binary.BigEndian.AppendUint64(slices.Clone(raw), rand.Uint64())
		p.AskBy(modelRef(p.raw))
	}
	m.counters.Pending.Add(1)
	m.counters.PendingBytes.Add(p.Bytes())
	m.Accept([]*Payment{p})
}

func (m *model) deadline() time.Duration {
	if m.patience == 0 {
		return Never
	}
	return m.clock + m.patience
}

// run offers each of the payments so many times a second.
func (m *model) run(d time.Duration, perSecond int, payments ...[]byte) {
	for end := m.clock + d; m.clock < end; m.clock += TickInterval {
		for range perSecond / int(time.Second/TickInterval) {
			for _, raw := range payments {
				m.pay(raw, m.deadline())
			}
		}
		if m.uplink != nil {
			m.uplink.share(m.sites)
		}
		for _, s := range m.sites {
			if !s.silent {
				m.serve(s)
			}
		}
		m.Tick(m.clock)
	}
}

func (m *model) serve(s *modelSite) {
	s.heard.Store(int64(m.clock))
	for batch := m.read(s); batch != nil; batch = m.read(s) {
		for _, raw := range batch.Payments {
			m.busyUntil = max(m.busyUntil, m.clock) + m.workTime
			s.held = append(s.held, modelCopy{s.received, raw, m.busyUntil, false})
			s.received++
		}
		for ref := range slices.Chunk(batch.Refs, api.RefBytes) {
			s.held = append(s.held, modelCopy{s.received, ref[8:], m.clock, true})
			s.received++
		}
	}
	s.receipts = append(s.receipts, s.received)
	response := &api.SubmitStreamResponse{Received: s.receipts[0], TakesRefs: m.ledger != nil}
	s.receipts = s.receipts[1:]
	s.held = slices.DeleteFunc(s.held, func(c modelCopy) bool {
		if m.clock-c.checked < roundTrip+s.delay {
			return false
		}
		reason := m.judge(s.site, c.raw)
		if m.ledger != nil && s.site != m.liar && reason != 0 {
			reason = m.fromLedger(s, c, reason)
		}
		if reason == 0 {
			return false
		}
		response.Numbers, response.Reasons = append(response.Numbers, c.number), append(response.Reasons, reason)
		return true
	})
	m.Handle(m.clock, Event{From: s.Stream, Response: response})
}

// worst checks that every payment is confirmed, and returns the longest wait and the last finish of one sort.
func (m *model) worst(t *testing.T, raw []byte) (wait, at time.Duration) {
	t.Helper()
	if pending, bytes := m.counters.Pending.Load(), m.counters.PendingBytes.Load(); pending != 0 || bytes != 0 || m.alarms.soonest() != nil {
		t.Fatalf("%d payments, %d bytes and the alarm of %v are left", pending, bytes, m.alarms.soonest())
	}
	for _, r := range m.results[raw[0]] {
		if !r.Confirmed() {
			t.Fatalf("a payment ended as %v", r.Result)
		}
		wait, at = max(wait, r.wait), max(at, r.at)
	}
	return wait, at
}

// expectWithin checks that every payment of one sort is confirmed within a limit.
func (m *model) expectWithin(t *testing.T, raw []byte, limit time.Duration) {
	t.Helper()
	wait, _ := m.worst(t, raw)
	t.Logf("longest wait %v", wait)
	if wait > limit {
		t.Errorf("a payment waited %v, and the limit is %v", wait, limit)
	}
}

func (m *model) copiesPerPayment() float64 {
	payments := 0
	for _, results := range m.results {
		payments += len(results)
	}
	return float64(m.counters.Copies.Load()) / float64(payments)
}

var ordinary, unlucky = []byte{0}, []byte{1}

func TestHealthyTrafficStaysAtHomeAndIsSentOnce(t *testing.T) {
	m := newModel()
	m.run(2*time.Second, 10_000, ordinary)
	m.run(time.Second, 0)
	m.worst(t, ordinary)
	if home, all := m.sites[0].received, m.counters.Copies.Load(); home != 20_000 || all != 20_000 {
		t.Errorf("home got %d of %d copies of 20000 payments", home, all)
	}
}

func TestSilentSitesAreLeftAndReturnedTo(t *testing.T) {
	m := newModel()
	m.run(time.Second, 10_000, ordinary)
	m.sites[0].silent, m.sites[1].silent = true, true
	m.run(2*time.Second, 10_000, ordinary)
	for _, s := range m.sites[2:] {
		if s.received < 5000 {
			t.Errorf("site %s took only %d of the 20000 payments that left home", s.site, s.received)
		}
	}
	m.sites[0].silent, m.sites[1].silent = false, false
	m.run(4*time.Second, 10_000, ordinary)
	m.run(time.Second, 0)
	m.expectWithin(t, ordinary, SilentAfter+3*roundTrip)
	results := m.results[0]
	if len(results) != 70_000 || results[len(results)-1].Site != "a" {
		t.Errorf("got %d results of 70000, the last from site %s", len(results), results[len(results)-1].Site)
	}
}

func TestSlowClientStillLeavesASilentSite(t *testing.T) {
	m := newModel()
	m.pay(ordinary, Never)
	m.run(TickInterval, 0)
	m.sites[0].silent = true
	for range 10 {
		m.clock += 2 * stallAfter
		m.run(TickInterval, 0)
	}
	m.worst(t, ordinary)
}

func TestWaitingForAFailoverDoesNotDoubleTheWork(t *testing.T) {
	m := newModel()
	recovered := m.clock + 1500*time.Millisecond
	m.judge = func(string, []byte) api.Reason {
		if m.clock < recovered {
			return 0
		}
		return settled
	}
	m.run(2*time.Second, 20_000, ordinary)
	m.run(time.Second, 0)
	m.worst(t, ordinary)
	t.Logf("%.3f copies a payment", m.copiesPerPayment())
	if copies := m.copiesPerPayment(); copies > 1.02 {
		t.Errorf("sent %.2f copies of each payment", copies)
	}
}

func TestLiveValidatorThatIsCutOffIsLeft(t *testing.T) {
	m := newModel()
	recovered := m.clock + time.Second
	m.judge = func(site string, _ []byte) api.Reason {
		if site == "a" || m.clock < recovered {
			return 0
		}
		return settled
	}
	m.run(8*time.Second, 5000, ordinary)
	m.run(2*time.Second, 0)
	m.expectWithin(t, ordinary, 1500*time.Millisecond)
}

// stall refuses the unlucky payments for a time, and returns when it ends.
func (m *model) stall(d time.Duration) time.Duration {
	end := m.clock + d
	m.judge = func(_ string, raw []byte) api.Reason {
		if raw[0] == unlucky[0] && m.clock < end {
			return stalled
		}
		return settled
	}
	return end
}

func TestBriefRefusalsCostLittleMoreThanTheirLength(t *testing.T) {
	m := newModel()
	m.stall(1100 * time.Millisecond)
	m.run(2*time.Second, 20_000, unlucky)
	m.run(time.Second, 0)
	wait, _ := m.worst(t, unlucky)
	t.Logf("longest wait %v, %.2f copies a payment", wait, m.copiesPerPayment())
	if wait > 1800*time.Millisecond {
		t.Errorf("a payment waited %v", wait)
	}
}

func TestLongOutageCausesNoRetryStormAndDrainsInTime(t *testing.T) {
	const perSecond = 2000
	m := newModel()
	end := m.stall(20 * time.Second)
	var busiest uint64
	for range 30 {
		before := m.counters.Copies.Load()
		m.run(time.Second, perSecond, ordinary, unlucky)
		busiest = max(busiest, m.counters.Copies.Load()-before)
	}
	m.run(time.Second, 0)
	wait, _ := m.worst(t, ordinary)
	var drained time.Duration
	for _, r := range m.results[unlucky[0]] {
		if r.at-r.wait < end {
			drained = max(drained, r.at-end)
		}
	}
	t.Logf("busiest second: %d copies for %d offered; drained in %v", busiest, 2*perSecond, drained)
	if busiest > 4*2*perSecond || drained > 7*time.Second || wait > roundTrip+2*TickInterval {
		t.Errorf("the busiest second had %d copies, the backlog took %v to drain, and other payments waited %v", busiest, drained, wait)
	}
}

func TestBacklogTakesOnlySpareCapacity(t *testing.T) {
	const perSecond, capacity = 4000, 14_000 // the backlog would like twice what is spare
	m := newModel()
	end := m.stall(16 * time.Second)
	m.run(end-m.clock, perSecond, ordinary, unlucky)
	m.workTime = time.Second / capacity
	m.run(14*time.Second, perSecond, ordinary, unlucky)
	m.run(time.Second, 0)
	m.expectWithin(t, ordinary, 800*time.Millisecond)
}

func TestLongPathIsNotTakenForALackOfRoom(t *testing.T) {
	var g gauge
	var now time.Duration
	answer := func(span, wait time.Duration) float64 {
		for end := now + span; now < end; now += time.Millisecond {
			g.observe(now, wait, api.Result{Reason: settled}, false)
		}
		return g.spare(now)
	}
	if long, queued := answer(time.Second, 1500*time.Millisecond), answer(time.Second, 1900*time.Millisecond); long < 1 || queued > 0 {
		t.Errorf("on a long path %.2f is spare, and behind a queue %.2f", long, queued)
	}
}

func TestDeadlineEndsAPaymentWhereverItIs(t *testing.T) {
	for name, test := range map[string]struct {
		answer, want api.Reason
		silent       bool
	}{
		"in flight":   {want: unavailable},
		"backing off": {answer: stalled, want: stalled},
		"never sent":  {silent: true, want: unavailable},
	} {
		t.Run(name, func(t *testing.T) {
			m := newModel()
			m.judge = func(string, []byte) api.Reason { return test.answer }
			for _, s := range m.sites {
				s.silent = test.silent
			}
			m.pay(ordinary, m.clock+time.Second)
			m.run(1100*time.Millisecond, 0)
			copies := m.counters.Copies.Load()
			m.judge = func(string, []byte) api.Reason { return settled }
			m.run(2*time.Second, 0)
			if got := m.results[0]; len(got) != 1 || got[0].Reason != test.want || got[0].wait != time.Second {
				t.Errorf("got %+v, want %v after a second", got, test.want)
			}
			if m.counters.Copies.Load() != copies {
				t.Error("the payment was sent after its deadline")
			}
		})
	}
}

func TestTooOldToSayIsNotRetried(t *testing.T) {
	m := newModel()
	m.judge = func(string, []byte) api.Reason { return api.Reason_REASON_TOO_OLD_TO_SAY }
	m.pay(ordinary, Never)
	m.run(time.Second, 0)
	if got := m.results[0]; len(got) != 1 || got[0].Final() || m.counters.Copies.Load() != 1 {
		t.Errorf("got %+v after %d copies", got, m.counters.Copies.Load())
	}
}

// limit lets each group of sites settle so many payments a second between them,
// and has them refuse the rest at once.
func (m *model) limit(perSecond int, groupOf func(site string) string) {
	const burst = 80 * time.Millisecond // as a validator allows
	busyUntil := map[string]time.Duration{}
	m.judge = func(site string, _ []byte) api.Reason {
		until := max(busyUntil[groupOf(site)], m.clock) + time.Second/time.Duration(perSecond)
		if until > m.clock+burst+rand.N(m.luck+1) {
			return api.Reason_REASON_OVERLOADED
		}
		busyUntil[groupOf(site)] = until
		return settled
	}
}

func eachSite(site string) string { return site }
func allSites(string) string      { return "" }

// lateShare returns the part of the confirmed payments of one sort that waited over a time.
func (m *model) lateShare(raw []byte, over time.Duration) float64 {
	late := 0
	for _, r := range m.results[raw[0]] {
		if r.wait > over {
			late++
		}
	}
	return float64(late) / float64(len(m.results[raw[0]]))
}

func TestOverloadIsNotFedByRetriesAndSparesLaterPayments(t *testing.T) {
	const capacity = 10_000
	m := newModel()
	m.limit(capacity, allSites)
	m.run(3*time.Second, 2*capacity, unlucky)
	before := m.counters.Copies.Load()
	m.run(7*time.Second, 2*capacity, unlucky)
	retries := (m.counters.Copies.Load()-before)/7 - 2*capacity
	m.run(25*time.Second, capacity*2/5, ordinary)
	m.run(time.Second, 0)
	m.worst(t, unlucky)
	late := m.lateShare(ordinary, time.Second/2)
	t.Logf("%d retries a second; afterwards %.3f of payments were late", retries, late)
	if retries > capacity/2 || late > 0.01 {
		t.Errorf("%d retries a second; afterwards %.3f of payments were late", retries, late)
	}
}

func TestOverloadAtHomeSpillsToOtherSites(t *testing.T) {
	const capacity = 10_000
	m := newModel()
	m.limit(capacity, eachSite)
	m.run(10*time.Second, 3*capacity, ordinary)
	m.run(time.Second, 0)
	m.expectWithin(t, ordinary, 2*time.Second)
}

func TestOverloadDuringAFailoverCostsLittleMoreThanItsLength(t *testing.T) {
	m := newModel()
	m.judge = func(string, []byte) api.Reason { return api.Reason_REASON_OVERLOADED }
	m.run(time.Second, 20_000, ordinary)
	m.limit(50_000, allSites)
	m.run(2*time.Second, 20_000, ordinary)
	m.run(time.Second, 0)
	m.expectWithin(t, ordinary, 1800*time.Millisecond)
}

func TestOldestPaymentsAreNotStarvedWhileTheClusterStaysFull(t *testing.T) {
	const capacity = 10_000
	m := newModel()
	m.limit(capacity, allSites)
	m.luck = 80 * time.Millisecond
	m.run(3*time.Second, 2*capacity, unlucky)
	m.run(20*time.Second, capacity, ordinary)
	if settled := len(m.results[unlucky[0]]); settled != 3*2*capacity {
		t.Errorf("only %d of the oldest payments have settled", settled)
	}
}

func TestOverloadSpendsNoWorkOnPaymentsAboutToBeGivenUp(t *testing.T) {
	const capacity, seconds = 2000, 12
	m := newModel()
	m.limit(capacity, eachSite)
	m.patience = 3 * time.Second
	judge, served := m.judge, 0
	m.judge = func(site string, raw []byte) api.Reason {
		reason := judge(site, raw)
		if reason == settled {
			served++
		}
		return reason
	}
	m.run(seconds*time.Second, 8*capacity, ordinary)
	confirmed := slices.DeleteFunc(m.results[ordinary[0]], func(r modelResult) bool { return !r.Confirmed() })
	if len(confirmed) < served*99/100 {
		t.Errorf("of %d payments that settled, %d did so in time", served, len(confirmed))
	}
}

// A group says "overloaded" to some payments for as long as a shard is away.
func TestPaymentsThatAreAlwaysRefusedDoNotTakeEveryRetry(t *testing.T) {
	m := newModel()
	refuseUnlucky := func(_ string, raw []byte) api.Reason {
		if raw[0] == unlucky[0] {
			return api.Reason_REASON_OVERLOADED
		}
		return settled
	}
	m.judge = refuseUnlucky
	m.run(time.Second, 5000, unlucky)
	m.run(10*time.Second, 0)
	m.judge = func(string, []byte) api.Reason { return api.Reason_REASON_OVERLOADED }
	m.run(200*time.Millisecond, 1000, ordinary)
	m.judge = refuseUnlucky
	m.run(2*time.Second, 0)
	if settled := len(m.results[ordinary[0]]); settled != 200 {
		t.Errorf("of 200 payments that met a moment's overload, %d have settled", settled)
	}
}

// The only payment is held by a validator that is cut off, and its first probe finds the cluster still stalled.
func TestALonePaymentLeavesAValidatorThatHoldsIt(t *testing.T) {
	m := newModel()
	elsewhere := stalled
	m.judge = func(site string, _ []byte) api.Reason {
		if site == "a" {
			return 0
		}
		return elsewhere
	}
	m.pay(ordinary, Never)
	m.run(time.Second, 0)
	elsewhere = settled
	m.run(probeInterval+2*roundTrip, 0)
	m.worst(t, ordinary)
}
