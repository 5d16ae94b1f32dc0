package gateway

import (
	"cmp"
	"slices"
	"testing"
	"time"

	"kestrel.example/kestrel/internal/protocol"
)

// A model runs the queue in simulated time, in front of one worker that takes
// a millisecond for each job.
type model struct {
	queue
	now, busyUntil time.Time
	senders        []*sender
	shed           float64 // the part for which the coordinator has no room
}

const (
	modelJobBytes = batchBytes / 16
	modelInterval = 20 * time.Millisecond
	modelCapacity = 1000                  // jobs a second
	overloadWait  = 80 * time.Millisecond // the most that a job may wait in a lasting overload
)

var fixedInterval = interval{short: modelInterval, long: modelInterval}

type sender struct {
	flow
	perSecond int
	forges    bool
	due       int // thousandths of a job

	// Since the last run began.
	served, refused int
	longestWait     time.Duration
}

func newModel(senders ...*sender) *model {
	for _, s := range senders {
		s.account = cmp.Or(s.account, newAccount())
	}
	return &model{queue: queue{interval: fixedInterval, started: time.Now(), pushed: make(chan struct{}, 1)}, now: time.Now(), senders: senders}
}

func (m *model) run(d time.Duration) {
	owners := map[*flow]*sender{}
	for _, s := range m.senders {
		owners[&s.flow], s.served, s.refused, s.longestWait = s, 0, 0, 0
	}
	for end := m.now.Add(d); m.now.Before(end); m.now = m.now.Add(time.Millisecond) {
		for _, s := range m.senders {
			for s.due += s.perSecond; s.due >= 1000; s.due -= 1000 {
				if !m.push(job{to: 64, bytes: modelJobBytes, price: 64, arrived: m.now, flow: &s.flow}) {
					s.refused++
				}
			}
		}
		if m.now.Before(m.busyUntil) || m.untilDue(m.now) > 0 {
			continue
		}
		next, late := m.take(m.now)
		m.busyUntil = m.now.Add(time.Duration(len(next.jobs)) * time.Second / modelCapacity)
		for _, j := range late {
			owners[j.flow].refused++
		}
		for _, j := range next.jobs {
			s := owners[j.flow]
			if j.turnsAway(m.shed) {
				s.refused++
				continue
			}
			s.served, s.longestWait = s.served+1, max(s.longestWait, m.now.Sub(j.arrived))
			if s.forges {
				m.verified(&j, j.to, j.to)
				m.surcharge(j.flow, wasteSurcharge*j.price, m.now)
			}
		}
	}
}

// closings pushes a job every millisecond for a while, and returns when batches were closed.
func closings(q *queue, l *flow, bytes int, from time.Time, ms int) (at []int, parts int) {
	for i := range ms {
		now := from.Add(time.Duration(i) * time.Millisecond)
		q.push(job{to: 1, bytes: bytes, price: 1, arrived: now, flow: l})
		if q.untilDue(now) > 0 {
			continue
		}
		if next, _ := q.take(now); next.last {
			at = append(at, i)
		}
		parts++
	}
	return at, parts
}

func TestABatchClosesAtOnceAfterAQuietSpellAndThenOnceAnInterval(t *testing.T) {
	for _, c := range []struct {
		bytes, parts int
		want         []int
	}{
		{300, 3, []int{0, 20, 40}},
		{jobBytes / 2, 25, []int{0, 20, 40}},     // begun in parts, while it gathers
		{jobBytes, 50, []int{0, 12, 24, 36, 48}}, // full
	} {
		at, parts := closings(&queue{interval: fixedInterval}, newAccount().callsFlow, c.bytes, time.Now(), 50)
		if !slices.Equal(at, c.want) || parts != c.parts {
			t.Errorf("jobs of %d bytes: batches closed at %v ms in %d parts, want %v and %d", c.bytes, at, parts, c.want, c.parts)
		}
	}
}

func TestTheIntervalIsShortOnlyUnderLoad(t *testing.T) {
	q, l, now := &queue{interval: newInterval(protocol.Layout{Validators: 1, Shards: 2})}, newAccount().callsFlow, time.Now()
	const share = busyBytesPerSecond / protocol.Sites / 1000 // for each millisecond
	for _, c := range []struct {
		percent int
		want    time.Duration
	}{{85, q.interval.long}, {110, q.interval.short}, {85, q.interval.short}, {65, q.interval.long}} {
		at, _ := closings(q, l, share*c.percent/100, now, 1000)
		if got := time.Duration(at[len(at)-1]-at[len(at)-2]) * time.Millisecond; got != c.want {
			t.Errorf("at %d%% of a busy load the interval is %v, want %v", c.percent, got, c.want)
		}
		now = now.Add(time.Second)
	}
}

func TestAPostponementMovesEveryLaterBatch(t *testing.T) {
	q, l, now := &queue{interval: fixedInterval}, newAccount().callsFlow, time.Now()
	closings(q, l, 300, now, 1)
	q.postpone(3 * time.Millisecond)
	if at, _ := closings(q, l, 300, now, 50); !slices.Equal(at, []int{23, 43}) {
		t.Errorf("batches closed at %v ms", at)
	}
}

func TestASuspectDoesNotJoinABatchThatHasBegun(t *testing.T) {
	q, honest, forger, now := &queue{interval: fixedInterval}, newAccount().callsFlow, newAccount().callsFlow, time.Now()
	q.verified(&job{flow: forger}, 1000, 1000)
	closings(q, honest, jobBytes, now, 3)
	q.push(job{to: 1, bytes: jobBytes, arrived: now, flow: forger})
	if q.untilDue(now) != modelInterval {
		t.Error("a suspect cut the batch short")
	}
	now = now.Add(modelInterval)
	if next, _ := q.take(now); !next.last || len(next.jobs) > 0 {
		t.Errorf("the batch ended with %+v", next)
	}
	due := q.untilDue(now) <= 0
	if next, _ := q.take(now); !due || !next.last || len(next.jobs) != 1 || next.groupSize != 1 {
		t.Errorf("the suspect's batch: due %t, %+v", due, next)
	}
}

func TestOverloadKeepsGoodputAndShortWaitsThenEnds(t *testing.T) {
	for _, offered := range []int{1100, 2000, 10000} {
		s := &sender{perSecond: offered}
		m := newModel(s)
		m.run(3 * time.Second)
		m.run(10 * time.Second)
		if s.served < 10*modelCapacity*98/100 || s.longestWait > overloadWait {
			t.Errorf("offered %d/s: served %d in 10 s, waiting up to %v", offered, s.served, s.longestWait)
		}
		s.perSecond = 800
		m.run(500 * time.Millisecond)
		m.run(time.Second)
		if s.refused > 0 || s.longestWait > modelInterval {
			t.Errorf("after %d/s: refused %d, waiting up to %v", offered, s.refused, s.longestWait)
		}
	}
}

func TestBacklogOfOneSecondIsWorkedOff(t *testing.T) {
	for _, arrivesIn := range []time.Duration{time.Millisecond, 500 * time.Millisecond} {
		const usual = 800
		s := &sender{perSecond: usual + int(usual*time.Second/arrivesIn)}
		m := newModel(s)
		m.run(arrivesIn)
		refused := s.refused
		s.perSecond = usual
		m.run(5 * time.Second)
		if refused += s.refused; refused > 0 || m.bytes > batchBytes {
			t.Errorf("arriving in %v: refused %d, and %d bytes are left", arrivesIn, refused, m.bytes)
		}
	}
}

func TestFloodDoesNotCrowdOutAModestProvider(t *testing.T) {
	modest, flood := &sender{perSecond: 400}, &sender{}
	m := newModel(flood, modest)
	m.run(time.Second)
	flood.perSecond = 20 * modelCapacity
	m.run(5 * time.Second)
	if modest.refused > 0 || modest.longestWait > 2*overloadWait {
		t.Errorf("refused %d, waiting up to %v", modest.refused, modest.longestWait)
	}
}

func TestCoordinatorsOverloadFallsOnTheBusiestProvider(t *testing.T) {
	modest, flood := &sender{perSecond: 200}, &sender{perSecond: 700}
	m := newModel(flood, modest)
	m.run(time.Second)
	m.shed = 0.5
	m.run(5 * time.Second)
	if modest.refused > 0 || flood.refused < flood.served*3/4 || flood.served < flood.refused*3/4 {
		t.Errorf("the modest had %d refused; the flood %d, and %d served", modest.refused, flood.refused, flood.served)
	}
}

func TestForgeriesGetOnlyWhatOthersLeave(t *testing.T) {
	honest, forger := &sender{perSecond: 900}, &sender{perSecond: 2000, forges: true}
	m := newModel(forger, honest)
	m.run(10 * time.Second)
	if honest.refused > 0 || forger.served == 0 {
		t.Errorf("the honest had %d refused, and the forger %d served", honest.refused, forger.served)
	}
}

func TestOneBadStreamSparesItsProvidersOthers(t *testing.T) {
	provider := flow{account: newAccount()}
	honest, forger := &sender{flow: provider, perSecond: 900}, &sender{flow: provider, perSecond: 2000, forges: true}
	newModel(forger, honest).run(10 * time.Second)
	if honest.refused > 0 || honest.record.groupSize() != maxGroupSize || honest.mayShareBatch(&forger.flow) {
		t.Errorf("refused %d, in groups of %d", honest.refused, honest.record.groupSize())
	}
}

func TestMoreStreamsGainAProviderNothing(t *testing.T) {
	senders, greedy := []*sender{{perSecond: 450}}, flow{account: newAccount()}
	for range 10 {
		senders = append(senders, &sender{flow: greedy, perSecond: 400})
	}
	newModel(senders...).run(10 * time.Second)
	if refused := senders[0].refused; refused > 0 {
		t.Errorf("the provider with one stream had %d refused", refused)
	}
}

func TestSuspectIsBatchedAloneUntilItsRecordIsClean(t *testing.T) {
	var q queue
	flows := []*flow{newAccount().callsFlow, newAccount().callsFlow, newAccount().callsFlow}
	now := time.Now()
	batchSizes := func() (sizes []int, smallestGroup int) {
		for _, l := range flows {
			q.push(job{to: 1, bytes: 300, arrived: now, flow: l})
		}
		for smallestGroup = maxGroupSize; q.len() > 0; {
			b, _ := q.take(now)
			sizes, smallestGroup = append(sizes, len(b.jobs)), min(smallestGroup, b.groupSize)
		}
		return slices.Sorted(slices.Values(sizes)), smallestGroup
	}
	suspect := &job{to: 1000, flow: flows[1]}
	q.verified(suspect, 1000, 1000)
	if sizes, group := batchSizes(); !slices.Equal(sizes, []int{1, 2}) || group != 1 {
		t.Errorf("with a suspect: batches of %v, groups of %d", sizes, group)
	}
	for range 100 {
		q.verified(suspect, 1000, 0)
	}
	if sizes, group := batchSizes(); !slices.Equal(sizes, []int{3}) || group != maxGroupSize {
		t.Errorf("afterwards: batches of %v, groups of %d", sizes, group)
	}
}

func TestProvidersQueuedBytesAreBounded(t *testing.T) {
	var q queue
	j := job{bytes: maxQueuedBytes / 2, flow: newAccount().callsFlow}
	if got := []bool{q.push(j), q.push(j), q.push(j)}; !slices.Equal(got, []bool{true, true, false}) {
		t.Errorf("got %v", got)
	}
}
