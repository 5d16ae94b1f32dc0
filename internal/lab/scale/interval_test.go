//go:build long || tooling

package scale

import (
	"cmp"
	"testing"
	"time"

	"kestrel.example/kestrel/internal/base/pace"
	"kestrel.example/kestrel/internal/ops/cluster"
	"kestrel.example/kestrel/internal/protocol"
)

// Validators begin at moments spread over the batch interval, and at different distances.
func TestValidatorsComeToShareEachBatchWithoutWaiting(t *testing.T) {
	const perValidator, shards = 1000, 2
	c := newTrial(t, protocol.Layout{Validators: 2, Coordinators: 1, Shards: shards}, cluster.Gathered, 4*perValidator*10*coinsEach)
	interval := pace.BatchInterval(shards)
	for _, node := range c.layout.Nodes(protocol.Validator) {
		c.After(c.Between(0, interval), func() { c.keepSubmitting(c.Host(node), perValidator, interval) })
	}
	c.Run(2 * time.Second)

	var batches int
	var firstSubmit, longestWait time.Duration
	c.Filter = func(from, to protocol.Node, frame []byte) bool {
		switch kind := protocol.KindOf(frame); {
		case kind == protocol.KindSubmit:
			c.After(c.Latency(from, to), func() { firstSubmit = cmp.Or(firstSubmit, c.Now()) })
		case kind == protocol.KindOrders && to.Group == 0:
			if batches++; firstSubmit > 0 {
				longestWait = max(longestWait, c.Now()-firstSubmit)
			}
			c.After(interval/4, func() { firstSubmit = 0 })
		}
		return true
	}
	c.Run(time.Second)
	if want := int(time.Second / interval); batches < want*9/10 || batches > want+1 || longestWait > 2*time.Millisecond {
		t.Errorf("%d batches in a second, want %d; a Submit waited up to %v", batches, want, longestWait)
	}
}

func TestAnIdleClusterSendsLittleAndWakesAtOnce(t *testing.T) {
	const groups, rate, mostFrames = 5, 1000, 60 // a busy group's heartbeats alone are 190 a second
	c := newTrial(t, protocol.Layout{Validators: 1, Coordinators: 2, Shards: 3}, cluster.Gathered, coinsFor(rate))
	if frames := c.measureIdle().allFrames() / groups / int(idleTime.Seconds()); frames > mostFrames {
		t.Errorf("each group sends %d frames a second", frames)
	}
	if c.measureLoad(rate); c.wait(0.999) > 170*time.Millisecond {
		t.Errorf("a payment waited %v", c.wait(0.999))
	}
}
