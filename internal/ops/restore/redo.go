// Package restore works out a ledger from a backup: it starts from an audit's cut, and redoes whole payments.
//
// Its invariants:
//
//   - A payment is applied only if it balances, all its inputs exist, and none of its outputs does. There is no exception, whatever
//     the logs or the claims say, and that is why money cannot double (redo.go).
//   - A payment is proven if the logs show that it was confirmed, or that it could have been answered so (join.go).
//   - Anyone can sign a payment afterwards. So a claim that nothing proves only fills a gap, and displaces no proven payment (screen.go).
package restore

import (
	"fmt"
	"slices"

	"kestrel.example/kestrel/internal/base/table"
	"kestrel.example/kestrel/internal/ops/coinkey"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/shard"
)

// A Verdict is what has become of a payment or a claim.
type Verdict string

// The verdicts of the redo. Those of screening are in screen.go.
const (
	Redone       Verdict = "redone"
	Unbalanced   Verdict = "it does not balance"
	Unchecked    Verdict = "its order is not the issuer's, or has been counted"
	LacksAnInput Verdict = "an input does not exist"
	OutputExists Verdict = "an output exists already"
)

// A payment is one that may be redone.
type payment struct {
	protocol.Swap
	// change is what its order mints or redeems, once its home has checked that.
	change  *protocol.Supply
	verdict Verdict
}

// A ledger is the coins and the supply.
type ledger struct {
	coins            *table.Table[protocol.Hash]
	minted, redeemed protocol.Sum
	hasher           *coinkey.Hasher
	counted          map[protocol.Tag]bool // orders
}

func newLedger(partBits int, keys *coinkey.Keys) *ledger {
	return &ledger{coins: table.New[protocol.Hash](table.Options{PartBits: partBits, GrowthPercent: 12}), hasher: keys.NewHasher(), counted: map[protocol.Tag]bool{}}
}

// addCut adds a range's coins. A swap that was undone after the marker has its hashes twice in Plus, and once in Minus.
func (l *ledger) addCut(cut shard.CutRange) error {
	left := map[protocol.Hash]int{}
	for h := range slices.Chunk(cut.Minus, protocol.HashBytes) {
		left[protocol.Hash(h)]++
	}
	for bytes := range slices.Chunk(cut.Plus, protocol.HashBytes) {
		h := protocol.Hash(bytes)
		if left[h] > 1 {
			left[h]--
		} else if left[h] == 1 {
			delete(left, h)
		} else if _, added := l.coins.Add(&h); !added {
			return fmt.Errorf("range %d of the cut has a coin twice", cut.Range)
		}
	}
	if len(left) > 0 {
		return fmt.Errorf("range %d of the cut leaves out a coin that it does not have", cut.Range)
	}
	return nil
}

// redo applies payments, in any order, until no more can be. One that lacks an input waits for that coin, so a chain takes linear time.
func (l *ledger) redo(payments []*payment) {
	waiting := map[protocol.Hash][]*payment{}
	var ready []*payment
	for _, first := range payments {
		if first.verdict = l.check(first); first.verdict != "" {
			continue
		}
		for ready = append(ready, first); len(ready) > 0; {
			p := ready[len(ready)-1]
			ready = ready[:len(ready)-1]
			var missing *protocol.Hash
			if p.verdict, missing = l.apply(p); missing != nil {
				waiting[*missing] = append(waiting[*missing], p)
			}
			for i := 0; i < len(p.Outputs) && p.verdict == Redone && len(waiting) > 0; i++ {
				ready = append(ready, waiting[p.Outputs[i]]...)
				delete(waiting, p.Outputs[i])
			}
		}
	}
}

// check returns why a payment could never be applied, if so. The authority coin is worth nothing, so it is counted.
func (l *ledger) check(p *payment) Verdict {
	var change protocol.Supply
	if p.change != nil {
		change = *p.change
	} else if p.Order != nil {
		return Unchecked
	}
	in, out := l.hasher.Tally(table.Bytes(p.Inputs)), l.hasher.Tally(table.Bytes(p.Outputs))
	if in.Coins == 0 || in.Unreadable+out.Unreadable > 0 || in.Worthless != out.Worthless || in.Value.Plus(change.Minted) != out.Value.Plus(change.Redeemed) {
		return Unbalanced
	}
	return ""
}

// apply swaps a payment's hashes, or else changes nothing. It takes them one at a time, so that one which is listed twice fails.
func (l *ledger) apply(p *payment) (_ Verdict, missing *protocol.Hash) {
	if p.change != nil && l.counted[p.Tag] {
		return Unchecked, nil
	}
	undo := func(removed, added []protocol.Hash) {
		for i := range added {
			l.coins.Remove(&added[i])
		}
		for i := range removed {
			l.coins.Add(&removed[i])
		}
	}
	for i := range p.Inputs {
		if _, removed := l.coins.Remove(&p.Inputs[i]); !removed {
			undo(p.Inputs[:i], nil)
			return LacksAnInput, &p.Inputs[i]
		}
	}
	for i := range p.Outputs {
		if _, added := l.coins.Add(&p.Outputs[i]); !added {
			undo(p.Inputs, p.Outputs[:i])
			return OutputExists, nil
		}
	}
	if p.change != nil {
		l.counted[p.Tag], l.minted, l.redeemed = true, l.minted.Plus(p.change.Minted), l.redeemed.Plus(p.change.Redeemed)
	}
	return Redone, nil
}

// tally adds up the coins themselves.
func (l *ledger) tally() (total protocol.Tally) {
	for part := range l.coins.Parts() {
		for _, run := range l.coins.Runs(part) {
			total = total.Plus(l.hasher.Tally(table.Bytes(run)))
		}
	}
	return total
}
