package coordinator

import (
	"bytes"
	"cmp"
	"log/slog"
	"slices"

	"kestrel.example/kestrel/internal/coordinator/outcome"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/protocol/release"
	"kestrel.example/kestrel/internal/protocol/wire"
	"kestrel.example/kestrel/internal/replica/witness/guard"
)

// Buckets of outcomes are sealed in order, and a payment in doubt keeps its own open. So while a shard is away, no outcome
// leaves memory. Before that is full, the leader has the buckets sealed regardless. The payments that were in doubt then have
// late outcomes, which the ledger keeps itself. A sealed bucket that lacks a payment therefore does not show that it expired.

// stored says where a payment's outcome is, and is the same on every replica. All answers, proofs and restores go by it.
// It is OnDisk only if a complete bucket has the last word, so that a payment which is not in there has expired.
func (l *ledger) stored(ref protocol.Ref) (protocol.Answer, outcome.Where) {
	answer, where := l.outcomes.Get(ref)
	if where == outcome.Pruned || ref.Expiry >= l.outcomes.SealedBefore() {
		return answer, where
	}
	switch late := l.late.get(ref); {
	case late != 0:
		return late, outcome.Found
	case l.inDoubt(ref):
		return 0, outcome.Missing
	case l.outcomes.Complete(ref):
		return 0, outcome.OnDisk
	}
	return answer, where
}

// inDoubt reports whether a payment is admitted, and has no outcome.
func (l *ledger) inDoubt(ref protocol.Ref) bool {
	p, admitted := l.admitted.Get(ref.Tag.Key())
	return admitted && p.expiry == ref.Expiry && p.tail.Fits(ref.Tail)
}

// store gives some payments one outcome. It overwrites their list.
func (l *ledger) store(refs []protocol.Ref, answer protocol.Answer) {
	var late []lateOutcome
	sealed := l.outcomes.SealedBefore()
	l.outcomes.PutAll(slices.DeleteFunc(refs, func(ref protocol.Ref) bool {
		if ref.Expiry < sealed {
			late = append(late, newLateOutcome(ref, answer))
		}
		return ref.Expiry < sealed
	}), answer)
	if len(late) > 0 {
		guard.Check(l.record.Level() >= release.Guards) // or no checkpoint would hold them
		l.late.add(late)
	}
}

// watchSealing keeps a stall of hours from filling every replica's memory.
func (in *intake) watchSealing() {
	l, was := &in.ledger, in.cannotSeal
	full := l.sealLagSeconds > in.Limits.WindowSeconds && l.outcomes.Live() > in.Limits.UnsealedOutcomes
	mayBeLate := l.record.Level() >= release.Guards && len(l.late.sorted)+l.admitted.Len() <= in.Limits.LateOutcomes
	if full && mayBeLate {
		in.proposer.next.sealsAll = true
	}
	if in.cannotSeal = full && !mayBeLate; in.cannotSeal && !was {
		in.Log.Error("refusing all new payments: outcomes cannot leave memory until the stalled shards return", slog.Any("shards", in.links.stalled))
	}
}

// lateOutcomes are those that came after their buckets were sealed.
//
// No witness bears out that a payment is not among them. So a search checks the length of the list, and the outcomes on either side of its place.
type lateOutcomes struct {
	sorted []lateOutcome // by expiry, and then by tag
	length int
}

type lateOutcome struct {
	protocol.Ref
	answer protocol.Answer
	sum    guard.Sum
}

func newLateOutcome(ref protocol.Ref, answer protocol.Answer) lateOutcome {
	return lateOutcome{ref, answer, guard.Shallow(&ref).And(guard.Sum(answer))}
}

func (o lateOutcome) check() { guard.Check(o == newLateOutcome(o.Ref, o.answer)) }

func (o lateOutcome) compare(ref protocol.Ref) int {
	return cmp.Or(cmp.Compare(o.Expiry, ref.Expiry), bytes.Compare(o.Tag[:], ref.Tag[:]))
}

// find returns a payment's place in the list, and whether it is there.
func (l *lateOutcomes) find(ref protocol.Ref) (at int, found bool) {
	guard.Check(l.length == len(l.sorted))
	at, found = slices.BinarySearchFunc(l.sorted, ref, lateOutcome.compare)
	for _, neighbour := range l.sorted[max(at-1, 0):min(at+1, l.length)] {
		neighbour.check()
	}
	return at, found
}

// get returns a payment's outcome, or zero.
func (l *lateOutcomes) get(ref protocol.Ref) protocol.Answer {
	if at, found := l.find(ref); found && l.sorted[at].Tail.Fits(ref.Tail) {
		return l.sorted[at].answer
	}
	return 0
}

// add merges from the end, since a shard's return adds to the same stretch many times.
func (l *lateOutcomes) add(more []lateOutcome) {
	guard.Check(l.length == len(l.sorted))
	slices.SortFunc(more, func(a, b lateOutcome) int { return a.compare(b.Ref) })
	old := l.length
	l.sorted, l.length = append(l.sorted, more...), old+len(more)
	for left := len(more); left > 0; {
		if old > 0 && l.sorted[old-1].compare(more[left-1].Ref) > 0 {
			l.sorted[old+left-1], old = l.sorted[old-1], old-1
		} else {
			l.sorted[old+left-1], left = more[left-1], left-1
		}
	}
}

func (l *lateOutcomes) pruneBefore(expiry int64) {
	at, _ := l.find(protocol.Ref{Expiry: expiry})
	l.sorted, l.length = slices.Delete(l.sorted, 0, at), l.length-at
}

func (l *lateOutcomes) code(c *wire.Codec) {
	if !c.Since(release.Guards) {
		return
	}
	var previous int64
	wire.Slice(c, &l.sorted, len(protocol.Tag{}), func(o *lateOutcome, c *wire.Codec) {
		step := o.Expiry - previous
		c.Fixed(o.Tag[:])
		o.Tail.Code(c)
		wire.Number(c, &step)
		wire.UpTo(c, &o.answer, protocol.InputAbsent)
		if previous += step; c.Reading() {
			*o = newLateOutcome(protocol.Ref{Tag: o.Tag, Tail: o.Tail, Expiry: previous}, o.answer)
		}
	})
	if c.Reading() {
		l.length = len(l.sorted)
	}
}
