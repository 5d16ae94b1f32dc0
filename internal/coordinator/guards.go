package coordinator

import (
	"encoding/binary"
	"math/bits"
	"slices"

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

// enter checks that nothing has changed since [Coordinator.leave].
func (c *Coordinator) enter() { c.restingSum.Check(c.sumAtRest()) }

func (c *Coordinator) leave() { c.restingSum = c.sumAtRest() }

// sumAtRest must take no longer when there is more work in hand.
func (c *Coordinator) sumAtRest() guard.Sum {
	l := c.leader
	if l == nil {
		return 0
	}
	sum := guard.Shallow(l).And(guard.Sum(c.term)).And(c.ledger.record.Sum()).And(l.intake.queueSum())
	sum = sum.And(guard.Items(l.links.byShard)).And(guard.Items(l.auditing.shards)).And(guard.Items(l.intake.arrivals.byValidator))
	// The lists of audits are short, and a change waits only for the next step.
	sum = sum.And(guard.Items(l.auditing.queue)).And(guard.Items(l.auditing.questions))
	sum = sum.And(guard.Deep(l.proposer.next.change))
	for _, g := range l.rebalancing.activeMoves {
		sum = sum.And(guard.Shallow(g))
	}
	return sum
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

func (req *request) seal() { req.refSum, req.restSum = sumOfRef(&req.swap.Ref), sumOfRest(&req.swap) }

func (req *request) checkRef() { req.refSum.Check(sumOfRef(&req.swap.Ref)) }

func (req *request) check() {
	req.checkRef()
	req.restSum.Check(sumOfRest(&req.swap))
}

func sumOfRef(ref *protocol.Ref) guard.Sum {
	return stir(stir(guard.Sum(ref.Expiry), (*[16]byte)(&ref.Tag)), (*[16]byte)(&ref.Tail))
}

func sumOfReply(r *protocol.Reply) guard.Sum {
	return stir(stir(guard.Sum(r.Answer), (*[16]byte)(&r.Tag)), (*[16]byte)(&r.Tail))
}

func sumOfRest(s *protocol.Swap) guard.Sum {
	sum := guard.Sum(len(s.Inputs))
	for _, hashes := range [...][]protocol.Hash{s.Inputs, s.Outputs} {
		for i := range hashes {
			sum = stir(stir(sum, (*[16]byte)(hashes[i][:16])), (*[16]byte)(hashes[i][16:]))
		}
	}
	if s.Issuing() {
		return sum.And(guard.Items(s.Order))
	}
	return sum
}

// stir adds 16 bytes to a sum with one multiplication. For so few, a call of [guard.Items] takes several times as long.
func stir(sum guard.Sum, b *[16]byte) guard.Sum {
	hi, lo := bits.Mul64(binary.LittleEndian.Uint64(b[:8])^0x9e3779b97f4a7c15, binary.LittleEndian.Uint64(b[8:])^0xc2b2ae3d27d4eb4f^uint64(sum))
	return guard.Sum(hi ^ lo)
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
