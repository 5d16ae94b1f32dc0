package client

import (
	"context"
	"slices"
	"time"

	"kestrel.example/kestrel/api"
	"kestrel.example/kestrel/money"
)

// clockTolerance is how far apart two clocks may read and still agree. A site
// tells its time in whole seconds, and from across the network.
const clockTolerance = 3 * time.Second

// clockStep is the least change of the offset that is followed. A reading can be late by the length of a round.
const clockStep = 2*clockTolerance + followInterval

// checkClock returns the cluster's clock offset, given what one site said. An
// expiry taken from a wrong clock has every payment rejected or refused. Our own clock may be wrong
// together with that site's, so the site is believed only if ours agrees with it, and with the
// majority of the sites that gave the list of validators. Otherwise all are asked.
func (c *Client) checkClock(ctx context.Context, told time.Duration) time.Duration {
	if told.Abs() <= clockTolerance && !c.clockInDoubt.Load() {
		return told
	}
	offsets := c.readClocks(ctx)
	switch {
	case len(offsets) == 0:
		return told
	case agreeing(offsets) <= len(c.config.Sites)/2:
		return c.arbitrate(ctx, offsets, median(offsets))
	}
	return median(offsets)
}

// arbitrate returns the offset that is nearest to the cluster's agreed time, or the fallback if the cluster cannot say. It asks
// about payments that were never made, whose expiries lie between the sites' times. Those that the agreed time has passed are expired.
func (c *Client) arbitrate(ctx context.Context, offsets []time.Duration, fallback time.Duration) time.Duration {
	ctx, cancel := context.WithTimeout(ctx, stepTimeout)
	defer cancel()
	sorted := slices.Sorted(slices.Values(offsets))
	candidates := []time.Duration{sorted[0]}
	var refs []money.Ref
	for i, offset := range sorted[1:] {
		if gap := offset - sorted[i]; gap > clockTolerance {
			candidates, refs = append(candidates, offset), append(refs, money.Ref{Expiry: time.Now().Add(offset - gap/2).Unix()})
		}
	}
	results, err := c.askOutcomes(ctx, refs)
	if err != nil {
		return fallback
	}
	for i, r := range results {
		switch r.Reason {
		case api.Reason_REASON_UNDECIDED:
			return candidates[i]
		case api.Reason_REASON_EXPIRED, api.Reason_REASON_TOO_OLD_TO_SAY:
		default:
			return fallback
		}
	}
	return candidates[len(results)]
}

// noteClock takes the time that one site has told. If that is far from what we expect, all are asked after the round.
func (c *Client) noteClock(serverTime int64) {
	limit := clockStep
	if c.info.Load() == nil { // Dial has yet to choose an offset
		limit = clockTolerance
	}
	if (time.Until(time.Unix(serverTime, 0)) - time.Duration(c.clockOffset.Load())).Abs() > limit {
		c.clockInDoubt.Store(true)
	}
}

// followClock renews the offset if our clock or the cluster's has been set. It goes by a majority of the sites.
// If they answer but do not agree, one of them is right, and the cluster is asked which.
func (c *Client) followClock(ctx context.Context) {
	if !c.clockInDoubt.Swap(false) {
		return
	}
	offsets := c.readClocks(ctx)
	if len(offsets) <= len(c.config.Sites)/2 {
		return
	}
	present, offset := time.Duration(c.clockOffset.Load()), median(offsets)
	if agreeing(offsets) <= len(c.config.Sites)/2 {
		offset = c.arbitrate(ctx, offsets, present)
	}
	if (offset - present).Abs() > clockStep {
		c.clockOffset.Store(int64(offset))
	}
}

// readClocks returns the sites' offsets, once a majority of them agree or the time is up.
func (c *Client) readClocks(ctx context.Context) (offsets []time.Duration) {
	ctx, cancel := context.WithTimeout(ctx, stepTimeout)
	defer cancel()
	sites := c.validators()
	readings := make(chan *time.Duration, len(sites))
	for _, site := range sites {
		go func() { readings <- askAny(ctx, site, c.readClock) }()
	}
	for range sites {
		if offset := <-readings; offset != nil {
			offsets = append(offsets, *offset)
		}
		if agreeing(offsets) > len(sites)/2 {
			break
		}
	}
	return offsets
}

func (c *Client) readClock(ctx context.Context, v validator) *time.Duration {
	info, err := c.fetchInfo(ctx, v)
	if err != nil {
		return nil
	}
	return &info.ClockOffset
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
