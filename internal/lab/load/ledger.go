package load

import (
	"math/rand/v2"

	"kestrel.example/kestrel/internal/lab/fund"
	"kestrel.example/kestrel/money"
)

const (
	purseCoins = 3

	// A merchant sweeps its till at a number of coins that falls with its rank, so
	// that the least popular don't hoard for hours: the busiest hundred at the most.
	mostSwept, leastSwept = 500, 10
	busiestMerchants      = 100
)

// A held coin is a [money.Coin] without its owner. Like a purse it has no pointer,
// so the garbage collector never reads the ledger.
type held struct {
	payment money.ID
	value   uint64
	index   uint16
}

func hold(coin money.Coin) held { return held{coin.Payment, coin.Value, coin.Index} }

func (h *held) coin(holder *fund.Holder) money.Coin {
	return money.Coin{Payment: h.payment, Index: h.index, Output: output(holder, h.value)}
}

func output(holder *fund.Holder, value uint64) money.Output {
	return money.Output{KeyVersion: money.FirstKeyVersion, Owner: holder.Key.Owner(), Value: value}
}

// A purse is the coins that a wallet will spend in its next purchase.
type purse struct {
	holder fund.Holder
	count  int32
	coins  [purseCoins]held
}

func purseOf(holder fund.Holder, coin held) purse {
	return purse{holder, 1, [purseCoins]held{coin}}
}

func (p *purse) add(coin held) {
	p.coins[p.count] = coin
	p.count++
}

func (p *purse) value() (sum uint64) {
	for _, coin := range p.coins[:p.count] {
		sum += coin.value
	}
	return sum
}

// A ledger holds the coins that one lane may spend. Each is unspent for certain:
// a coin leaves when it is put in a payment, and enters when its own is confirmed.
//
// Untouched coins stay in the supply, which derives them when asked. They are drawn
// at a pace that makes them last the run, and the rest of the time the ledger spends
// what it has been paid. When it is full it forgets coins, which stay unspent.
type ledger struct {
	random     *rand.Rand
	supply     *supply
	freshShare float64 // of purses that come from the supply
	leastIdle  int     // below this, all do

	fresh []purse
	idle  []purse // never grows beyond its capacity
	eager []purse // change to be spent again at once

	tills     map[uint32][]held // by merchant
	sweepable []uint32
	firstTill uint32 // the number of the most popular merchant
}

// take removes a purse, unless every coin is in flight or lost.
func (l *ledger) take() (purse, bool) {
	if len(l.eager) > 0 {
		return pop(&l.eager), true
	}
	if len(l.idle) <= l.leastIdle || l.random.Float64() < l.freshShare {
		if len(l.fresh) == 0 {
			l.fresh = l.supply.draw(l.fresh)
		}
		if len(l.fresh) > 0 {
			return pop(&l.fresh), true
		}
	}
	if len(l.idle) == 0 {
		return purse{}, false
	}
	slot := l.random.IntN(len(l.idle))
	taken := l.idle[slot]
	l.idle[slot] = l.idle[len(l.idle)-1]
	pop(&l.idle)
	return taken, true
}

// takeSingles fills purses with one coin each, or takes nothing.
func (l *ledger) takeSingles(purses []purse) bool {
	var rests [purseCoins]purse
	for i := range purses {
		taken, ok := l.take()
		if !ok {
			l.put(purses[:i]...)
			l.put(rests[:]...)
			return false
		}
		taken.count--
		purses[i], rests[i] = purseOf(taken.holder, taken.coins[taken.count]), taken
	}
	l.put(rests[:]...) // only now, so that one wallet is not drawn twice
	return true
}

func (l *ledger) put(purses ...purse) {
	for i := range purses {
		switch {
		case purses[i].count == 0:
		case len(l.idle) < cap(l.idle):
			l.idle = append(l.idle, purses[i])
		default:
			l.idle[l.random.IntN(len(l.idle))] = purses[i]
		}
	}
}

// A credit is an output, and where the ledger is to keep it.
type credit struct {
	to    fund.Holder
	value uint64
	slot  int // of an idle purse that had this holder, or one of the places below
}

const (
	inNewPurse = -1 - iota
	inEagerPurse
	inTill
	notKept
)

// someWallet returns a credit for a wallet that the ledger knows, or else for payer.
func (l *ledger) someWallet(payer *fund.Holder, value uint64) credit {
	if len(l.idle) == 0 {
		return credit{*payer, value, inNewPurse}
	}
	slot := l.random.IntN(len(l.idle))
	return credit{l.idle[slot].holder, value, slot}
}

// receive enters the outputs of a confirmed payment.
func (l *ledger) receive(id money.ID, credits []credit) {
	for i := range credits {
		c := &credits[i]
		coin := held{id, c.value, uint16(i)}
		switch {
		case c.slot == notKept:
		case c.slot == inTill:
			l.ringUp(c.to.Number, coin)
		case c.slot == inEagerPurse:
			l.eager = append(l.eager, purseOf(c.to, coin))
		case l.hasRoom(c):
			l.idle[c.slot].add(coin)
		default:
			l.put(purseOf(c.to, coin))
		}
	}
}

func (l *ledger) hasRoom(c *credit) bool {
	return c.slot >= 0 && c.slot < len(l.idle) &&
		l.idle[c.slot].holder.Number == c.to.Number && l.idle[c.slot].count < purseCoins
}

func (l *ledger) ringUp(merchant uint32, coin held) {
	till := append(l.tills[merchant], coin)
	l.tills[merchant] = till
	if len(till) == l.sweepAt(merchant) {
		l.sweepable = append(l.sweepable, merchant)
	}
}

func (l *ledger) sweepAt(merchant uint32) int {
	rank := int(merchant-l.firstTill) + 1
	return min(max(mostSwept*busiestMerchants/rank, leastSwept), mostSwept)
}

// takeTill removes the coins of a sweep. They are good until the next receive.
func (l *ledger) takeTill() (merchant uint32, coins []held) {
	merchant = pop(&l.sweepable)
	till := l.tills[merchant]
	left := max(len(till)-mostSwept, 0)
	l.tills[merchant] = till[:left]
	if left >= l.sweepAt(merchant) {
		l.sweepable = append(l.sweepable, merchant)
	}
	return merchant, till[left:]
}

func pop[T any](stack *[]T) T {
	last := len(*stack) - 1
	top := (*stack)[last]
	*stack = (*stack)[:last]
	return top
}
