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
	at time.Duration
}

func newRig(senders, ratedPerSecond int) *rig {
	r := &rig{now: time.Minute, perSecond: 25_000, roundTrips: [2]time.Duration{60 * ms, 60 * ms}}
	for range senders {
		r.senders = append(r.senders, &sender{Queue: New[payment](Config{100 * paymentBytes, ratedPerSecond * paymentBytes}, r.now, 0)})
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
			s.Land(f.at, f.Flight)
		}
		return f.at <= r.now
	})
	var started [2]int
	for _, p := range s.Take(r.now, r.now, 0) {
		started[p.shard]++
		r.longestWait[p.shard] = max(r.longestWait[p.shard], r.now-p.dueAt)
	}
	all := started[0] + started[1]
	r.freeAt = max(r.freeAt, r.now) + time.Duration(all)*time.Second/time.Duration(r.perSecond)
	r.longestQueue = max(r.longestQueue, r.freeAt-r.now)
	s.flights = append(s.flights, landing{s.Launch(r.now, Log, all*paymentBytes), r.freeAt + min(r.roundTrips[0], r.roundTrips[1])})
	for shard, n := range started {
		s.flights = append(s.flights, landing{s.Launch(r.now, Shard(uint16(shard)), n*paymentBytes), r.freeAt + r.roundTrips[shard]})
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
	r.roundTrips = [2]time.Duration{360 * ms, 360 * ms}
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
	rated := newRig(1, 10_000)
	rated.offer(100, 10*time.Second)
	for name, r := range map[string]*rig{"under load": warmRig(1), "while it was quiet": rated} {
		r.perSecond = 7_000
		if r.offer(10_000, time.Second); r.longestQueue < 300*ms {
			t.Errorf("its link thinned %s, and has a queue of only %v", name, r.longestQueue)
		}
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
	q := New[string](Config{LeastBytes: 3}, 0, 0)
	one := func(name string) []Payment[string] { return []Payment[string]{{name, 1, Shard(0)}} }
	q.Add(30, one("young"))
	q.Add(10, one("old"))
	q.Add(20, one("middling"))
	q.AddFirst(40, one("inherited"))
	if got, want := q.Take(40, epoch/2, 0), []string{"inherited", "old", "middling"}; !slices.Equal(got, want) || q.Backlog(50) != 20 {
		t.Errorf("%v started, and the oldest that is left is %v old", got, q.Backlog(50))
	}
}
