package coordinator

import (
	"slices"

	"kestrel.example/kestrel/internal/coordinator/window"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/replica/witness/guard"
)

// No witness can bear out what only the leader has, so that is guarded in two ways (package guard).
//
// Whatever can decide an outcome is checked at each use. That is a request's payment, an attempt's standing, a
// participant's account of its shard, the names of batches, a move, and the answers that wait to be sent.
//
// The leader's timers and counters can only hold work up, and are too many to guard one by one. They change only
// while the coordinator runs. So it sums them as it returns to its caller, and checks that sum when it is next called.
// Those that it keeps for each shard and validator have a sum of their own, with a term for each. A call that deals with
// one peer replaces that peer's term, and checks nothing. All terms are checked before each batch, and at each tick.

// enter checks that nothing has changed since [Coordinator.leave].
func (c *Coordinator) enter() {
	c.restingSum.Check(c.sumAtRest())
	c.leader.checkPeers()
}

func (c *Coordinator) leave() {
	c.restingSum = c.sumAtRest()
	c.leader.sealPeers()
}

// A visit is a call that changes the counters of one peer at most.
type visit struct {
	peer   protocol.Node // or the zero value, for none
	before guard.Sum
}

// enterFor is [Coordinator.enter] at a cost that does not depend on the number of peers.
func (c *Coordinator) enterFor(peer protocol.Node) visit {
	c.restingSum.Check(c.sumAtRest())
	return visit{peer, c.leader.sumOfPeer(peer)}
}

func (c *Coordinator) leaveAfter(v visit) {
	if c.leader != nil {
		c.peersSum += c.leader.sumOfPeer(v.peer) - v.before
	}
	c.restingSum = c.sumAtRest()
}

// sumAtRest must take no longer when there is more work in hand.
func (c *Coordinator) sumAtRest() guard.Sum {
	l := c.leader
	if l == nil {
		return 0
	}
	sum := guard.Shallow(l).And(guard.Sum(c.term)).And(c.ledger.record.Sum()).And(l.intake.queue.Sum())
	// The lists of audits are short, and a change waits only for the next step.
	sum = sum.And(guard.Items(l.auditing.shards)).And(guard.Items(l.auditing.queue)).And(guard.Items(l.auditing.questions))
	if change := l.proposer.next.change; change != nil {
		sum = sum.And(guard.Deep(change))
	}
	for _, g := range l.rebalancing.activeMoves {
		sum = sum.And(guard.Shallow(g))
	}
	return sum
}

func (l *leader) checkPeers() {
	if l != nil {
		l.peersSum.Check(l.sumOfPeers())
	}
}

func (l *leader) sealPeers() {
	if l != nil {
		l.peersSum = l.sumOfPeers()
	}
}

func (l *leader) sumOfPeers() guard.Sum {
	sum := l.intake.queue.SumOf(^window.Paths(0))
	for shard := range l.links.byShard {
		sum += guard.Term(l.links.byShard, shard)
	}
	for w := range l.intake.arrivals.byValidator {
		sum += guard.Term(l.intake.arrivals.byValidator, w)
	}
	return sum
}

func (l *leader) sumOfPeer(peer protocol.Node) guard.Sum {
	switch {
	case l == nil:
	case peer.Role == protocol.Shard:
		return l.intake.queue.SumOf(window.Shard(peer.Group)) + guard.Term(l.links.byShard, int(peer.Group))
	case peer.Role == protocol.Validator:
		return guard.Term(l.intake.arrivals.byValidator, int(waiterOf(peer)))
	}
	return 0
}

// checkSettings checks what changes rarely or never, and what a leader copies into its entries and orders.
func (c *common) checkSettings() {
	c.configSum.Check(guard.Shallow(&c.Config))
	c.topologySum.Check(guard.Deep(c.topology))
	c.ledger.arrangementSum.Check(guard.Deep(&c.ledger.arrangement))
	c.ledger.countersSum.Check(c.ledger.sumCounters())
}

func (l *ledger) sumCounters() guard.Sum {
	return guard.Sum(l.time).And(guard.Sum(l.audits)).And(guard.Sum(l.termsSkipped)).And(guard.Sum(l.tailsFrom))
}

// A wrong guess at an owner usually costs a retry. But a batch that names a shard which does not exist could never finish.

func (l *links) sealLocator() {
	l.checkSettings() // from which the guesses come
	l.locatorSum = guard.Items(l.locator.Shards)
	if told := l.guessedOwners.Load(); told == nil || !slices.Equal(told.Shards, l.locator.Shards) {
		l.guessedOwners.Store(&protocol.Owners{Shards: l.locator.Shards})
	}
}

func (l *links) checkLocator() { l.locatorSum.Check(guard.Items(l.locator.Shards)) }

// A request has two sums, so that its hashes are read only when they are needed.

func (req *request) seal() {
	req.refSum, req.restSum = req.swap.Ref.Checksum(), req.swap.ChecksumOfRest()
}

func (req *request) checkRef() { guard.Check(req.refSum == req.swap.Ref.Checksum()) }

func (req *request) check() {
	req.checkRef()
	guard.Check(req.restSum == req.swap.ChecksumOfRest())
}

func (r *run) seal() { r.sum = guard.Shallow(&r.head) }

func (r *run) check() { r.sum.Check(guard.Shallow(&r.head)) }

func (p *participant) seal() { p.sum = guard.Deep(&p.account) }

func (p *participant) check() { p.sum.Check(guard.Deep(&p.account)) }

// The replicas compare their ledgers only once a second, and a leader acts on a batch sooner than that.

func (b *batch) seal() {
	b.admitSum, b.fatesSum = guard.Deep(&b.admit), 0
	for i, f := range b.fates {
		b.fatesSum += f.sumAt(uint32(i))
	}
}

func (b *batch) check() {
	var fates guard.Sum
	open := 0
	for i, f := range b.fates {
		if fates += f.sumAt(uint32(i)); f.verdict == undecided {
			open++
		}
	}
	guard.Check(b.admitSum == guard.Deep(&b.admit) && b.fatesSum == fates && b.open == open)
}

// sumAt returns a fate's term in the sum of a batch's fates, which is kept up as they are decided.
func (f fate) sumAt(attempt uint32) guard.Sum {
	return guard.Sum(attempt + 1).And(guard.Sum(f.verdict)).And(guard.Sum(f.number)).And(0)
}

func (w *waiting) seal() { w.sum = guard.Deep(&w.swap) }

func (w *waiting) check() { w.sum.Check(guard.Deep(&w.swap)) }
