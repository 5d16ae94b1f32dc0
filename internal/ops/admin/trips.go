package admin

import (
	"context"
	"crypto/tls"
	"net/http"
	"net/http/httptrace"
	"slices"
	"sync"
	"time"

	"kestrel.example/kestrel/internal/protocol"
)

// tripHeader tells a caller how slow the ways between the sites are, since its own to each may be quick.
const tripHeader = "Kestrel-Round-Trip"

// trips has the round trip to each site, as a client's own calls show it. A call that runs out of time
// shows it too, since its connection is still opened.
type trips struct {
	mu     sync.Mutex
	bySite [protocol.Sites]time.Duration // zero until it is known
	told   [protocol.Sites]time.Duration // by each site's replica of the map, of its own way to a majority
}

// watch returns a context in which a call times any handshake that it causes, and a function to call once it has been answered.
func (t *trips) watch(ctx context.Context, site protocol.Site) (_ context.Context, answered func(http.Header)) {
	called, greeted := time.Now(), time.Time{}
	locked := func(do func()) {
		t.mu.Lock()
		defer t.mu.Unlock()
		do()
	}
	ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{
		TLSHandshakeStart: func() { locked(func() { greeted = time.Now() }) },
		TLSHandshakeDone: func(_ tls.ConnectionState, err error) {
			if err == nil {
				locked(func() { t.bySite[site] = max(time.Since(greeted), 1) })
			}
		},
	})
	return ctx, func(answer http.Header) {
		locked(func() {
			t.bySite[site] = min(t.bySite[site], max(time.Since(called), 1)) // it may have waited for work, so it can only show that the way is quicker
			if told, err := time.ParseDuration(answer.Get(tripHeader)); err == nil {
				t.told[site] = told
			}
		})
	}
}

// toMajority returns the round trip to the quickest three sites, so that two slow ones lengthen no wait.
func (t *trips) toMajority() time.Duration {
	t.mu.Lock()
	defer t.mu.Unlock()
	var known []time.Duration
	for site, trip := range t.bySite {
		if trip > 0 {
			known = append(known, max(trip, t.told[site]))
		}
	}
	if slices.Sort(known); len(known) < protocol.Majority {
		return 0
	}
	return known[protocol.Majority-1]
}

// withTimeout bounds some work that takes less than usual on the reference network, and some round trips on a slow one.
func (c *Client) withTimeout(ctx context.Context, usual time.Duration, trips int) (context.Context, context.CancelFunc) {
	return context.WithTimeout(ctx, c.allowFor(usual, trips))
}

func (c *Client) allowFor(usual time.Duration, trips int) time.Duration {
	return allowFor(usual, trips, c.trips.toMajority())
}

// AllowForACommand lengthens a timeout by what a command to the map takes longer, if the network has been slow.
func (c *Client) AllowForACommand(usual time.Duration) time.Duration {
	return c.allowFor(usual, commandTrips)
}
