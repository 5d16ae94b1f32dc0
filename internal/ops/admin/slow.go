package admin

import (
	"net/http"
	"slices"
	"time"

	"kestrel.example/kestrel/internal/base/strict"
	"kestrel.example/kestrel/internal/base/timing"
	"kestrel.example/kestrel/internal/protocol/health"
)

const (
	// usualTrip is the longest round trip for which the fixed timeouts are enough.
	usualTrip = 2 * timing.RoundTrip
	// coldTrips is what a request takes on a new connection: a round trip each for TCP, TLS and the request, and one to spare.
	coldTrips = 4
	// commandTrips is the most that any request takes: the call itself, a gathering of reports, a commit, and signatures that each need a gathering.
	commandTrips = 4*coldTrips + 1
)

// allowFor lengthens a timeout for work that takes some round trips, if those are slow.
func allowFor(usual time.Duration, trips int, trip time.Duration) time.Duration {
	return usual + time.Duration(trips)*max(min(trip, timing.LongestRoundTrip)-usualTrip, 0)
}

// waiting gives a handler that waits for other nodes as long to answer as the slowest network needs.
func waiting(handler http.Handler) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		allowUntil(w, time.Now().Add(allowFor(RequestTimeout, commandTrips, timing.LongestRoundTrip)))
		handler.ServeHTTP(w, r)
	}
}

// medianTrip returns the round trip that most replicas have, so that two slow sites lengthen no wait.
func medianTrip(reports []health.Report) time.Duration {
	var trips []int64
	for _, r := range reports {
		if r.Replica != nil {
			trips = append(trips, r.Replica.RoundTripMS)
		}
	}
	if slices.Sort(trips); trips == nil {
		return 0
	}
	return time.Duration(trips[len(trips)/2]) * time.Millisecond
}

// tripField reads the round trip that a request names.
func tripField(into *time.Duration) strict.Field {
	return func(text string) error {
		trip, err := time.ParseDuration(text)
		*into = min(trip, timing.LongestRoundTrip)
		return err
	}
}
