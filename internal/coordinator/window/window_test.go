package window

import (
	"slices"
	"testing"
	"time"
)

const (
	ms           = time.Millisecond
	paymentBytes = 100
	tick         = 20 * ms
)

// A rig is some coordinators whose logs and two shards share one link. Every payment touches one shard.
type rig struct {
	now        time.Duration
	senders    []*sender
	perSecond  int              // payments that the link carries
	roundTrips [2]time.Duration // of each shard, beyond the link's queue
	freeAt     time.Duration    // when the link's queue will be empty

	heldUp          [2]time.Duration // the part of those round trips that passes for a queue
	logSaves        time.Duration    // of those round trips
	idleTrip, noise time.Duration    // as the followers measure it, and its error
	heartbeats      bool             // show the link's queue
	crowded         int              // payments that wait for the processor

	longestQueue   time.Duration
	debt, mostDebt time.Duration    // as a follower would add up the queue beyond its leader's allowance
	longestWait    [2]time.Duration // before a payment started, by its shard
}

type sender struct {
	*Queue[payment]
	flights []landing
}

type payment struct {
	dueAt time.Duration
	shard uint16
}

type landing struct {
	Flight
	at, queued time.Duration
}

func newRig(senders, ratedPerSecond int) *rig {
	r := &rig{now: time.Minute, perSecond: 25_000, roundTrips: [2]time.Duration{60 * ms, 60 * ms}, logSaves: 20 * ms, idleTrip: 40 * ms}
	for range senders {
		r.senders = append(r.senders, &sender{Queue: New[payment](Config{LeastBytes: 100 * paymentBytes, RatedPerSecond: ratedPerSecond * paymentBytes}, r.now, Legacy{})})
	}
	return r
}

// warmRig has carried two fifths of what its link can for a while.
func warmRig(senders int) *rig {
	r := newRig(senders, 0)
	r.offer(10_000, 10*time.Second)
	r.forget()
	return r
}

func (r *rig) forget() { r.longestQueue, r.longestWait = 0, [2]time.Duration{} }

func (r *rig) offer(perSecond int, d time.Duration) {
	for end := r.now + d; r.now < end; r.now += tick {
		for _, s := range r.senders {
			due := make([]Payment[payment], perSecond/int(time.Second/tick)/len(r.senders))
			for i := range due {
				due[i] = Payment[payment]{payment{r.now, uint16(i % 2)}, paymentBytes, Shard(uint16(i % 2))}
			}
			s.Add(r.now, due)
			r.step(s)
		}
		r.debt = max(r.debt+(r.freeAt-r.now-150*ms)*2/5, 0)
		r.mostDebt = max(r.mostDebt, r.debt)
	}
}

func (r *rig) step(s *sender) {
	s.flights = slices.DeleteFunc(s.flights, func(f landing) bool {
		if f.at <= r.now {
			s.Land(f.at, f.Flight, f.queued)
		}
		return f.at <= r.now
	})
	conditions := Conditions{IdleTrip: r.idleTrip + r.noise, Shards: 2, Crowded: r.crowded * paymentBytes}
	if r.heartbeats {
		conditions.FollowerTrip = r.idleTrip + max(r.freeAt-r.now, 0)
	}
	s.Note(conditions)
	var started [2]int
	for _, p := range s.Take(r.now, nil) {
		started[p.shard]++
		r.longestWait[p.shard] = max(r.longestWait[p.shard], r.now-p.dueAt)
	}
	all := started[0] + started[1]
	r.freeAt = max(r.freeAt, r.now) + time.Duration(all)*time.Second/time.Duration(r.perSecond)
	r.longestQueue = max(r.longestQueue, r.freeAt-r.now)
	queued := r.freeAt - r.now - r.noise
	s.flights = append(s.flights, landing{s.Launch(r.now, Log, all*paymentBytes), r.freeAt + min(r.roundTrips[0], r.roundTrips[1]) - r.logSaves, queued})
	for shard, n := range started {
		s.flights = append(s.flights, landing{s.Launch(r.now, Shard(uint16(shard)), n*paymentBytes), r.freeAt + r.roundTrips[shard], queued + r.heldUp[shard]})
	}
}

func (r *rig) waiting() bool {
	return slices.ContainsFunc(r.senders, func(s *sender) bool { return s.Holding() })
}

func TestASteadyLoadNeverWaits(t *testing.T) {
	r := warmRig(1)
	if r.offer(10_000, time.Minute); r.longestWait[0] > 0 {
		t.Errorf("a payment waited for %v", r.longestWait[0])
	}
}

// A leader is late once its debt reaches 800 ms. Finding out what the link carries may cost it a quarter of that.
func TestTrap41ABacklogLeavesAtTheSpeedOfTheLinkAndBuildsNoQueueThere(t *testing.T) {
	for senders := 1; senders <= 3; senders++ {
		r := warmRig(senders)
		r.offer(610_000, time.Second) // 600,000 more than usual, which the link could clear in 39 s
		if r.offer(10_000, 46*time.Second); r.waiting() || r.mostDebt > 200*ms {
			t.Errorf("with %d coordinators the debt reached %v; payments still wait: %t", senders, r.mostDebt, r.waiting())
		}
	}
}

func TestALongerRoundTripHoldsNothingBack(t *testing.T) {
	r := warmRig(1)
	r.roundTrips, r.logSaves, r.idleTrip = [2]time.Duration{360 * ms, 360 * ms}, 120*ms, 240*ms
	if r.offer(10_000, 10*time.Second); r.longestWait[0] > 100*ms {
		t.Errorf("a payment waited for %v", r.longestWait[0])
	}
	r.offer(70_000, time.Second)
	if r.offer(10_000, 12*time.Second); r.waiting() {
		t.Error("a burst is not worked off over the longer path")
	}
}

func TestPaymentsPassThoseWhoseShardIsSilent(t *testing.T) {
	r := warmRig(1)
	r.roundTrips[1] = time.Hour
	r.offer(10_000, 10*time.Second)
	if flying := r.senders[0].path(Shard(1)).flying / paymentBytes; r.longestWait[0] > 100*ms || flying > 11_000 {
		t.Errorf("the other shard's payments waited for %v, and %d went to the silent one", r.longestWait[0], flying)
	}
}

func TestAStepFromNoLoadIsSoonCarried(t *testing.T) {
	r := newRig(1, 0)
	if r.offer(10_000, 5*time.Second); r.longestWait[0] > 400*ms {
		t.Errorf("a payment waited for %v", r.longestWait[0])
	}
}

// Otherwise its followers would see nothing wrong.
func TestALeaderThatCannotCarryTheUsualLoadFallsBehind(t *testing.T) {
	r := warmRig(1)
	r.perSecond = 7_000
	if r.offer(10_000, time.Second); r.longestQueue < 300*ms {
		t.Errorf("its link has thinned, and has a queue of only %v", r.longestQueue)
	}
}

func TestAGroupThatIsRatedTooHighlySoonExpectsLess(t *testing.T) {
	r := newRig(1, 70_000)
	r.offer(10_000, 5*time.Second)
	r.offer(70_000, 20*time.Second)
	r.forget()
	if r.offer(70_000, 5*time.Second); r.longestQueue > 150*ms {
		t.Errorf("the link's queue is still %v", r.longestQueue)
	}
}

func TestTheOldestStartFirst(t *testing.T) {
	q := New[string](Config{LeastBytes: 3}, 0, Legacy{})
	one := func(name string) []Payment[string] { return []Payment[string]{{name, 1, Shard(0)}} }
	q.Add(30, one("young"))
	q.Add(10, one("old"))
	q.Add(20, one("middling"))
	q.AddFirst(40, one("inherited"))
	if got, want := q.Take(40, nil), []string{"inherited", "old", "middling"}; !slices.Equal(got, want) || q.Backlog(50) != 20 {
		t.Errorf("%v started, and the oldest that is left is %v old", got, q.Backlog(50))
	}
}

// Lost packets hold up some flights on a path that has room to spare.
func TestFlightsThatAreHeldUpNowAndThenAreNotTakenForAQueue(t *testing.T) {
	r := warmRig(1)
	r.offer(130_000, time.Second) // 120,000 more than usual, which the link could clear in 7 s
	for i := range 11 * time.Second / tick {
		r.roundTrips[1], r.heldUp[1] = 60*ms+i%5*40*ms, i%5*40*ms
		r.offer(10_000, tick)
	}
	if r.waiting() {
		t.Error("payments still wait")
	}
}

func TestASuccessorIsToldTheUsualLoadFromBeforeAnOutage(t *testing.T) {
	r := warmRig(1)
	r.roundTrips = [2]time.Duration{time.Hour, time.Hour}
	r.offer(10_000, 4*time.Second)
	if usual := r.senders[0].Legacy().Usual / paymentBytes; usual < 8_500 {
		t.Errorf("it would expect %d payments a second", usual)
	}
}

// All of a load that grows slowly is usual, even when it has passed what the link can carry.
func TestALoadThatCreepsBeyondTheCapacityLeavesNoLastingQueue(t *testing.T) {
	r := warmRig(1)
	for perSecond := 10_000; perSecond < 27_000; perSecond += 250 {
		r.offer(perSecond, time.Second)
	}
	r.offer(27_000, time.Minute)
	r.forget()
	if r.offer(27_000, 5*time.Second); r.longestQueue > 150*ms {
		t.Errorf("the link's queue is still %v", r.longestQueue)
	}
}

// When all machines are short of cores, every message takes longer however few are sent.
func TestADelayThatTheFollowersShareIsNotTakenForAQueue(t *testing.T) {
	r := newRig(1, 0)
	r.offer(10_000, 10*time.Second)
	for i := range 8 * time.Second / tick {
		extra := 100*ms + (i%50-25).Abs()*6*ms
		r.roundTrips, r.idleTrip = [2]time.Duration{60*ms + extra, 60*ms + extra}, 40*ms+extra/4
		r.logSaves = r.roundTrips[0] - r.idleTrip
		r.offer(40_000, tick)
	}
	if started := 8*40_000 - r.senders[0].bytes/paymentBytes; started < 8*r.perSecond*4/5 {
		t.Errorf("%d payments started, and the link could carry %d", started, 8*r.perSecond)
	}
}

func longestQueueWith(noise time.Duration) time.Duration {
	r := warmRig(1)
	r.offer(610_000, time.Second)
	for i := range 20 * time.Second / tick {
		r.noise = noise
		if r.offer(10_000, tick); i == 200 { // it has found out what the link carries
			r.forget()
		}
	}
	return r.longestQueue
}

func TestNoiseBetweenTheFollowersAllowsNoLongerQueue(t *testing.T) {
	if noisy, calm := longestQueueWith(5*ms), longestQueueWith(0); noisy > calm+5*ms {
		t.Errorf("the link's queue reached %v, and %v without the noise", noisy, calm)
	}
}

// The load comes all at once, and the backlog of its first moments never quite goes.
func TestTheUsualLoadIsLearntDuringABacklog(t *testing.T) {
	r := newRig(1, 0)
	r.offer(25_000, 6*time.Second)
	if usual := r.senders[0].Legacy().Usual / paymentBytes; !r.waiting() || usual < 10_000 {
		t.Errorf("a successor would expect %d payments a second; payments still wait: %t", usual, r.waiting())
	}
}
