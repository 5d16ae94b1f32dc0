package client

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"
)

// clockTolerance is how far apart two clocks may read and still agree. A site
// tells its time in whole seconds, and from across the network.
const clockTolerance = 3 * time.Second

// checkClock returns the cluster's clock offset, given what one site said. An
// expiry taken from a wrong clock has every payment rejected or refused, so a
// site that our own clock does not bear out is checked against all the others.
func (c *Client) checkClock(ctx context.Context, told time.Duration) time.Duration {
	if told.Abs() <= clockTolerance {
		return told
	}
	ctx, cancel := context.WithTimeout(ctx, connectTimeout)
	defer cancel()
	sites := c.validators()
	readings := make(chan []time.Duration, len(sites))
	for _, site := range sites {
		go func() {
			if info, err := c.fetchInfo(ctx, site[rand.N(len(site))]); err == nil {
				readings <- []time.Duration{info.ClockOffset}
			} else {
				readings <- nil
			}
		}()
	}
	var offsets []time.Duration
	for range sites {
		if offsets = append(offsets, <-readings...); agreeing(offsets) > len(sites)/2 {
			break
		}
	}
	if len(offsets) == 0 {
		return told
	}
	return median(offsets)
}

// agreeing returns how many of the offsets are near their median.
func agreeing(offsets []time.Duration) (n int) {
	for _, offset := range offsets {
		if (offset - median(offsets)).Abs() <= clockTolerance {
			n++
		}
	}
	return n
}

// median lets our own clock, whose offset is zero, break a tie.
func median(offsets []time.Duration) time.Duration {
	sorted := slices.Clone(offsets)
	if len(sorted)%2 == 0 {
		sorted = append(sorted, 0)
	}
	slices.Sort(sorted)
	return sorted[len(sorted)/2]
}
