package dispatch

import (
	"testing"
	"time"

	"kestrel.example/kestrel/internal/protocol/route"
)

// A leader that dies answers nothing, and the gate ignores that. One that is late goes on answering until it is
// evicted, ever more slowly. No payment here waits for 1.5 s, whereas one that is refused can take many seconds.
func TestGateRefusesNothingWhileALateLeaderIsReplaced(t *testing.T) {
	const usual, nearPath = crowdCapacity * 3 / 4, 150 * time.Millisecond
	for phase := time.Duration(0); phase < 300*time.Millisecond; phase += route.WatchInterval {
		c := crowd{perStep: crowdCapacity, path: nearPath}
		c.offer(usual, 5*time.Second+phase)
		total := 0
		for _, stage := range []struct {
			lasts, path time.Duration
			perStep     int
		}{
			{400 * time.Millisecond, 350 * time.Millisecond, crowdCapacity}, // what was under way makes one late hop
			{500 * time.Millisecond, 550 * time.Millisecond, crowdCapacity}, // the rest make more, until the eviction
			{400 * time.Millisecond, nearPath, 0},                           // the election
			{300 * time.Millisecond, nearPath, usual * 2 / 3},               // the successor's connections are cold
			{10 * time.Second, nearPath, crowdCapacity},
		} {
			c.path, c.perStep = stage.path, stage.perStep
			refused, _, most := c.offer(usual, stage.lasts)
			if total += refused; most > usual*stepsPerSecond*3/2 {
				t.Fatalf("the test is unfair: %d payments waited", most)
			}
		}
		if total > 0 {
			t.Errorf("with the fault %v into a period, %d payments were refused", phase, total)
		}
	}
}

func TestGateFindsAnOverloadThatHasAGapEverySecond(t *testing.T) {
	c, refused := crowd{perStep: crowdCapacity}, 0
	c.offer(crowdCapacity/2, 5*time.Second)
	for range 15 {
		for _, perStep := range []int{crowdCapacity, 0, 0} {
			c.perStep = perStep
			n, _, _ := c.offer(crowdCapacity, 300*time.Millisecond)
			refused += n
		}
	}
	if refused == 0 {
		t.Errorf("nothing was refused, and %d payments wait", len(c.sent))
	}
}

// These are the rates of real processes, whose windows take a second to open after a step to the peak or after an election.
func TestGateRefusesNothingWhileAGroupReachesItsSpeed(t *testing.T) {
	const peak = crowdCapacity * 3 / 4
	for name, c := range map[string]struct {
		before int
		gap    time.Duration
	}{"after a step": {before: peak / 10}, "after an election": {before: peak, gap: 600 * time.Millisecond}} {
		for phase := time.Duration(0); phase < 300*time.Millisecond; phase += route.WatchInterval {
			group := crowd{perStep: crowdCapacity, path: 150 * time.Millisecond}
			group.offer(c.before, 5*time.Second+phase)
			group.perStep = 0
			total, _, _ := group.offer(peak, c.gap)
			for _, percent := range []int{25, 40, 55, 70, 85} {
				group.perStep = peak * percent / 100
				refused, _, _ := group.offer(peak, 300*time.Millisecond)
				total += refused
			}
			group.perStep = crowdCapacity
			if refused, _, _ := group.offer(peak, 10*time.Second); total+refused > 0 {
				t.Errorf("%s %v into a period, %d payments were refused", name, phase, total+refused)
			}
		}
	}
}
