package coordinator

import (
	"testing"
	"time"
)

// A crowd is a gate in front of a leader that finishes crowdCapacity payments in
// a step, and behind validators that follow its word a while later.
type crowd struct {
	gate
	now    time.Duration
	atWork int
	told   [4]uint8 // on its way to the validators and back, a step each
}

const crowdCapacity = 5000

// offer returns the payments refused, and the fewest and most at work.
func (c *crowd) offer(each int, span time.Duration, stalled bool) (refused, fewest, most int) {
	fewest = c.atWork
	for end := c.now + span; c.now < end; c.now += tickInterval {
		shed := each * int(c.told[0]) / 100
		refused, c.atWork = refused+shed, c.atWork+each-shed
		c.left = min(c.atWork, crowdCapacity)
		if stalled {
			c.left /= 4
		}
		c.atWork -= c.left
		c.watch(c.now, c.atWork, stalled)
		c.told = [...]uint8{c.told[1], c.told[2], c.told[3], c.shedPercent}
		fewest, most = min(fewest, c.atWork), max(most, c.atWork)
	}
	return refused, fewest, most
}

func TestGateKeepsTheLeaderBusyAndItsQueueShort(t *testing.T) {
	for _, times := range []int{2, 5} {
		c := crowd{gate: gate{mostRoom: 1 << 17}}
		c.offer(times*crowdCapacity, 15*time.Second, false)
		_, fewest, most := c.offer(times*crowdCapacity, 10*time.Second, false)
		const perSecond = crowdCapacity * int(time.Second/tickInterval)
		if fewest < perSecond/4 || most > perSecond*9/10 {
			t.Errorf("offered %d times the capacity, %d to %d payments were at work", times, fewest, most)
		}
		c.offer(crowdCapacity/2, 2*time.Second, false)
		if refused, _, _ := c.offer(crowdCapacity/2, 5*time.Second, false); refused > 0 {
			t.Errorf("%d payments were refused after the overload", refused)
		}
	}
}

func TestGateRefusesNothingForABacklogOrAStall(t *testing.T) {
	c := crowd{gate: gate{mostRoom: 1 << 17}}
	c.offer(crowdCapacity*3/4, 5*time.Second, false)
	c.atWork += 20 * crowdCapacity // a second's worth, as after a failover
	if refused, _, _ := c.offer(crowdCapacity*3/4, 5*time.Second, false); refused > 0 {
		t.Errorf("%d payments were refused behind a backlog", refused)
	}
	if refused, _, _ := c.offer(crowdCapacity/2, 10*time.Second, true); refused > 0 {
		t.Errorf("%d payments were refused because of a stalled shard", refused)
	}
}
