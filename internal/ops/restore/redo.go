// Package restore founds a cluster from a backup. It starts from an audit's cut, and redoes whole payments.
//
// Its invariants:
//
//   - A payment is applied only if it balances, all its inputs exist, and none of its outputs does. There is no exception,
//     whatever the logs or the claims say, and that is why money cannot double (redo.go). The coins are then added up again.
//   - A payment is proven if the logs show that it was confirmed, or could have been answered so (join.go).
//   - Anyone can sign a payment afterwards. So a claim that nothing proves only fills a gap, and displaces no proven payment (screen.go).
//   - A log counts as complete only if its retired replicas could have elected a leader (survivors.go).
//   - Nothing is built while any old group could have a majority (fence.go), and of one ledger only one build is ever fetched (register.go).
//
// The work is a pipeline, whose memory does not grow with the length of the logs. Each group's state machine replays its log on
// a goroutine of its own (replay.go). One more pairs each batch with its shards' parts, many put the payments together
// and check their sums (join.go), one applies them in a fixed order (redo.go), and one for each home stores the outcomes (home.go).
package restore

import (
	"slices"

	"kestrel.example/kestrel/internal/base/table"
	"kestrel.example/kestrel/internal/coordinator"
	"kestrel.example/kestrel/internal/ops/coinkey"
	"kestrel.example/kestrel/internal/protocol"
)

// A Verdict is what has become of a payment or a claim.
type Verdict string

// The verdicts of the redo. Those of screening are in screen.go.
const (
	Redone       Verdict = "redone"
	LacksAShare  Verdict = "a shard's log lacks its share, and nobody has claimed it"
	Unbalanced   Verdict = "it does not balance"
	Unchecked    Verdict = "its order is not the issuer's, or has been counted"
	LacksAnInput Verdict = "an input does not exist"
	OutputExists Verdict = "an output exists already"
)

// A payment is one that may be redone.
type payment struct {
	protocol.Ref
	hashes  []protocol.Hash // its inputs, and then its outputs
	ins     int
	order   *coordinator.Order
	home    uint16
	waited  bool // it was not applied at once
	verdict Verdict
}

func (p *payment) inputs() []protocol.Hash  { return p.hashes[:p.ins] }
func (p *payment) outputs() []protocol.Hash { return p.hashes[p.ins:] }

func (p *payment) orderBytes() []byte {
	if p.order == nil {
		return nil
	}
	return p.order.Bytes
}

// check returns why a payment whose hashes have some values could never be applied, if so.
// The authority coin is worth nothing, so such coins are counted too.
func (p *payment) check(values []uint64) Verdict {
	var in, out protocol.Tally
	if p.order != nil {
		if p.order.Err != nil {
			return Unchecked
		}
		in.Value, out.Value = p.order.Change.Minted, p.order.Change.Redeemed
	}
	addUp(&in, values[:p.ins])
	addUp(&out, values[p.ins:])
	if p.ins == 0 || in.Unreadable+out.Unreadable > 0 || in.Worthless != out.Worthless || in.Value != out.Value {
		return Unbalanced
	}
	return ""
}

func addUp(t *protocol.Tally, values []uint64) {
	for _, value := range values {
		switch value {
		case coinkey.Unreadable:
			t.Unreadable++
		case 0:
			t.Worthless++
		default:
			t.Value = t.Value.Plus(protocol.Sum{Lo: value})
		}
	}
}

// A redoer applies payments to the coins.
type redoer struct {
	coins   *table.Table[protocol.Hash]
	counted map[protocol.Tag]bool // orders
	// waiting has each payment that lacks an input, under that input. So a chain takes linear time in any order.
	waiting map[protocol.Hash][]*payment
	ready   []*payment
	redone  func(*payment)
}

// redo applies a payment that has passed its check, if it can, and then all that were waiting for it.
func (r *redoer) redo(first *payment) {
	for r.ready = append(r.ready, first); len(r.ready) > 0; {
		p := r.ready[len(r.ready)-1]
		r.ready = r.ready[:len(r.ready)-1]
		var missing *protocol.Hash
		if p.verdict, missing = r.apply(p); missing != nil {
			r.waiting[*missing] = append(r.waiting[*missing], p)
		}
		if p.verdict != Redone {
			continue
		}
		r.redone(p)
		for i := p.ins; i < len(p.hashes) && len(r.waiting) > 0; i++ {
			if children, found := r.waiting[p.hashes[i]]; found {
				slices.Reverse(children) // so that of rivals the first to come is applied
				r.ready = append(r.ready, children...)
				delete(r.waiting, p.hashes[i])
			}
		}
	}
}

// apply swaps a payment's hashes, or else changes nothing. It takes them one at a time, so that one which is listed twice fails.
func (r *redoer) apply(p *payment) (_ Verdict, missing *protocol.Hash) {
	if p.order != nil && r.counted[p.Tag] {
		return Unchecked, nil
	}
	inputs, outputs := p.inputs(), p.outputs()
	for i := range inputs {
		if _, removed := r.coins.Remove(&inputs[i]); !removed {
			r.undo(inputs[:i], nil)
			return LacksAnInput, &inputs[i]
		}
	}
	for i := range outputs {
		if _, added := r.coins.Add(&outputs[i]); !added {
			r.undo(inputs, outputs[:i])
			return OutputExists, nil
		}
	}
	if p.order != nil {
		r.counted[p.Tag] = true
	}
	return Redone, nil
}

func (r *redoer) undo(removed, added []protocol.Hash) {
	for i := range added {
		r.coins.Remove(&added[i])
	}
	for i := range removed {
		r.coins.Add(&removed[i])
	}
}
