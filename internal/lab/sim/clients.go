package sim

import (
	"slices"
	"time"

	"kestrel.example/kestrel/internal/lab/check"
	"kestrel.example/kestrel/internal/lab/world"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/validator/audit"
	"kestrel.example/kestrel/internal/validator/dispatch"
)

const (
	// resendAfter is how long a client waits before it tries the next site.
	resendAfter = 600 * time.Millisecond
	// finalRepeats is how many settled payments are asked about again at the end.
	finalRepeats = 40
)

// The clients talk to the validators and record all that they send and get back.
// They sit right beside every validator, so that no delay blurs the record.
type clients struct {
	*traffic
	behaviours []func(*clients)
	payments   []*payment // all that were sent
	unsettled  int
	stopped    bool
}

func newClients(r *run, t *traffic) *clients {
	r.history.Declare(check.Payment{Kind: check.Existing, Outputs: len(t.coins)})
	return &clients{traffic: t, behaviours: drawMix(r.Rand, behaviours...)}
}

func (c *clients) start() {
	c.every(c.plan.faultTime/time.Duration(c.plan.actions), func() bool {
		c.act(1)
		return !c.stopped
	})
}

// act has the clients do n things, soon.
func (c *clients) act(n int) {
	for range n {
		c.soon(func() { pick(c.Rand, c.behaviours...)(c) })
	}
}

// stop ends new traffic, and asks after the payments that were abandoned.
func (c *clients) stop() {
	c.stopped = true
	for _, p := range c.payments {
		if p.abandoned {
			c.insist(func() bool { return p.outcome != check.TryAgain }, func(v *world.Host) { c.ask(p, v) })
		}
	}
}

func (c *clients) settled() bool { return c.unsettled == 0 }

// probe pays the reserve until that is confirmed, as it must be now.
func (c *clients) probe() (done func() bool) {
	var p *payment
	return func() bool {
		if p == nil || p.outcome == check.Expired {
			p = c.handOn(c.reserve)
			c.press(p, nil)
		}
		return p.outcome != check.TryAgain
	}
}

// finalReads looks up every coin, takes an audit, and repeats some payments.
func (c *clients) finalReads() (done func() bool) {
	unread, audited := slices.Clone(c.coins), false
	began := c.history.Begin()
	duties := []func() bool{
		func() bool {
			unread = slices.DeleteFunc(unread, func(x *coin) bool { return x.readFrom >= began })
			return len(unread) == 0
		},
		func() bool { return audited },
	}
	c.insist(duties[0], func(v *world.Host) { c.look(slices.Clone(unread), v) })
	c.insist(duties[1], func(v *world.Host) { c.audit(v, func() { audited = true }) })
	for _, p := range shuffled(c.Rand, c.payments)[:min(len(c.payments), finalRepeats)] {
		before := p.finalAnswers
		repeated := func() bool { return p.finalAnswers > before }
		duties = append(duties, repeated)
		c.insist(repeated, func(*world.Host) { c.inquire(p) })
	}
	return func() bool { return !slices.ContainsFunc(duties, func(done func() bool) bool { return !done() }) }
}

func (c *clients) anyValidator() *world.Host { return pick(c.Rand, c.cluster.validators...) }

// insist tries one site after another until done holds.
func (c *clients) insist(done func() bool, try func(*world.Host)) {
	var next func(*world.Host)
	next = func(v *world.Host) {
		if !done() {
			try(v)
			c.After(resendAfter, func() { next(c.Host(v.Node.At((v.Node.Site + 1) % protocol.Sites))) })
		}
	}
	next(c.anyValidator())
}

func (c *clients) track(p *payment) {
	c.payments = append(c.payments, p)
	c.unsettled++
}

// press sends a new payment until it is settled, and if it is confirmed runs then.
func (c *clients) press(p *payment, then func()) {
	c.track(p)
	p.confirmed = then
	c.insist(func() bool { return p.outcome != check.TryAgain }, func(v *world.Host) { c.submit(p, v) })
}

// inquire sends a payment again, or asks about it.
func (c *clients) inquire(p *payment) {
	if c.Chance(0.5) {
		c.ask(p, c.anyValidator())
	} else {
		c.submit(p, c.anyValidator())
	}
}

// call makes a request of a validator, which must reply at most once to each
// of its items. Some replies never reach the client.
func call[T any](c *clients, v *world.Host, items int, request func(*dispatch.Dispatcher, func(int, T)), hear func(int, T)) {
	replied := make([]bool, items)
	v.Do(func() {
		request(v.Process().(*dispatch.Dispatcher), func(i int, reply T) {
			if replied[i] {
				c.violate("%s replied twice to one request", v.Node)
			}
			if replied[i] = true; !c.Chance(c.Weather.Loss) {
				hear(i, reply)
			}
		})
	})
}

func (c *clients) submit(p *payment, v *world.Host) {
	c.history.Sent(p.id)
	if p.swap == nil {
		c.hear(p, check.Invalid, c.history.Answered)
		return
	}
	c.tracef("payment %d goes to %s", p.id, v.Node)
	call(c, v, 1,
		func(r *dispatch.Dispatcher, reply func(int, protocol.Answer)) {
			r.Submit([]protocol.Swap{*p.swap}, reply)
		},
		func(_ int, a protocol.Answer) { c.hear(p, c.translate(p, v, a), c.history.Answered) })
}

func (c *clients) ask(p *payment, v *world.Host) {
	if p.swap == nil {
		return
	}
	call(c, v, 1,
		func(r *dispatch.Dispatcher, reply func(int, protocol.Answer)) {
			r.Ask([]protocol.Ref{p.swap.Ref}, reply)
		},
		func(_ int, a protocol.Answer) { c.hear(p, c.translate(p, v, a), c.history.Told) })
}

var answerNames = [...]string{
	protocol.Confirmed: "confirmed", protocol.InputAbsent: "input absent", protocol.Expired: "expired",
	protocol.Pruned: "pruned", protocol.Undecided: "undecided", protocol.TooEarly: "too early",
	protocol.Overloaded: "overloaded", protocol.Unavailable: "unavailable",
	protocol.ShardStalled: "shard stalled", protocol.ShardFull: "shard full",
}

func (c *clients) translate(p *payment, v *world.Host, a protocol.Answer) check.Answer {
	c.tracef("payment %d is %s, says %s", p.id, answerNames[a], v.Node)
	c.reach(answerNames[a])
	c.Mix(uint64(p.id)<<8 | uint64(a))
	if !a.Final() {
		return check.TryAgain
	}
	return [...]check.Answer{protocol.Confirmed: check.Confirmed, protocol.InputAbsent: check.InputAbsent, protocol.Expired: check.Expired}[a]
}

func (c *clients) hear(p *payment, a check.Answer, record func(check.ID, check.Answer)) {
	record(p.id, a)
	if a == check.TryAgain {
		return
	}
	if p.finalAnswers++; p.outcome != check.TryAgain {
		return
	}
	p.outcome = a
	c.unsettled--
	c.learn(p)
	if a == check.Confirmed && p.confirmed != nil {
		c.After(0, func() {
			if !c.stopped {
				p.confirmed()
			}
		})
	}
}

func (c *clients) look(coins []*coin, v *world.Host) {
	states := [...]check.CoinState{protocol.CoinUnspent: check.Unspent, protocol.CoinAbsent: check.Absent}
	hashes, began := make([]protocol.Hash, len(coins)), c.history.Begin()
	for i, x := range coins {
		hashes[i] = x.hash
	}
	call(c, v, len(coins),
		func(r *dispatch.Dispatcher, reply func(int, protocol.CoinState)) { r.Lookup(hashes, reply) },
		func(i int, s protocol.CoinState) {
			x := coins[i]
			c.history.Looked(began, x.name, states[s])
			if s != protocol.CoinUnknown {
				x.readFrom = max(x.readFrom, began)
			}
			if c.Trace != nil {
				c.tracef("%v is in state %d (event %d), says %s", x.name, s, c.history.Begin(), v.Node)
			}
		})
}

// audit takes an audit, and runs then if it gets a result.
func (c *clients) audit(v *world.Host, then func()) {
	type outcome struct {
		audit.Result
		err error
	}
	began := c.history.Begin()
	c.tracef("an audit is asked of %s", v.Node)
	call(c, v, 1,
		func(r *dispatch.Dispatcher, reply func(int, outcome)) {
			r.Audit(func(result audit.Result, err error) { reply(0, outcome{result, err}) })
		},
		func(_ int, o outcome) {
			c.tracef("the audit at %s gave %+v, %v (event %d)", v.Node, o.Result, o.err, c.history.Begin()+1)
			if o.err != nil {
				c.reach("audit failed")
				return
			}
			totals := check.Totals{Unspent: o.Unspent.Value.Lo, Minted: o.Minted.Lo, Redeemed: o.Redeemed.Lo, Coins: o.Unspent.Coins}
			c.history.Audited(began, totals, o.Balanced())
			then()
		})
}
