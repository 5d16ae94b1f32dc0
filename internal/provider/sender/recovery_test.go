//go:build long || tooling

package sender

import (
	"testing"
	"time"

	"kestrel.example/kestrel/api"
)

// inLumps has every site answer only once in an interval, as batches make it do.
func (m *model) inLumps(interval time.Duration, reason api.Reason) {
	m.judge = func(string, []byte) api.Reason {
		if m.clock%interval != 0 {
			return 0
		}
		return reason
	}
}

// The payments that were on their way when the majority was lost are the only ones that can be in doubt.
// Their answers count towards the 30 seconds, of which a late return may have used most.
func TestPaymentsFromBeforeAnOutageAreAnsweredFirst(t *testing.T) {
	const perSecond, lump = 10_000, 25 * time.Millisecond
	m := newModel()
	m.inLumps(lump, settled)
	m.run(5*time.Second, perSecond, ordinary)
	lostAt := m.clock
	m.inLumps(lump, unavailable)
	m.run(10*time.Second, perSecond, ordinary)
	m.inLumps(lump, stalled) // the coordinators are back before the shards
	m.run(10*time.Second, perSecond, ordinary)
	backAt := m.clock
	m.inLumps(lump, settled)
	m.run(40*time.Second, perSecond, ordinary)
	m.run(time.Second, 0)
	var doubt, backlog time.Duration
	for _, r := range m.results[ordinary[0]] {
		if born := r.at - r.wait; born < lostAt {
			doubt = max(doubt, r.at-backAt)
		} else if born < backAt {
			backlog = max(backlog, r.at-backAt)
		}
	}
	t.Logf("the payments from before the outage took %v, and the whole backlog %v", doubt, backlog)
	if m.worst(t, ordinary); doubt > 2*time.Second {
		t.Errorf("a payment from before the outage was answered %v after its end, by a cluster with room to spare", doubt)
	}
}

// A real client has four connections to a validator at another site. Here the first of them
// delivers nothing more, as when its path loses large packets, though its heartbeats still come.
func TestAPaymentLeavesAConnectionThatIsHeardButNotRead(t *testing.T) {
	m := newModel()
	m.uplink = &uplink{bytesPerSecond: 100 << 20, credit: map[*modelSite]int{}}
	connect := func(like *modelSite) {
		s := newModelSite(like.site, false)
		s.record = like.record
		m.sites = append(m.sites, s)
		m.Handle(m.clock, Event{Opened: s.Stream})
	}
	for range 3 {
		for _, s := range m.sites[1:5] {
			connect(s)
		}
	}
	m.sites[0].silent = true
	m.run(2*time.Second, 1000, purchase)
	stuck := m.sites[1]
	stuck.deaf = true
	for range 35 * time.Second / TickInterval {
		if m.run(TickInterval, 1000, purchase); !stuck.silent && stuck.dead(m.clock) {
			stuck.silent = true
			m.Handle(m.clock, Event{Ended: stuck.Stream})
			connect(stuck)
		}
	}
	m.run(time.Second, 0)
	m.expectWithin(t, purchase, 10*time.Second)
}

// Bug 481. The leaders have ended up at two sites, and no new payments come.
func TestALongerPathDoesNotKeepABacklogToATrickle(t *testing.T) {
	m := newModel()
	m.run(3*time.Second, 20_000, ordinary)
	working := m.judge
	m.judge = func(string, []byte) api.Reason { return stalled }
	m.run(3*time.Second, 20_000, ordinary)
	m.judge = working
	for _, s := range m.sites {
		s.delay = 2 * lateAfter
	}
	if m.run(6*time.Second, 0); m.counters.Pending.Load() > 45_000 {
		t.Errorf("%d of 60000 payments still wait", m.counters.Pending.Load())
	}
}

// Bug 3001. The cluster has a quarter to spare, and its queue keeps the waits long. New payments were sent at once, and the old ones only as answers earned them.
func TestNewPaymentsDoNotStarveThoseOfALongFailover(t *testing.T) {
	const perSecond, lost = 4000, 4 * time.Second
	m := newModel()
	m.run(5*time.Second, perSecond, ordinary)
	working := m.judge
	m.judge = func(string, []byte) api.Reason { return unavailable }
	m.run(lost, perSecond, ordinary)
	m.judge, m.workTime = working, time.Second/perSecond*4/5
	for _, s := range m.sites {
		s.delay = 2 * lateAfter
	}
	m.run(40*time.Second, perSecond, ordinary)
	m.run(10*time.Second, 0)
	m.expectWithin(t, ordinary, lost+3*time.Second)
}
