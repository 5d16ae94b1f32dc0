package sender

import (
	"math"
	"time"

	"kestrel.example/kestrel/api"
	"kestrel.example/kestrel/internal/base/timing"
)

// What a final answer earns, in resends.
const (
	// Any answer earns a little, so that old payments keep a share of a full cluster.
	anyEarns = 0.25
	// It earns still less for a backlog that takes new payments' places in a full cluster. Each copy beyond
	// the room has another refused by chance, and a payment that is unlucky several times is late.
	fullEarns = anyEarns / 4
	// The answer to a retry earns more than one while the cluster has room, so the backlog speeds up.
	retryEarnsMost = 1.5
)

// A budget bounds all the copies that are sent after a payment's first, probes apart.
//
// Back-off alone cannot serve both a failover and a long outage: a million payments
// that each retry twice a second are a retry storm. So resends are earned by final
// answers, which show that there is room. A resend that is refused earns nothing.
//
// The payments that were at a lost validator cannot wait for that, since no answer comes until
// they have moved. They borrow, up to what was offered in the last [briefTrouble], and later answers repay it.
type budget struct {
	minPerSecond float64
	saves        bool       // up to leastResends of those, since they are too few for each tick to have one
	backlogs     []*backlog // one for each reason
	gauge        gauge

	offered      float64 // payments accepted, forgotten over briefTrouble
	answered     float64 // final answers, forgotten over longestHold
	mostAnswered float64 // the peak of that, which outlasts a spell of refusals
	borrowed     float64
	trickle      float64 // what minPerSecond has given and is not yet dealt out
	turn         int
}

func (u *budget) backlogFor(now time.Duration, reason api.Reason) *backlog {
	for _, b := range u.backlogs {
		if b.reason == reason {
			return b
		}
	}
	u.backlogs = append(u.backlogs, &backlog{reason: reason, began: now})
	return u.backlogs[len(u.backlogs)-1]
}

func (u *budget) mayBorrow() bool {
	return u.borrowed < max(u.offered, u.minPerSecond*briefTrouble.Seconds())
}

// earn takes a payment's final answer. If the payment came from a backlog, it earns for that one. Otherwise
// the backlogs that are in use share what it earns, and if there are none it repays what was borrowed.
func (u *budget) earn(now time.Duration, p *Payment) {
	u.answered++
	if p.backlog != nil {
		p.backlog.earn(now, 1, true, &u.gauge)
		return
	}
	inUse := 0
	for _, b := range u.backlogs {
		if b.inUse(now) {
			inUse++
		}
	}
	for _, b := range u.backlogs {
		if b.inUse(now) {
			b.earn(now, 1/float64(inUse), false, &u.gauge)
		}
	}
	if inUse == 0 {
		u.repay(anyEarns)
	}
}

func (u *budget) repay(resends float64) { u.borrowed = max(u.borrowed-resends, 0) }

const (
	// longestHold is how long a new payment may wait for older ones that are not settling.
	longestHold = timing.Failover
	// longestOrder is the most work that is kept in order of age. With more, every payment would be late for minutes.
	longestOrder = 3 * timing.Recover / 4
)

// takePlaces sends payments that were refused for lack of room in the places of those that have just arrived. It
// returns how many at the end of fresh must now wait, until the budget has earned the places that were taken.
//
// No more is sent in all, but a shortage then delays every payment a little, and not a few for as long as it lasts.
// A backlog that cannot be cleared so, or is refused whatever the load, gets no more places in its episode.
func (u *budget) takePlaces(now time.Duration, fresh *queue, arrived int, send drain) (held int) {
	for _, b := range u.backlogs {
		if !b.lacksOnlyRoom(now) {
			b.owed = 0
			continue
		}
		first := fresh.peek()
		if b.owed > 0 && first != nil && now-first.born >= longestHold {
			// A long queue in the cluster has to be worked off before any retry can settle.
			if now-max(b.settledAt, b.began) >= longestHold+2*(u.gauge.meanWait-u.gauge.shortest) {
				b.owed, b.heldTooLong = 0, true
			} else if float64(b.size()) > u.mostAnswered/longestHold.Seconds()*longestOrder.Seconds() {
				b.absorb(fresh)
			}
		}
		if !b.heldTooLong {
			taken := arrived - b.waiting.oldest(arrived, send)
			b.owed, arrived = b.owed+taken, arrived-taken
		}
		b.owed = min(b.owed, len(*fresh)-held)
		held += b.owed
	}
	return held
}

// release passes each backlog's share of a tick to send. What they cannot use repays what was borrowed.
func (u *budget) release(now, elapsed time.Duration, send drain) {
	u.offered *= math.Exp(-elapsed.Seconds() / briefTrouble.Seconds())
	u.answered *= math.Exp(-elapsed.Seconds() / longestHold.Seconds())
	u.mostAnswered = max(u.answered, u.mostAnswered*math.Exp(-elapsed.Seconds()/pathMemory.Seconds()))
	u.gauge.sparse = u.answered < u.mostAnswered/3
	u.trickle += u.minPerSecond * elapsed.Seconds()
	left := int(u.trickle)
	u.trickle -= float64(left)
	waiting := 0
	for _, b := range u.backlogs {
		waiting += min(b.size(), 1)
	}
	u.turn++
	for i := range u.backlogs {
		b, share := u.backlogs[(u.turn+i)%len(u.backlogs)], 0
		if b.size() > 0 {
			share = (left + waiting - 1) / waiting
			left, waiting = left-share, waiting-1
		}
		b.perSecond = max(b.perSecond, float64(b.size())/drainTime.Seconds(), 2*u.offered/briefTrouble.Seconds())
		b.release(now, share+b.allowance(elapsed), send)
	}
	if u.saves {
		saved := min(left, leastResends)
		u.trickle, left = u.trickle+float64(saved), left-saved
	}
	u.repay(float64(left))
}
