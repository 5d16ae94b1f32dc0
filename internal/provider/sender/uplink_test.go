package sender

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"kestrel.example/kestrel/api"
	"kestrel.example/kestrel/money"
)

// An uplink carries all of a provider's streams, and gives each that has anything to send an equal share.
type uplink struct {
	bytesPerSecond int
	credit         map[*modelSite]int
	carried, turn  int
}

// thinModel has three validators at each site, behind an uplink.
func thinModel(bytesPerSecond int) *model {
	m := newModel()
	for i := range 10 {
		m.addValidator(m.sites[i%5].site)
	}
	m.uplink = &uplink{bytesPerSecond: bytesPerSecond, credit: map[*modelSite]int{}}
	return m
}

// share deals out one tick's bytes.
func (u *uplink) share(sites []*modelSite) {
	const packet = 1500
	for left, busy := u.bytesPerSecond/int(time.Second/TickInterval), true; left > 0 && busy; {
		busy = false
		for range sites {
			u.turn++
			s := sites[u.turn%len(sites)]
			if left == 0 {
				u.turn--
				return
			}
			if u.credit[s] < s.backedUp() {
				n := min(packet, left, s.backedUp()-u.credit[s])
				u.credit[s], u.carried, left, busy = u.credit[s]+n, u.carried+n, left-n, true
			}
		}
	}
}

func sizeOf(batch *api.SubmitStreamRequest) int {
	size := len(batch.Padding)
	for _, raw := range batch.Payments {
		size += len(raw)
	}
	return size
}

// backedUp moves batches to a socket's buffer, and returns how many bytes that holds.
func (s *modelSite) backedUp() int {
	const bufferBytes = 4 << 20
	for s.buffered < bufferBytes && len(s.batches) > 0 {
		batch := <-s.batches
		s.socket, s.buffered = append(s.socket, batch), s.buffered+sizeOf(batch)
	}
	return s.buffered
}

// read returns the next batch that has reached a site, or nil.
func (m *model) read(s *modelSite) *api.SubmitStreamRequest {
	if m.uplink == nil && len(s.batches) > 0 {
		return <-s.batches
	}
	if s.deaf || len(s.socket) == 0 || m.uplink.credit[s] < sizeOf(s.socket[0]) {
		return nil
	}
	batch := s.socket[0]
	s.socket, s.buffered = s.socket[1:], s.buffered-sizeOf(batch)
	m.uplink.credit[s] -= sizeOf(batch)
	return batch
}

var purchase = make([]byte, 400)

func TestBurstThatFillsTheUplinkIsSentOnceAndOldestFirst(t *testing.T) {
	const perSecond = 5000 // that the link can carry
	m := thinModel(perSecond * len(purchase))
	m.run(time.Second, 10*perSecond, purchase)
	m.run(11*time.Second, 0)
	m.expectWithin(t, purchase, 10*time.Second)
	if copies := m.copiesPerPayment(); copies > 1.05 {
		t.Errorf("sent %.2f copies of each payment", copies)
	}
	results := m.results[0]
	if late := slices.IndexFunc(results[len(results)/2:], func(r modelResult) bool { return r.at-r.wait < time.Minute+250*time.Millisecond }); late >= 0 {
		t.Error("one of the first quarter of the payments was in the last half to settle")
	}
}

// Each validator in turn breaks its connection before it answers.
func TestBrokenConnectionsDoNotMultiplyTheLoad(t *testing.T) {
	m := newModel()
	m.judge = func(string, []byte) api.Reason { return 0 }
	for i := range 100 {
		m.run(100*time.Millisecond, 5000, ordinary)
		broken := m.sites[0]
		m.sites = m.sites[1:]
		m.Handle(m.clock, Event{Ended: broken.Stream})
		m.Handle(m.clock, Event{Retired: broken.record})
		m.addValidator(string(rune('a' + i%5)))
	}
	if copies := m.counters.Copies.Load(); copies > 50_000*3/2 {
		t.Errorf("sent %d copies of 50000 payments", copies)
	}
}

func TestMovedPaymentsCarryTheirAge(t *testing.T) {
	m := newModel()
	m.run(time.Second, 1000, ordinary)
	m.sites[0].silent = true
	m.run(SilentAfter-2*TickInterval, 1000, ordinary)
	var ages []uint32
	for range 4 {
		m.run(TickInterval, 0)
		for _, s := range m.sites[1:] {
			for len(s.batches) > 0 {
				ages = append(ages, (<-s.batches).AgeMs)
			}
		}
	}
	if len(ages) == 0 || slices.Max(ages) < uint32(SilentAfter.Milliseconds()) {
		t.Errorf("the ages are %v", ages)
	}
}

func TestOnlyABusyProviderWarmsItsSpareStreamsAndOnlyOnce(t *testing.T) {
	for perSecond, want := range map[int]bool{200: false, 20_000: true} {
		m := thinModel(100 << 20)
		m.run(10*time.Second, perSecond, purchase)
		for _, s := range m.sites {
			if s.padded != (want && s.site != "a") {
				t.Errorf("at %d a second, a stream to site %s was padded: %t", perSecond, s.site, s.padded)
			}
		}
		before := m.uplink.carried
		if m.run(5*time.Second, perSecond, purchase); m.uplink.carried-before != 5*perSecond*len(purchase) {
			t.Errorf("at %d a second, it is still sending padding", perSecond)
		}
	}
}

// The other tests' payments are one byte each, so the window never holds them back.
func TestWindowDoesNotHoldPaymentsBackFromOtherSites(t *testing.T) {
	for name, harm := range map[string]func(*modelSite){
		"home is silent":     func(s *modelSite) { s.silent = true },
		"home stops reading": func(s *modelSite) { s.deaf = true },
	} {
		for _, harmed := range []int{1, 3} {
			t.Run(fmt.Sprint(name, " at ", harmed), func(t *testing.T) {
				m := thinModel(100 << 20)
				m.run(2*time.Second, 34_000, purchase)
				m.expectPromptFrom(t, time.Minute, time.Minute+time.Second)
				for i := range harmed {
					harm(m.sites[5*i])
				}
				began := m.clock
				m.run(3*time.Second, 34_000, purchase)
				m.run(time.Second, 0)
				m.expectWithin(t, purchase, 800*time.Millisecond)
				m.expectPromptFrom(t, began+time.Second, began+3*time.Second)
			})
		}
	}
}

// During an election no answers come, and the other sites are a long way off.
func TestWindowAddsLittleToTheLossOfHomeAndTheLeader(t *testing.T) {
	const perSecond, farAway, election = 4000, 200 * time.Millisecond, 600 * time.Millisecond
	m := thinModel(100 << 20)
	for _, s := range m.sites {
		if s.site != "a" {
			s.receipts, s.transit.roundTrip = make([]uint64, farAway/TickInterval), farAway/4 // which it took once, for one packet
		}
	}
	m.run(3*time.Second, perSecond, purchase)
	for _, s := range m.sites {
		s.silent = s.site == "a"
	}
	working := m.judge
	m.judge = func(string, []byte) api.Reason { return 0 }
	m.run(election, perSecond, purchase)
	m.judge = working
	began := m.clock
	m.run(3*time.Second, perSecond, purchase)
	m.run(time.Second, 0)
	m.expectWithin(t, purchase, election+roundTrip+2*TickInterval)
	m.expectPromptFrom(t, began, began+3*time.Second)
}

// The window that a provider begins with is six seconds of this link. During the outage its resends would fill that.
func TestASmallLinkIsNotGivenSecondsOfQueue(t *testing.T) {
	const perSecond, bytesPerSecond = 40, 40_000
	m := newModel()
	m.uplink = &uplink{bytesPerSecond: bytesPerSecond, credit: map[*modelSite]int{}}
	run := func(d time.Duration) (longestQueue time.Duration) {
		for range d * perSecond / time.Second {
			m.pay(purchase, Never)
			m.run(time.Second/perSecond, 0)
			queued := 0
			for _, s := range m.sites {
				queued += s.transit.bytes
			}
			longestQueue = max(longestQueue, time.Duration(queued)*time.Second/bytesPerSecond)
		}
		return longestQueue
	}
	run(5 * time.Second)
	working := m.judge
	m.judge = func(string, []byte) api.Reason { return unavailable }
	queue := run(20 * time.Second)
	m.judge = working
	queue = max(queue, run(25*time.Second))
	m.run(time.Second, 0)
	m.worst(t, purchase)
	if t.Logf("the longest queue was %v", queue); queue > 1500*time.Millisecond {
		t.Error("questions, and the first payments after the outage, would wait behind it")
	}
}

func TestQuestionsGetTheRoomThatPaymentsLeave(t *testing.T) {
	m := thinModel(600 * len(purchase))
	m.run(3*time.Second, 200, purchase)
	calm := m.counters.QuestionBytes.Load()
	m.run(3*time.Second, 2000, purchase)
	if full := m.counters.QuestionBytes.Load(); calm < 200_000 || full < 5000 || full > 30_000 {
		t.Errorf("they may take %d bytes of an idle link, and %d of a full one", calm, full)
	}
}

// It takes longer to cross the link than a connection may otherwise go unread.
func TestTheLargestPaymentCrossesASmallLink(t *testing.T) {
	large := make([]byte, money.MaxPaymentBytes)
	m := newModel()
	m.uplink = &uplink{bytesPerSecond: 50_000, credit: map[*modelSite]int{}}
	m.nextProbe = Never
	m.pay(large, Never)
	m.run(6*time.Second, 0)
	if m.worst(t, large); m.counters.Copies.Load() != 1 {
		t.Errorf("it was sent %d times", m.counters.Copies.Load())
	}
}

// afterAnOutage returns a provider that has been refused for 25 s, and whose link carries twice its load.
func afterAnOutage(perSecond int) *model {
	m := thinModel(perSecond * len(purchase) * 2)
	m.run(5*time.Second, perSecond, purchase)
	working := m.judge
	m.judge = func(string, []byte) api.Reason { return unavailable }
	m.run(25*time.Second, perSecond, purchase)
	m.judge = working
	return m
}

// Bug 2060. The link works the backlog off about as fast as it grew, so nobody need wait much longer than the outage.
func TestABacklogThatIsNoLongerRefusedGoesOldestFirst(t *testing.T) {
	const perSecond = 2000
	m := afterAnOutage(perSecond)
	m.run(60*time.Second, perSecond, purchase)
	m.run(time.Second, 0)
	if wait, _ := m.worst(t, purchase); wait > 28*time.Second {
		t.Errorf("a payment waited %v", wait)
	}
}

// Bug 2060. Every message has headers, which take payments' room on the link.
func TestABacklogCrossesAFullLinkInFewMessages(t *testing.T) {
	const perSecond = 2000
	m := afterAnOutage(perSecond)
	m.run(5*time.Second, perSecond, purchase)
	var intervals time.Duration
	const ticks = 400
	for range ticks {
		m.run(TickInterval, perSecond, purchase)
		intervals += m.NextInterval(perSecond / int(time.Second/TickInterval))
	}
	if mean := intervals / ticks; mean < steadyInterval {
		t.Errorf("with its link full, the sender asks for a tick every %v", mean)
	}
}

// Bug 2060. A question that leaves beside its payment may cross a full link long before it, and must then be repeated.
func TestABacklogOnAFullLinkIsAskedAboutOnlyAfterItsFirstAnswers(t *testing.T) {
	const perSecond = 2000
	m := thinModel(perSecond * len(purchase) * 2)
	m.twoSites, m.ledger = true, map[money.Ref]api.Reason{}
	m.run(5*time.Second, perSecond, purchase)
	working := m.judge
	m.judge = func(string, []byte) api.Reason { return unavailable }
	m.run(10*time.Second, perSecond, purchase)
	m.judge = working
	m.run(6*time.Second, perSecond, purchase) // by when the refusals, which hold questions back too, are forgotten
	var retries, asked int
	for range 100 {
		m.run(TickInterval, perSecond, purchase)
		for p := m.alarms.first; p != nil; p = p.after {
			if p.backlog != nil && p.stream != nil && len(p.heard) == 0 {
				if retries++; p.question.stream != nil {
					asked++
				}
			}
		}
	}
	if retries == 0 || asked > 0 {
		t.Errorf("%d of %d retries on their way left beside a question", asked, retries)
	}
}
