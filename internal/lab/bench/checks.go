package bench

import (
	"kestrel.example/kestrel/internal/lab/bench/figures"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/protocol/health"
)

// A checkCount adds up the payments that nodes have verified and stamped since each first reported.
type checkCount struct {
	total figures.Checks
	last  map[protocol.Node]uint64
}

func (c *checkCount) add(reports []health.Report) {
	if c.last == nil {
		c.last = map[protocol.Node]uint64{}
	}
	grown := func(node protocol.Node, now uint64) uint64 {
		before, known := c.last[node]
		if c.last[node] = now; !known {
			return 0
		} else if now < before { // it has restarted
			return now
		}
		return now - before
	}
	for _, r := range reports {
		if r.Validator != nil {
			c.total.Verified += grown(r.Node, r.StageOf(health.Verifying).All.Count())
		} else if r.Checker != nil {
			c.total.Stamped += grown(r.Node, r.Checker.Stamped)
		}
	}
}
