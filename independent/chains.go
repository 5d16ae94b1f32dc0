package main

import (
	"context"
	"math/rand/v2"
	"sync"
)

// chainWallets is how many wallets spend their change at once. They add about 120 payments a second to the load.
const chainWallets = 8

// A chain is a wallet that spends its change the moment that it is confirmed.
type chain struct {
	load *load
	rng  *rand.Rand
}

func (c chain) run(ctx context.Context) {
	l := c.load
	var change []coin
	for ctx.Err() == nil {
		coins := l.take(c.rng, 2-len(change))
		if coins == nil {
			sleep(ctx, gatherFor)
			continue
		}
		change = c.link(append(change, coins...))
	}
	l.put(change...)
}

// link spends the coins, one time in three with two rivals, and returns the change as soon as there is a winner.
func (c chain) link(coins []coin) []coin {
	t := turn{c.load, c.rng, now()}
	class, count := ordinary, 1
	if t.rng.IntN(3) == 0 {
		class, count = rival, 3
	}
	winners := make(chan *payment, count)
	var all sync.WaitGroup
	for range count {
		p := t.prepare(class, t.due, t.transfer(t.rng, coins, 2))
		payee := c.payee(p)
		all.Go(func() {
			reason := t.settle(p)
			t.running.Go(func() { payee(reason) })
			if t.keep(p); reason == settled {
				winners <- p
			}
		})
	}
	t.running.Go(func() {
		all.Wait()
		close(winners)
	})
	if p, won := <-winners; won {
		t.confirmed.Add(1)
		return p.outputs[1:]
	}
	t.put(coins...)
	return nil
}

// payee returns what the owner of a payment's first output does once the payment has its answer.
// One payee in three does not wait for that, and spends the coin while it may be staged and yet be undone.
func (c chain) payee(p *payment) func(reason string) {
	t := turn{c.load, c.rng, now()}
	spent := make(chan bool, 1)
	if t.rng.IntN(3) == 0 {
		d, delay := t.transfer(t.rng, p.outputs[:1], 1), between(t.rng, 0, 150)
		t.running.Go(func() {
			sleep(t.ctx, delay)
			child := t.prepare(early, now(), d)
			reason := t.settle(child)
			if t.keep(child); reason == settled {
				t.conclude(child, reason)
			}
			spent <- reason == settled
		})
	} else {
		spent <- false
	}
	return func(reason string) {
		if !<-spent && reason == settled {
			t.put(p.outputs[0])
		}
	}
}

// overtook reports whether an early payment was sent before its input's maker had an answer. It may then be rejected.
func (l *ledger) overtook(p Payment) bool {
	return p.Class == early && p.Sent < l.fates[p.Inputs[0].Payment].at
}

// countChains notes the evidence of a run with --chains. Promises 2, 3 and 5 judge these payments like any others.
func (l *ledger) countChains(v *verdict) {
	var atOnce, rivals, ofLosers, accepted, overtaking int
	for n, p := range l.Payments {
		if len(p.Inputs) == 0 || p.Inputs[0].Payment < 0 {
			continue
		}
		maker := l.fates[p.Inputs[0].Payment]
		switch {
		case l.overtook(p):
			if overtaking++; maker.reason != settled {
				ofLosers++
			} else if l.fates[n].reason == settled {
				accepted++
			}
		case p.Sent-maker.at < Moment(gatherFor) && l.fates[n].reason == settled:
			if atOnce++; p.Class == rival {
				rivals++
			}
		}
	}
	if overtaking > 0 {
		v.need(atOnce, "confirmed spends of a coin within 5 ms of its own confirmation")
		v.need(rivals, "of them with rivals")
		v.note("%d spends of a coin before its payment had an answer, and %d of them confirmed", overtaking, accepted)
		v.need(ofLosers, "of those spends named a coin of a payment that then lost")
	}
}
