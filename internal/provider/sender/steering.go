package sender

import (
	"sync/atomic"
	"time"

	"kestrel.example/kestrel/internal/base/timing"
	"kestrel.example/kestrel/money"
)

// A payment's id names the site whose coordinators record it, and a provider steers its ids to its own site. One slow coordinator
// there would have the whole backlog, while the other sites' had room. So some new payments are steered to wherever the wait is far shorter.
//
// A site's wait goes by the ages of its payments that have no result yet, since a coordinator that is stuck gives no answer to measure.
// Trouble that delays all sites alike moves payments only until they have waited there too.
const (
	// None leaves home for a wait that is shorter by less than steerMargin. That is well above what the longer way costs.
	steerMargin = 2 * timing.RoundTrip
	// Over steerSpan more, the share that leaves rises to all but a fifth. A change takes about that long to show, so a shorter span would swing.
	steerSpan = 2 * timing.Repeat
	// Each site counts as having so many payments of the usual wait as well. So a few say little, and a site with none is worth a try.
	steerPrior = 16
)

// Steering says where new payments should be steered. Any goroutine may use it.
type Steering struct {
	waits [money.Sites]atomic.Int64
}

// Site returns the site for a new payment. The function returns a random number below its argument.
func (s *Steering) Site(home int, below func(int64) int64) int {
	other := int(below(money.Sites))
	if gain := s.waits[home].Load() - s.waits[other].Load() - int64(steerMargin); gain > 0 && gain > below(int64(steerSpan)) {
		return other
	}
	return home
}

// SteeredTo tells a new payment the site that its id names, so that its wait counts in [Steering].
func (p *Payment) SteeredTo(site int) { p.steered, p.site = true, uint8(site) }

// siteWaits measures what [Steering] goes by.
type siteWaits struct {
	open  [money.Sites]waitSum // of when the unfinished payments were handed over; it may wrap around
	ended waitSum              // of the waits of those that have been confirmed since usual was renewed

	usual   time.Duration // the least mean wait of late, or zero
	usualAt time.Duration
}

type waitSum struct {
	payments int64
	total    time.Duration
}

func (s *waitSum) add(payments int64, d time.Duration) {
	s.payments, s.total = s.payments+payments, s.total+time.Duration(payments)*d
}

func (w *siteWaits) begin(p *Payment) {
	if p.counted = p.steered; p.counted {
		w.open[p.site].add(1, p.born)
	}
}

func (w *siteWaits) end(now time.Duration, p *Payment, confirmed bool) {
	if !p.counted {
		return
	}
	if w.open[p.site].add(-1, p.born); confirmed { // other answers may skip the queues
		w.ended.add(1, max(now-p.born, 0))
	}
}

// publish renews each site's wait. While payments come steadily, the unfinished ones have on average waited for half of it.
func (w *siteWaits) publish(now time.Duration, to *Steering) {
	if passed := now - w.usualAt; passed >= timing.Repeat && w.ended.payments >= steerPrior {
		mean := w.ended.total / time.Duration(w.ended.payments)
		if w.usual == 0 || mean < w.usual {
			w.usual = mean
		}
		w.usual += time.Duration(float64(mean-w.usual) * min(float64(passed)/float64(pathMemory), 1))
		w.usualAt, w.ended = now, waitSum{}
	}
	if w.usual == 0 {
		return
	}
	for site, open := range w.open {
		ages := time.Duration(open.payments)*now - open.total
		wait := (2*ages + steerPrior*w.usual) / time.Duration(open.payments+steerPrior)
		to.waits[site].Store(int64(min(max(wait, w.usual), w.usual+timing.Settle)))
	}
}
