package window

import "time"

// A path's window bounds the bytes of payments in flight on it. The window is the rate that the
// path has lately delivered, times its least round trip and [queueTime]. So a path that is kept
// full has a queue of about queueTime. While a path shows no queue, its window doubles in each round trip.
type path struct {
	flying int

	probe    int // a larger window, on offer while flights meet no queue
	probedAt time.Duration

	// Of this epoch and the last.
	trips [2]time.Duration // the least round trip
	rates [2]float64       // the most bytes delivered in a second

	epochAt time.Duration
	held    bool // a payment has had to wait for this path in this epoch

	delivered int // bytes, since countedAt
	countedAt time.Duration
}

// base returns the round trip of the path when it has no queue.
func (p *path) base() time.Duration { return min(p.trips[0], p.trips[1]) }

func (p *path) rate() float64 { return max(p.rates[0], p.rates[1]) }

func (p *path) size(least int) int {
	return max(int(p.rate()*(p.base()+queueTime).Seconds()), p.probe, least)
}

func (p *path) land(now time.Duration, f Flight) {
	p.flying -= f.bytes
	trip := max(now-f.at, 1)
	if now-p.epochAt > max(epoch, 3*p.base()) {
		if p.held { // a window that held nothing back has not tried its path, and so forgets no rate
			p.rates = [2]float64{0, p.rates[0]}
		}
		p.trips, p.epochAt, p.held = [2]time.Duration{trip, p.trips[0]}, now, false
	}
	p.trips[0] = min(p.trips[0], trip)

	// One flight overstates the rate of a link that it shares, so the rate is counted over several.
	p.delivered += f.bytes
	if span := now - p.countedAt; span >= max(4*queueTime, trip) {
		p.rates[0] = max(p.rates[0], float64(p.delivered)/span.Seconds())
		p.delivered, p.countedAt = 0, now
	}

	// The best flight of a round trip counts, since a lost packet holds up some however short the queue.
	if f.at > p.probedAt {
		p.probe, p.probedAt = 0, now
	}
	if clear := 1 - float64(trip-p.base())/float64(queueTime); clear > 0 {
		p.probe = max(p.probe, int(float64(f.ahead)*(1+clear)))
	}
}
