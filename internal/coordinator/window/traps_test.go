package window

import (
	"slices"
	"testing"
	"time"
)

// carries offers far more than the link can take, and returns the part of that link which is used once the windows have settled.
func (r *rig) carries() float64 {
	r.offer(3*r.perSecond, 3*time.Second)
	before := r.senders[0].bytes
	r.forget()
	r.offer(0, 2*time.Second)
	return float64(before-r.senders[0].bytes) / paymentBytes / float64(2*r.perSecond)
}

func TestAWindowFillsItsPathWhateverTheTrip(t *testing.T) {
	for name, c := range map[string]struct{ log, shards time.Duration }{
		"a short path":                       {2 * ms, 3 * ms},
		"the usual one":                      {40 * ms, 60 * ms},
		"shards that are led from elsewhere": {40 * ms, 140 * ms},
		"shards that wait for cores":         {40 * ms, 300 * ms},
		"links that are all slow":            {200 * ms, 300 * ms},
	} {
		r := warmRig(1)
		r.roundTrips, r.logSaves, r.idleTrip = [2]time.Duration{c.shards, c.shards}, c.shards-c.log, c.log
		if used := r.carries(); used < 0.95 || r.longestQueue > 150*ms {
			t.Errorf("%s: %.2f of the link is used, with a queue of %v", name, used, r.longestQueue)
		}
	}
}

func TestAQuietGroupSoonTakesAStepToItsRating(t *testing.T) {
	r := quietRig(17_000, 25_000)
	if r.offer(17_000, 5*time.Second); r.longestWait[0] > 250*ms {
		t.Errorf("a payment waited for %v", r.longestWait[0])
	}
}

func TestANewLeaderStartsABacklogFasterThanTheLoadCame(t *testing.T) {
	r := warmRig(1)
	r.senders[0] = &sender{Queue: New[payment](r.senders[0].config, r.now, r.senders[0].Legacy())}
	r.offer(500_000, tick) // a second of the load
	if r.offer(10_000, time.Second); r.waiting() || r.mostDebt > 0 {
		t.Errorf("the debt reached %v; payments still wait: %t", r.mostDebt, r.waiting())
	}
}

// An old log may also name a usual load that is tiny.
func TestNoRatingLetsABurstMakeALeaderLate(t *testing.T) {
	for _, rated := range []int{0, 1_700, 17_000, 70_000, 170_000} {
		r := newRig(1, rated)
		r.senders[0].Queue = New[payment](r.senders[0].config, r.now, Legacy{Usual: 1})
		r.offer(10_000, 3*time.Second)
		r.offer(70_000, time.Second)
		if r.offer(10_000, 4*time.Second); r.waiting() || r.mostDebt > 0 {
			t.Errorf("rated at %d, the debt reached %v; payments still wait: %t", rated, r.mostDebt, r.waiting())
		}
	}
}

func TestOneLargePaymentOrALumpOfAnswersOverstatesNoRate(t *testing.T) {
	r := warmRig(1)
	s := r.senders[0]
	s.Add(r.now, []Payment[payment]{{payment{r.now, 0}, 500 * paymentBytes, Shard(0)}})
	for i := range s.flights {
		s.flights[i].at = r.now + 250*ms
	}
	r.offer(10_000, 300*ms)
	if usual := s.Legacy().Usual / paymentBytes; usual > 11_000 {
		t.Errorf("the usual load is %d", usual)
	}
	if r.carries(); r.mostDebt > 0 {
		t.Errorf("a burst then made a debt of %v", r.mostDebt)
	}
}

// The word on a queue is a round late.
func TestAFullPathDoesNotSwing(t *testing.T) {
	r := warmRig(1)
	r.offer(610_000, time.Second)
	least, most := time.Hour, time.Duration(0)
	for range 20 * time.Second / tick {
		r.offer(10_000, tick)
		least, most = min(least, r.freeAt-r.now), max(most, r.freeAt-r.now)
	}
	if least <= 0 || most > 120*ms {
		t.Errorf("the link's queue was from %v to %v", least, most)
	}
}

func TestOnlyThoseWhoWouldWaitAreToldOfAWait(t *testing.T) {
	r := warmRig(1)
	s, flood := r.senders[0], make([]Payment[payment], 100_000)
	for i := range flood {
		flood[i] = Payment[payment]{payment{r.now, 0}, paymentBytes, Shard(0)}
	}
	s.Defer(r.now+time.Minute, flood)
	r.offer(10_000, time.Second)
	if wait, _ := s.Wait(r.now); wait > 100*ms || !r.waiting() {
		t.Errorf("beside a flood of rivals the wait is %v", wait)
	}
	r = warmRig(1)
	r.roundTrips[1] = time.Hour
	r.offer(10_000, 5*time.Second)
	if wait, on := r.senders[0].Wait(r.now); wait < time.Second || on != Shard(1) {
		t.Errorf("beside a silent shard the wait is %v, on paths %b", wait, on)
	}
}

// failOver has a new leader follow a second without one. It returns that second's payments, a tick at a time.
func (r *rig) failOver(perSecond int) (backlog [][]Payment[payment]) {
	for end := r.now + time.Second; r.now < end; r.now += tick {
		due := make([]Payment[payment], perSecond/int(time.Second/tick))
		for i := range due {
			due[i] = Payment[payment]{payment{r.now, uint16(i % 2)}, paymentBytes, Shard(uint16(i % 2))}
		}
		backlog = append(backlog, due)
	}
	r.senders[0] = &sender{Queue: New[payment](r.senders[0].config, r.now, r.senders[0].Legacy())}
	return backlog
}

// A third of the backlog has moved to a validator that had sent almost nothing, and comes later than the rest.
func TestAValidatorThatHoldsTheOldestPaymentsIsNotKeptToItsPastRate(t *testing.T) {
	const load = 16_000
	for _, capacity := range []int{16_400, 17_600, 20_000} {
		r := newRig(1, 0)
		r.perSecond = capacity
		r.offer(load, 10*time.Second)
		r.forget()
		backlog := r.failOver(load)
		for _, due := range backlog {
			r.senders[0].Add(due[0].Item.dueAt, slices.Clone(due[len(due)/3:]))
		}
		r.offer(load, 100*ms)
		for _, due := range backlog {
			r.senders[0].Add(due[0].Item.dueAt, due[:len(due)/3])
		}
		r.offer(load, 29*time.Second)
		if wait := slices.Max(r.longestWait[:]) + r.longestQueue + r.roundTrips[0]; wait > 2*time.Second {
			t.Errorf("with room for %d a second, a payment waited up to %v", capacity, wait)
		}
	}
}

// It takes payments in only half as fast again as they come.
func TestAWholeBacklogThatComesAtOnceUnseatsNoNewLeader(t *testing.T) {
	const load = 10_000
	r := quietRig(load, 25_000)
	r.offer(load, 10*time.Second)
	line := r.failOver(load)
	for s, next := r.senders[0], 0; next < 300; next++ {
		line = append(line, slices.Repeat([]Payment[payment]{{payment{r.now, 0}, paymentBytes, Shard(0)}, {payment{r.now, 1}, paymentBytes, Shard(1)}}, load/100))
		for range min(1+next%2, len(line)) {
			s.Add(line[0][0].Item.dueAt, line[0])
			line = line[1:]
		}
		r.crowded = len(line) * load / 50
		if r.offer(0, tick); s.Short() || r.mostDebt > 0 {
			t.Fatalf("after %d batches it falls short: %t, and its debt has reached %v", next, s.Short(), r.mostDebt)
		}
	}
	if len(line) > 0 || r.waiting() {
		t.Error("payments still wait")
	}
}
