//go:build long || tooling

package dispatch

import (
	"math/rand/v2"
	"testing"
	"time"
)

func TestGateRefusesNothingOnALongPath(t *testing.T) {
	const usual = crowdCapacity * 3 / 4
	for path := 400 * time.Millisecond; path <= 1500*time.Millisecond; path += 100 * time.Millisecond {
		c := crowd{perStep: crowdCapacity, noise: crowdCapacity, path: 100 * time.Millisecond, random: rand.New(rand.NewPCG(1, uint64(path)))}
		c.offer(usual, 5*time.Second+path)
		c.path = path
		if refused, _, _ := c.offer(usual, time.Minute); refused > 0 {
			t.Errorf("the path grew to %v, and %d payments were refused", path, refused)
		}
		c = crowd{perStep: crowdCapacity, path: path}
		c.offer(usual/100, 5*time.Second)
		if refused, _, _ := c.offer(usual, 10*time.Second); refused > 0 {
			t.Errorf("the load grew on a path of %v, and %d payments were refused", path, refused)
		}
	}
}

func TestGateKeepsGoodputWhenCapacityIsUnsteady(t *testing.T) {
	const span = time.Minute
	// A cut aims below the wait that it found, which on a long path leaves the group idle for a moment.
	for path, least := range map[time.Duration]float64{100 * time.Millisecond: 0.97, 200 * time.Millisecond: 0.97, 700 * time.Millisecond: 0.65} {
		for _, percent := range []int{105, 200, 400} {
			c := crowd{perStep: crowdCapacity, noise: crowdCapacity / 2, path: path, random: rand.New(rand.NewPCG(1, 2))}
			c.offer(crowdCapacity*percent/100, 20*time.Second)
			c.offer(crowdCapacity*percent/100, span)
			perSecond := float64(crowdCapacity * stepsPerSecond)
			goodput, longest := float64(c.served)/span.Seconds()/perSecond, float64(c.most)/perSecond
			t.Logf("path %v, %d%% offered: goodput %.2f, longest stay %.2f s", path, percent, goodput, longest)
			if goodput < least || longest > 4*path.Seconds()+0.6 {
				t.Errorf("path %v, %d%% offered: goodput %.2f, longest stay %.2f s", path, percent, goodput, longest)
			}
		}
	}
}
