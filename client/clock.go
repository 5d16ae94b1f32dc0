package client

import (
	"context"
	"math"
	"slices"
	"sync"
	"time"

	"kestrel.example/kestrel/api"
	"kestrel.example/kestrel/money"
)

// clockTolerance is how far apart two clocks may read and still agree. A site
// tells its time in whole seconds, and from across the network.
const clockTolerance = 3 * time.Second

// clockStep is the least change of the offset that is followed on the sites' word. A reading can be late by the length of a round.
const clockStep = 2*clockTolerance + followInterval

// bearableError is how far the offset may be from a site's time and raise no doubt. It is less than
// [clockStep] only if the admission window is short. An expiry misses the window at an error of half its length.
func (c *Client) bearableError() time.Duration {
	if info := c.info.Load(); info != nil {
		return min(clockStep, info.AdmissionWindow/4)
	}
	return clockStep
}

func (c *Client) windowIsShort() bool { return c.bearableError() < clockStep }

// clockPatience bounds a reading of the sites' times, or a question about the agreed one. On slow links it must allow, as
// the last round of asking for the list had to, for connections that are not open and validators that hang.
func (c *Client) clockPatience() time.Duration {
	return stepTimeout + 2*time.Duration(c.listingTook.Load())
}

// offset returns the present [Info.ClockOffset].
func (c *Client) offset() time.Duration {
	c.steps.mu.Lock() // or a second caller could see the step as noted, before the offset had it
	defer c.steps.mu.Unlock()
	now := time.Now()
	if back := c.steps.back(time.Duration(now.UnixNano()), now.Sub(c.epoch)); back > 0 {
		c.clockOffset.Add(int64(back))
	}
	return time.Duration(c.clockOffset.Load())
}

// clockSteps notices at once that the host's clock has been set back, which would have payments rejected as expired
// until the sites were next asked. A step forward is left to them: it cannot be told from a machine that has slept.
type clockSteps struct {
	mu    sync.Mutex
	start time.Duration // the host's time at the monotonic clock's zero, as last seen, or 0
}

// back returns how far the host's clock has been set back since the last call.
func (s *clockSteps) back(wall, monotonic time.Duration) time.Duration {
	step := s.start - (wall - monotonic)
	if step.Abs() <= time.Second {
		return 0
	}
	s.start -= step
	return max(step, 0)
}

// checkClock returns the cluster's clock offset, given what one site said. An
// expiry taken from a wrong clock has every payment rejected or refused. Our own clock may be wrong
// together with that site's, so the site is believed only if ours agrees with it, and with the
// majority of the sites that gave the list of validators. Otherwise, or if the admission window is short, all are asked.
func (c *Client) checkClock(ctx context.Context, told time.Duration) time.Duration {
	if told.Abs() <= clockTolerance && !c.clockInDoubt.Load() && !c.windowIsShort() {
		return told
	}
	clocks := c.readClocks(ctx)
	offsets := clocks.offsets()
	if len(offsets) == 0 {
		return told
	}
	offset := median(offsets)
	if agreeing(offsets, clockTolerance) <= len(c.config.Sites)/2 {
		offset = c.arbitrate(ctx, offsets, offset)
	}
	return c.refine(ctx, clocks, offset)
}

// refine corrects an offset by a few seconds, if the admission window is short. It goes by the sites' times where a majority of them
// show the error, which costs the provider nothing. Only if no majority is near the result is the cluster asked.
func (c *Client) refine(ctx context.Context, told readings, offset time.Duration) time.Duration {
	if !c.windowIsShort() {
		return offset
	}
	majority := len(c.config.Sites)/2 + 1
	offset = told.correct(offset, majority)
	tooFar := func(told time.Duration) bool { return (told - offset).Abs() > max(c.bearableError(), time.Second) }
	if len(slices.DeleteFunc(told.offsets(), tooFar)) >= majority {
		return offset
	}
	ctx, cancel := context.WithTimeout(ctx, c.clockPatience())
	defer cancel()
	// The provider pays for each question, so a few come first, to see whether anything is wrong.
	if nearer := c.bound(ctx, offset, 2*time.Second); nearer != offset {
		return c.bound(ctx, nearer, clockStep)
	}
	return offset
}

// bound asks about payments that were never made, one for each second within reach of an offset. Each answer bounds the agreed time
// at some moment of the call, and the offset moves only as far as those bounds demand. A late answer gives looser bounds, never false ones.
func (c *Client) bound(ctx context.Context, offset, reach time.Duration) time.Duration {
	asked := time.Now()
	var refs []money.Ref
	for ahead := reach; ahead >= 0; ahead -= time.Second { // the farthest first, in case the provider's limit allows only a few
		refs = append(refs, money.Ref{Expiry: asked.Add(offset + ahead).Unix()}, money.Ref{Expiry: asked.Add(offset - ahead).Unix()})
	}
	refs = slices.Compact(refs)
	results, err := c.askOutcomes(ctx, refs)
	if err != nil {
		return offset
	}
	least := time.Duration(math.MinInt64)
	for i, r := range results {
		switch expires := time.Unix(refs[i].Expiry+1, 0); r.Reason {
		case api.Reason_REASON_UNDECIDED:
			offset = min(offset, expires.Sub(asked))
		case api.Reason_REASON_EXPIRED, api.Reason_REASON_LOST_IN_RESTORE, api.Reason_REASON_TOO_OLD_TO_SAY:
			least = max(least, time.Until(expires))
		default: // "try again" bounds nothing
		}
	}
	return max(offset, least) // "expired" prevails, since one group's time may lag
}

// arbitrate returns the offset that is nearest to the cluster's agreed time, or the fallback if the cluster cannot say. It asks
// about payments that were never made, whose expiries lie between the sites' times. Those that the agreed time has passed are expired.
func (c *Client) arbitrate(ctx context.Context, offsets []time.Duration, fallback time.Duration) time.Duration {
	ctx, cancel := context.WithTimeout(ctx, c.clockPatience())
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
		case api.Reason_REASON_EXPIRED, api.Reason_REASON_LOST_IN_RESTORE, api.Reason_REASON_TOO_OLD_TO_SAY:
		default:
			return fallback
		}
	}
	return candidates[len(results)]
}

// noteClock takes the time that one site has told. If that is far from what we expect, all are asked after the round.
func (c *Client) noteClock(serverTime int64) {
	limit := c.bearableError()
	if c.info.Load() == nil { // Dial has yet to choose an offset
		limit = clockTolerance
	}
	if (time.Until(time.Unix(serverTime, 0)) - c.offset()).Abs() > limit {
		c.clockInDoubt.Store(true)
	}
}

// followClock renews the offset if our clock or the cluster's has been set. It goes by a majority of the sites.
// If they answer but do not agree, one of them is right, and the cluster is asked which.
func (c *Client) followClock(ctx context.Context) {
	if !c.clockInDoubt.Swap(false) {
		return
	}
	clocks := c.readClocks(ctx)
	offsets := clocks.offsets()
	if len(offsets) <= len(c.config.Sites)/2 {
		return
	}
	present, offset, least := c.offset(), median(offsets), clockStep
	if agreeing(offsets, clockTolerance) <= len(c.config.Sites)/2 {
		// No majority will correct a smaller error, and the provider may be allowed few more questions.
		slowest := slices.Max(clocks.sorted(func(r reading) time.Duration { return r.took }))
		offset, least = c.arbitrate(ctx, offsets, present), min(c.bearableError()+time.Second+slowest, clockStep)
	}
	if (offset - present).Abs() <= least {
		offset = present
	}
	c.clockOffset.Store(int64(c.refine(ctx, clocks, offset)))
}

// A reading is one site's time, as an offset from ours. The site rounds down, and its answer takes
// time to come. So its true offset is greater, by up to a second and the length of the call.
type reading struct{ offset, took time.Duration }

type readings []reading

func (all readings) offsets() []time.Duration {
	return all.sorted(func(r reading) time.Duration { return r.offset })
}

func (all readings) sorted(value func(reading) time.Duration) (values []time.Duration) {
	for _, r := range all {
		values = append(values, value(r))
	}
	slices.Sort(values)
	return values
}

// correct moves an offset if a majority of the sites' clocks are surely ahead of it, or surely behind. It goes to the nearest of those, so two wrong clocks cannot take it past the truth.
func (all readings) correct(offset time.Duration, majority int) time.Duration {
	if len(all) < majority {
		return offset
	}
	if offset > all.sorted(func(r reading) time.Duration { return r.offset + r.took + time.Second })[majority-1] {
		return all.sorted(func(r reading) time.Duration { return r.offset + r.took })[majority-1]
	}
	return max(offset, all.offsets()[len(all)-majority])
}

// readClocks returns the sites' times, once a majority of them agree well enough for the admission window, or the time is up.
func (c *Client) readClocks(ctx context.Context) (told readings) {
	ctx, cancel := context.WithTimeout(ctx, c.clockPatience())
	defer cancel()
	sites := c.validators()
	answers := make(chan *reading, len(sites))
	for _, site := range sites {
		go func() { answers <- askAny(ctx, c, site, c.readClock) }()
	}
	for range sites {
		if r := <-answers; r != nil {
			told = append(told, *r)
		}
		if agreeing(told.offsets(), min(clockTolerance, c.bearableError()+time.Second)) > len(sites)/2 {
			break
		}
	}
	return told
}

func (c *Client) readClock(ctx context.Context, v validator) *reading {
	asked := time.Now()
	info, err := c.fetchInfo(ctx, v)
	if err != nil {
		return nil
	}
	return &reading{info.ClockOffset, time.Since(asked)}
}

// agreeing returns how many of the offsets are near their median.
func agreeing(offsets []time.Duration, tolerance time.Duration) (n int) {
	for _, offset := range offsets {
		if (offset - median(offsets)).Abs() <= tolerance {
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
