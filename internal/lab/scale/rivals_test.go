package scale

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"kestrel.example/kestrel/internal/lab/world"
	"kestrel.example/kestrel/internal/ops/cluster"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/validator/dispatch"
)

const (
	// rivalsInAll is how many payments one benchmark makes, and rivalEvery their mean spacing.
	rivalsInAll = 50_000
	rivalEvery  = 200 * time.Microsecond
	// ringCoins is the coins of a set. Each rival wants two, so any two rivals
	// clash, and each can hold one coin while it finds the other busy.
	ringCoins = 3
)

// BenchmarkRivals times the hardest kind of conflict, in sets of several sizes.
func BenchmarkRivals(b *testing.B) {
	for _, placement := range []cluster.Placement{cluster.Gathered, cluster.Spread} {
		for _, size := range []int{2, 10, 50} {
			b.Run(fmt.Sprintf("%s/%d", placement, size), func(b *testing.B) {
				sets := rivalsInAll / size
				c := contest{trial: newTrial(b, protocol.Layout{Validators: 1, Coordinators: 4, Shards: 8}, placement, sets*ringCoins)}
				c.Conditions = world.Conditions{Jitter: 10 * time.Millisecond, Straggling: 0.001, StraggleBy: 100 * time.Millisecond}
				for range sets {
					c.begin(size)
					c.Run(time.Duration(size) * rivalEvery)
				}
				c.RunUntil(time.Minute, func() bool { return len(c.waits) == rivalsInAll })
				c.report(b)
			})
		}
	}
}

// A contest is a trial in which every payment has rivals.
type contest struct {
	*trial
	waits []time.Duration // for a first answer, which after three seconds is "try again"
}

// begin submits a set of rivals at once, at different sites.
func (c *contest) begin(size int) {
	validators, coins, began, won := c.layout.Nodes(protocol.Validator), c.take(ringCoins), c.Now(), false
	answered := func(_ int, answer protocol.Answer) {
		c.waits = append(c.waits, c.Now()-began)
		if answer == protocol.Confirmed && won {
			c.tb.Error("two rivals were confirmed")
		}
		won = won || answer == protocol.Confirmed
	}
	first := c.Rand.IntN(len(validators))
	for i := range size {
		swap := c.spend([]protocol.Hash{coins[i%ringCoins], coins[(i+1)%ringCoins]})
		host := c.Host(validators[(first+i)%len(validators)])
		host.Do(func() { host.Process().(*dispatch.Dispatcher).Submit([]protocol.Swap{swap}, answered, nil) })
	}
}

func (c *contest) report(b *testing.B) {
	slices.Sort(c.waits)
	for unit, quantile := range map[string]float64{"p50-ms": 0.5, "p99-ms": 0.99, "p99.9-ms": 0.999, "max-ms": 1} {
		b.ReportMetric(float64(c.waits[int(quantile*float64(len(c.waits)-1))].Milliseconds()), unit)
	}
	inTime, _ := slices.BinarySearch(c.waits, 2*time.Second)
	b.ReportMetric(float64(rivalsInAll-inTime), "over-2s")
}
