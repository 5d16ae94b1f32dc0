package coordinator

import "kestrel.example/kestrel/internal/protocol/release"

// SetLevel takes the level of the node's map.
func (c *Coordinator) SetLevel(level release.Level) {
	c.enter()
	defer c.leave()
	c.ledger.record.Allow(level)
}
