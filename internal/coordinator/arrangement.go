package coordinator

import (
	"cmp"
	"errors"
	"slices"

	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/protocol/release"
	"kestrel.example/kestrel/internal/protocol/wire"
)

// maxNoticeSeconds bounds [Limits.NoticeSeconds], which replicas need not agree on.
const maxNoticeSeconds = 3600

// An arrangement is what the log says of who does what in the cluster. It is part of the ledger.
type arrangement struct {
	goal  protocol.Goal // the newest that a leader has seen
	homes protocol.Homes
	// owners is exact in the group that moves ranges, apart from the moves under way. The others log a copy (owners.go).
	owners  protocol.Owners
	moves   []protocol.Move // under way, all with the number that follows that of owners
	skipped uint64          // the highest number that any move's end has skipped

	needsStamps bool // for good; see stamps.go
	expected    expectation
}

// A change is the part of a log entry that alters the arrangement. Zero fields alter nothing.
type change struct {
	goal      protocol.Goal
	owners    protocol.Owners
	begun     []protocol.Move
	ended     []ending
	handovers protocol.Handovers // that other groups have made
	handOver  protocol.Handovers // that this group makes here, if their expiries are far enough off

	needsStamps bool
	expected    expectation
	holder      []byte // that another group knows of; see holders.go
}

// An ending says how a move has ended, at both of its shards.
type ending struct {
	source uint16
	done   bool   // or else it was called off
	skips  uint64 // the number of a forged move, which the next round must exceed, or zero
}

func newArrangement(genesis protocol.Layout) arrangement {
	return arrangement{goal: genesis.Topology().Goal, homes: protocol.Homes{Founders: genesis.Coordinators}, owners: genesis.Owners()}
}

// apply takes a change at a position of the log up to which no expiry beyond latestExpiry was admissible.
func (a *arrangement) apply(c *change, group uint16, latestExpiry int64) error {
	if err := cmp.Or(a.check(c), a.checkPlan(c, group, latestExpiry)); err != nil {
		return err
	}
	a.needsStamps = a.needsStamps || c.needsStamps
	a.expected = cmp.Or(c.expected, a.expected)
	if c.goal.Number > a.goal.Number {
		a.goal = c.goal
	}
	if len(c.owners.Shards) > 0 {
		a.owners = c.owners
	}
	a.moves = append(a.moves, c.begun...)
	for _, e := range c.ended {
		a.end(e)
	}
	a.homes.Handovers = a.homes.Handovers.With(c.handovers)
	for _, h := range c.handOver {
		if h.Expiry > latestExpiry {
			a.homes.Handovers = a.homes.Handovers.With(protocol.Handovers{h})
		}
	}
	return nil
}

// check returns an error if a change does not fit the arrangement.
func (a *arrangement) check(c *change) error {
	ranges := len(a.owners.Shards)
	if c.goal.Number != 0 && len(c.goal.Shards) == 0 || len(c.owners.Shards) > 0 && len(c.owners.Shards) != ranges {
		return errors.New("it leaves some ranges without a shard")
	}
	moves := slices.Concat(a.moves, c.begun)
	if slices.ContainsFunc(moves, func(m protocol.Move) bool { return len(m.Ranges) > 0 && int(slices.Max(m.Ranges)) >= ranges }) {
		return errors.New("it moves a range that does not exist")
	}
	for _, e := range c.ended {
		at := slices.IndexFunc(moves, func(m protocol.Move) bool { return m.From == e.source })
		if at < 0 {
			return errors.New("it ends a move that has not begun")
		}
		if e.skips > moves[at].Number+protocol.MaxStep {
			return errors.New("it skips too many moves")
		}
		moves = slices.Delete(moves, at, at+1)
	}
	return nil
}

// checkPlan returns an error if a change that cannot be taken back is not one that the group's leader should have planned.
func (a *arrangement) checkPlan(c *change, group uint16, latestExpiry int64) error {
	for _, m := range c.begun {
		foreign := func(r uint16) bool { return int(r) >= len(a.owners.Shards) || a.owners.Shards[r] != m.From }
		if m.Number != a.owners.Move+1 || m.To == m.From || !slices.Contains(a.goal.Shards, m.To) || slices.ContainsFunc(m.Ranges, foreign) {
			return errors.New("it begins a move that does not follow from the table of owners and the goal")
		}
	}
	if group == protocol.AuditGroup && len(c.owners.Shards) > 0 &&
		(c.owners.Move != a.owners.Move+1 || c.owners.Goal != a.goal.Number || !slices.Equal(c.owners.Shards, a.owners.Shards)) {
		return errors.New("it changes the table of owners without a move")
	}
	for _, h := range c.handOver {
		if h.Group != group || int(h.Into) != a.goal.Coordinators || h.Expiry-latestExpiry > maxNoticeSeconds {
			return errors.New("it makes a handover that does not follow from the goal")
		}
	}
	return nil
}

func (a *arrangement) end(e ending) {
	at := slices.IndexFunc(a.moves, func(m protocol.Move) bool { return m.From == e.source })
	m := a.moves[at]
	if e.done {
		a.owners.Shards = slices.Clone(a.owners.Shards)
		for _, r := range m.Ranges {
			a.owners.Shards[r] = m.To
		}
	}
	a.skipped = max(a.skipped, e.skips)
	if a.moves = slices.Delete(a.moves, at, at+1); len(a.moves) == 0 {
		a.owners.Move = max(m.Number, a.skipped)
	}
}

// shards lists those that own ranges.
func (a *arrangement) shards() (shards []uint16) {
	for shard, ranges := range a.owners.Counts() {
		if ranges > 0 {
			shards = append(shards, uint16(shard))
		}
	}
	return shards
}

func (a *arrangement) code(c *wire.Codec) {
	a.goal.Code(c)
	a.homes.Handovers.Code(c)
	a.owners.Code(c)
	wire.Slice(c, &a.moves, 4, (*protocol.Move).Code)
	if c.Since(release.Stamps) {
		c.Bools(&a.needsStamps)
	}
	a.expected.code(c)
	if c.Since(release.Guards) {
		wire.Number(c, &a.skipped)
	}
}

func (ch *change) code(c *wire.Codec) {
	ch.goal.Code(c)
	ch.owners.Code(c)
	wire.Slice(c, &ch.begun, 4, (*protocol.Move).Code)
	wire.Slice(c, &ch.ended, 2, func(e *ending, c *wire.Codec) {
		wire.Number(c, &e.source)
		c.Bools(&e.done)
		if c.Since(release.Guards) {
			wire.Number(c, &e.skips)
		}
	})
	ch.handovers.Code(c)
	ch.handOver.Code(c)
	if c.Since(release.Stamps) {
		c.Bools(&ch.needsStamps)
	}
	ch.expected.code(c)
	if c.Since(release.Guards) {
		c.Bytes(&ch.holder)
	}
}

// followMap proposes to log a new goal, the need for stamps, and the expected issuer. That is all that a coordinator takes from the cluster's map
// into its log, and no goal changes an outcome: ranges and payments go only to groups that answer.
func (l *leader) followMap() {
	if t := l.topology; t.Goal.Number > l.ledger.goal.Number && t.GoalFits() && !l.proposer.changing() {
		l.proposer.change().goal = t.Goal
	}
	l.logNeedForStamps()
	l.logExpectation()
}

// progress reports what is left of the work for the latest goal.
//
// A drained shard is removed once every group has none left. From then on a batch that named it could
// never finish. So that takes a table in the log that has reached the goal, by which every leader
// splits its batches from there on, and the end of all earlier batches that name another shard.
func (l *leader) progress() protocol.Progress {
	logged := &l.ledger.arrangement
	p := protocol.Progress{Goal: logged.goal.Number, Digest: logged.goal.Digest(), Left: l.rehoming.left(), Rounds: logged.owners.Move}
	if logged.owners.Goal < logged.goal.Number {
		p.Left += max(1, l.rebalancing.left())
	}
	drained := func(shard uint16) bool { return !slices.Contains(logged.goal.Shards, shard) }
	for _, b := range l.ledger.batches {
		if slices.ContainsFunc(b.parts, func(p part) bool { return drained(p.shard) }) {
			p.Left++
		}
	}
	for _, r := range l.runner.runs {
		if r.logged == nil && slices.ContainsFunc(r.participants, func(p *participant) bool { return drained(p.shard) }) {
			p.Left++
		}
	}
	if p.Left == 0 {
		p.Reached = p.Digest
	}
	return p
}
