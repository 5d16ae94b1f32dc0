package gateway

import (
	"cmp"
	"hash/maphash"
	"math"
	"slices"
	"time"

	"kestrel.example/kestrel/money"
)

// payerLeaves is how much of a ration a payer must leave, for each coin that it has lately added itself. So one
// payer can take three quarters of a full ration at once. It can take all that comes in each day, and then leaves a third.
const payerLeaves = 1.0 / 3

// A payerSlot stands for an owner, of which a validator keeps no more than this. Its size bounds a ration's memory.
type payerSlot uint16

var payerSeed = maphash.MakeSeed()

func slotOf(owner money.Owner) payerSlot { return payerSlot(maphash.Comparable(payerSeed, owner)) }

// payerOf goes by the largest input of a payment that has been checked.
func payerOf(p *money.Payment) payerSlot {
	largest := slices.MaxFunc(p.Inputs, func(a, b money.Coin) int { return cmp.Compare(a.Value, b.Value) })
	return slotOf(largest.Owner)
}

// payers counts the coins that each has added, and forgets them over about a day.
type payers map[payerSlot]rationUse

func (all payers) used(p payerSlot, now time.Time) float64 {
	return all[p].Coins * math.Exp(-max(now.Sub(all[p].At), 0).Hours()/24)
}

func (all payers) add(p payerSlot, coins int, now time.Time) {
	all[p] = rationUse{all.used(p, now) + float64(coins), now}
}

func (all payers) giveBack(p payerSlot, coins int) {
	all[p] = rationUse{max(all[p].Coins-float64(coins), 0), all[p].At}
}
