package intake

import (
	"math"
	"time"

	"kestrel.example/kestrel/internal/base/timing"
	"kestrel.example/kestrel/internal/protocol"
)

const (
	// MaxAge is the most that a provider is believed about how long a payment has waited. It covers
	// a failover. A provider that lies gets ahead only of payments that came within so long before its own.
	MaxAge = timing.Failover
	// AgeStep is the precision of ages. It is over a batch interval, so a batch of new payments has one age.
	AgeStep = 3 * timing.Tick / 2
)

// BelievedAge returns how long a payment counts as having waited, given what its provider claims.
func BelievedAge(claimedMS uint32) time.Duration {
	return min(time.Duration(claimedMS)*time.Millisecond, MaxAge)
}

// ByAge passes on swaps with their tickets, in parts whose ages are within [AgeStep], the oldest first.
// Each part has the age of its oldest payment.
func ByAge[T any](swaps []protocol.Swap, tickets []T, age func(T) time.Duration, submit func([]protocol.Swap, []T, time.Duration)) {
	for len(tickets) > 0 {
		oldest, youngest := time.Duration(0), time.Duration(math.MaxInt64)
		for _, t := range tickets {
			a := max(age(t), 0)
			oldest, youngest = max(oldest, a), min(youngest, a)
		}
		if oldest-youngest < AgeStep {
			submit(swaps, tickets, oldest)
			return
		}
		old := 0
		for i, t := range tickets {
			if oldest-age(t) < AgeStep {
				swaps[old], swaps[i], tickets[old], tickets[i] = swaps[i], swaps[old], t, tickets[old]
				old++
			}
		}
		submit(swaps[:old], tickets[:old], oldest)
		swaps, tickets = swaps[old:], tickets[old:]
	}
}
