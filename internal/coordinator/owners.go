package coordinator

import (
	"slices"
	"time"

	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/replica/statemachine"
)

// The group that numbers audits moves the ranges, so its log has the exact table of owners. Every other
// group asks it for the table and logs a copy, so that no successor goes back to a shard that was drained.
// A wrong copy costs retries and nothing else, because a shard votes only on the ranges that it owns.

// copying is the leader's part in keeping that copy.
type copying struct {
	*common
	links    *links
	proposer *proposer

	askAt time.Duration
	way   statemachine.Way // by which it last asked
}

// watch asks for the table while ranges are moving, and whenever the shards show that the copy is wrong.
func (c *copying) watch() {
	logged := &c.ledger.arrangement
	missing := slices.ContainsFunc(c.links.byShard, func(k link) bool { return k.missing })
	doubtful := logged.owners.Goal < logged.goal.Number || c.links.misplaced || missing
	if c.Self.Group == protocol.AuditGroup || !doubtful || c.now < c.askAt {
		return
	}
	c.askAt, c.way = c.now+c.stretch(retellAfter, 1), c.way.Next()
	for _, group := range c.topology.Coordinators {
		// A new group starts from the table of genesis. If that names a shard that is gone, any other group's copy will do.
		if group == protocol.AuditGroup || missing && group != c.Self.Group {
			c.out.PostBy(c.way, protocol.Coordinator, group, protocol.AskPlacement(&logged.owners))
		}
	}
}

// told proposes to log a table. One from a replaced leader may be older than the copy. But it is not
// taken if it is from before the last goal that the copy has reached, whose drained shards may be gone.
func (c *copying) told(from protocol.Node, m *protocol.Placement) {
	c.way.Failures = 0
	logged, table := &c.ledger.arrangement, m.Owners
	better := from.Group == protocol.AuditGroup || table.Move > logged.owners.Move
	if c.Self.Group == protocol.AuditGroup || !better || c.proposer.changing() {
		return
	}
	c.links.misplaced, table.Goal = false, min(table.Goal, logged.goal.Number)
	if len(table.Shards) == c.Layout.Ranges() && table.Goal >= logged.owners.Goal && table.Digest() != logged.owners.Digest() {
		c.proposer.change().owners = table
	}
}

// tellPlacement answers a validator or another group with what this group's log says.
func (c *common) tellPlacement(to protocol.Node, ask *protocol.PlacementAsk) {
	c.checkSettings()
	m, owners := &protocol.Placement{Asked: true, Handovers: c.ledger.homes.Handovers}, c.ledger.owners
	if (c.Self.Group == protocol.AuditGroup || owners.Move > ask.Move) && owners.Digest() != ask.Digest {
		m.Owners = owners
	}
	c.out.Post(to, m)
}
