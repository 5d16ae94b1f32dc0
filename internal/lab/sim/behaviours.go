package sim

import (
	"slices"
	"time"
)

// behaviours are the things that clients do. Each run draws its own mix of them.
var behaviours = []func(*clients){
	(*clients).pay, (*clients).pay, (*clients).payInBurst, (*clients).payInChain, (*clients).payTooSoon,
	(*clients).payEverywhere, (*clients).payAndWalkAway, (*clients).payNearExpiry, (*clients).payEarly,
	(*clients).race, (*clients).raceOverSeveral, (*clients).spendAnyCoin, (*clients).payBadly,
	(*clients).mintAnew, (*clients).mintOnOldAuthority, (*clients).redeemSome,
	(*clients).repeatOld, (*clients).askAboutAny, (*clients).watch, (*clients).lookAtAny, (*clients).auditOnce,
	(*clients).auditAmidIssuing,
}

func (c *clients) ordinary() *payment { return c.transfer(c.take(c.fewOrMany())...) }

func (c *clients) pay() { c.press(c.ordinary(), nil) }

func (c *clients) payInBurst() {
	for range 2 + c.Rand.IntN(10) {
		c.pay()
	}
}

// payInChain spends an output the moment that it is confirmed, which is before
// its shard has heard so.
func (c *clients) payInChain() {
	p := c.ordinary()
	c.press(p, func() { c.press(c.transfer(pick(c.Rand, p.outputs...)), nil) })
}

// payTooSoon spends an output without waiting to hear whether it was made.
func (c *clients) payTooSoon() {
	p := c.ordinary()
	c.press(p, nil)
	c.soon(func() { c.press(c.transfer(pick(c.Rand, p.outputs...)), nil) })
}

func (c *clients) payEverywhere() {
	p := c.ordinary()
	c.press(p, nil)
	for range 1 + c.Rand.IntN(5) {
		c.soon(func() { c.submit(p, c.anyValidator()) })
	}
}

// payAndWalkAway sends a payment once, so that only the cluster can finish it.
func (c *clients) payAndWalkAway() {
	p := c.ordinary()
	c.track(p)
	c.submit(p, c.anyValidator())
	c.history.GaveUp(p.id)
	p.abandoned = true
}

func (c *clients) payNearExpiry() {
	p := c.timedTransfer(-time.Second, 1500*time.Millisecond, c.take(1)...)
	c.press(p, nil)
	for range 3 {
		c.After(c.Between(0, 2*time.Second), func() { c.inquire(p) })
	}
}

func (c *clients) payEarly() {
	c.press(c.timedTransfer(c.plan.window, c.plan.window+2*time.Second, c.take(1)...), nil)
}

func (c *clients) race() {
	prize := c.take(1)
	for range 2 + c.Rand.IntN(5) {
		c.soon(func() { c.press(c.transfer(prize...), nil) })
	}
}

// raceOverSeveral starts rivals that each need some of the same coins, so that
// each may lock one that another needs.
func (c *clients) raceOverSeveral() {
	prizes := c.take(2 + c.Rand.IntN(3))
	for range 2 + c.Rand.IntN(4) {
		wanted := shuffled(c.Rand, prizes)[:min(len(prizes), 2+c.Rand.IntN(2))]
		c.soon(func() { c.press(c.transfer(wanted...), nil) })
	}
}

// spendAnyCoin is mostly a double spend, which must let go of the good coin beside it.
func (c *clients) spendAnyCoin() {
	c.press(c.transfer(slices.Compact(append(c.take(1), c.anyCoin()))...), nil)
}

func (c *clients) payBadly() { c.press(c.invalid(c.anyCoin()), nil) }

func (c *clients) mintAnew() { c.press(c.mint(c.authorities[len(c.authorities)-1]), nil) }

func (c *clients) mintOnOldAuthority() { c.press(c.mint(pick(c.Rand, c.authorities...)), nil) }

func (c *clients) redeemSome() { c.press(c.redeem(c.take(c.fewOrMany())...), nil) }

// repeatOld replays any payment, mints and the long expired among them.
func (c *clients) repeatOld() {
	if len(c.payments) > 0 {
		if p := pick(c.Rand, c.payments...); !p.abandoned {
			c.submit(p, c.anyValidator())
		}
	}
}

func (c *clients) askAboutAny() {
	if len(c.payments) > 0 {
		c.ask(pick(c.Rand, c.payments...), c.anyValidator())
	}
}

// watch looks at a payment's coins while it is being settled, and right after.
func (c *clients) watch() {
	p := c.ordinary()
	look := func() { c.look(slices.Concat(p.inputs, p.outputs), c.anyValidator()) }
	c.press(p, look)
	c.soon(look)
	c.soon(look)
}

func (c *clients) lookAtAny() { c.look([]*coin{pick(c.Rand, c.coins...)}, c.anyValidator()) }

func (c *clients) auditOnce() { c.audit(c.anyValidator(), func() {}) }

// auditAmidIssuing puts payments that change the supply on both sides of a cut.
func (c *clients) auditAmidIssuing() {
	c.soon(c.auditOnce)
	c.soon(c.mintAnew)
	c.soon(c.redeemSome)
	c.soon(c.redeemSome)
}

// soon runs f at once, or within a few round trips, unless the clients have stopped by then.
func (c *clients) soon(f func()) {
	c.After(c.Between(0, pick(c.Rand, 0, 20*time.Millisecond, 200*time.Millisecond)), func() {
		if !c.stopped {
			f()
		}
	})
}
