package window

import "time"

// A path's window bounds the bytes of payments in flight on it. The window is the rate that the
// path has lately delivered, times its least round trip and [queueTime]. So a path that is kept
// full has a queue of about queueTime. Until a path is found full, its window more than doubles in each round trip.
type path struct {
	flying int

	probe    int // a larger window, on offer while flights meet no queue
	probedAt time.Duration
	full     bool // it has a queue, and its rate has stopped rising, so there is nothing to probe for

	// Of this epoch and the last.
	trips [2]time.Duration // the least round trip
	rates [2]float64       // the most bytes delivered in a second

	epochAt time.Duration
	heldAt  time.Duration // when a payment last had to wait for this path

	delivered int // bytes, since countedAt
	countedAt time.Duration
}

// base returns the round trip of the path when it has no queue.
func (p *path) base() time.Duration { return min(p.trips[0], p.trips[1]) }

func (p *path) rate() float64 { return max(p.rates[0], p.rates[1]) }

func (p *path) held(now time.Duration) bool { return now-p.heldAt < epoch }

func (p *path) size(least int) int {
	return max(int(p.rate()*(p.base()+queueTime).Seconds()), p.probe, least)
}

// limit returns how many bytes may be in flight after a batch that follows the last by the given time. A window
// is spread over a round trip. If it left in one lump, a flight just behind that would seem to show room for two.
func (p *path) limit(least int, elapsed time.Duration) int {
	size := max(p.size(least), int(p.rate()*(p.base()+queueTime+min(elapsed, queueTime)/2).Seconds())) // it must last until the next batch
	return min(size, p.flying+max(int(float64(size)*float64(elapsed)/float64(p.base())), least))
}

func (p *path) land(now time.Duration, f Flight) {
	p.flying -= f.bytes
	trip := max(now-f.at, 1)
	if now-p.epochAt > max(epoch, 3*p.base()) {
		if p.held(now) { // a window that held nothing back has not tried its path, and so forgets no rate
			p.rates = [2]float64{0, p.rates[0]}
		}
		p.trips, p.epochAt = [2]time.Duration{trip, p.trips[0]}, now
	}
	p.trips[0] = min(p.trips[0], trip)

	// One flight overstates the rate of a link that it shares, so the rate is counted over several.
	p.delivered += f.bytes
	if span := now - p.countedAt; span >= max(4*queueTime, trip) {
		rate := float64(p.delivered) / span.Seconds()
		if rate > p.rate()*5/4 || !p.held(now) {
			p.full = false
		} else if trip > p.base()+queueTime/2 {
			p.full = true
		}
		p.rates[0] = max(p.rates[0], rate)
		p.delivered, p.countedAt = 0, now
	}

	// The best flight of a round trip counts, since a lost packet holds up some however short the queue.
	if f.at > p.probedAt {
		p.probe, p.probedAt = 0, now
	}
	if clear := 1 - float64(trip-p.base())/float64(2*queueTime); clear > 0 && !p.full {
		p.probe = max(p.probe, int(float64(f.ahead)*(1+1.5*clear)))
	}
}
