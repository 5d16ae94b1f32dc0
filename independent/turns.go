package main

import (
	"math/rand/v2"
	"slices"
	"sync"
	"time"
)

// shortLifetime, in seconds, lets a brief run resubmit long after expiry, and ends abandoned payments soon.
const shortLifetime = 10

// A turn is what one wallet does when a payment falls due.
type turn struct {
	*load
	rng *rand.Rand
	due Moment
}

// play does something with one to three coins, and reports whether there were any.
func (t turn) play() bool {
	scenes := []struct {
		perSecond, coins int
		play             func([]coin)
	}{
		{3, 1, t.race}, {3, 3, t.race}, {3, 1, t.sendTenCopies},
		{3, 1, t.respend}, {2, 1, t.spendPhantom}, {1, 1, t.sendStale}, {4, 1, t.sendInvalid},
		{30, 2, t.abandon}, {30, 2, t.payWatched}, {20, 1, t.resubmit},
		{20, 2, t.payAtOneSite}, {10, 2, t.payAtEverySite},
	}
	// The rates above hold from 300 to 5,000 turns a second, and scale beyond.
	draw := t.rng.IntN(min(max(t.rate, 300), 5000))
	play, n := t.pay, 1+t.rng.IntN(2)
	for _, scene := range scenes {
		if draw -= scene.perSecond; draw < 0 {
			play, n = scene.play, scene.coins
			break
		}
	}
	coins := t.take(t.rng, n)
	if coins != nil {
		play(coins)
	}
	return coins != nil
}

// conclude returns to the pool whichever coins the answer leaves unspent.
func (t turn) conclude(p *payment, reason string) {
	if reason == settled {
		t.confirmed.Add(1)
		t.put(p.outputs...)
	} else if reason != "" {
		t.put(p.inputs...)
	}
}

// pay is an ordinary payment. It has as many outputs as inputs on average, so the pool stays level.
func (t turn) pay(coins []coin) {
	p := t.prepare(ordinary, t.due, t.transfer(t.rng, coins, 1+t.rng.IntN(2)))
	t.conclude(p, t.settle(p))
	if t.rng.Float64()*float64(t.rate)*t.duration.Seconds() < keptOrdinary {
		t.keep(p)
	}
}

func (t turn) payAtOneSite(coins []coin) {
	d := t.transfer(t.rng, coins, len(coins))
	d.site = sites[t.rng.IntN(len(sites))]
	p := t.prepare(oneSite, t.due, d)
	t.conclude(p, t.insist(p, func(s *stream) bool { return s.site == d.site }))
}

func (t turn) payAtEverySite(coins []coin) {
	p := t.prepare(everySite, t.due, t.transfer(t.rng, coins, len(coins)))
	t.conclude(p, t.insist(p, func(*stream) bool { return true }))
}

func (t turn) shortLived(class string, coins []coin) *payment {
	d := t.transfer(t.rng, coins, len(coins))
	d.expiry = t.clusterTime() + shortLifetime
	return t.prepare(class, t.due, d)
}

// payWatched looks at a payment's coins one by one while it is under way, and again as soon as it is answered.
func (t turn) payWatched(coins []coin) {
	p := t.shortLived(ordinary, coins)
	all := slices.Concat(p.inputs, p.outputs)
	delay := time.Duration(t.rng.IntN(100)) * time.Millisecond
	t.rng.Shuffle(len(all), func(i, j int) { all[i], all[j] = all[j], all[i] })
	t.running.Go(func() {
		sleep(t.ctx, delay)
		for _, k := range all {
			t.read(k)
		}
	})
	reason := t.settle(p)
	t.read(all...)
	t.conclude(p, reason)
	t.keep(p)
}

// abandon sends a payment once. Whatever is left in doubt, the cluster must finish by itself.
func (t turn) abandon(coins []coin) {
	p := t.shortLived(abandoned, coins)
	reason := t.sendOnce(p)
	if !isFinal(reason) {
		reason = t.ask(p)[p]
	}
	t.read(p.inputs...)
	t.conclude(p, reason)
	t.keep(p)
}

// together settles the payments at the same time, at different sites.
func (t turn) together(payments []*payment) []string {
	reasons := make([]string, len(payments))
	var all sync.WaitGroup
	for i, p := range payments {
		all.Go(func() { reasons[i] = t.settle(p) })
	}
	all.Wait()
	return reasons
}

// race has ten payments compete for one coin, or for overlapping pairs of several.
func (t turn) race(coins []coin) {
	var rivals []*payment
	for i := range 10 {
		inputs := coins
		if len(coins) > 1 {
			inputs = []coin{coins[i%len(coins)], coins[(i+1)%len(coins)]}
		}
		rivals = append(rivals, t.prepare(rival, t.due, t.transfer(t.rng, inputs, len(inputs))))
	}
	left := slices.Clone(coins)
	for i, reason := range t.together(rivals) {
		if reason == settled {
			t.conclude(rivals[i], reason)
			left = slices.DeleteFunc(left, func(k coin) bool { return slices.Contains(rivals[i].inputs, k) })
		}
		t.keep(rivals[i])
	}
	t.put(left...)
}

func (t turn) sendTenCopies(coins []coin) {
	p := t.shortLived(tenCopies, coins)
	t.conclude(p, t.together(slices.Repeat([]*payment{p}, 10))[0])
	t.keep(p)
}

// doomed sends a payment that must be rejected, and leave the good coins as they were.
func (t turn) doomed(class string, d draft, good []coin) {
	p := t.prepare(class, t.due, d)
	t.settle(p)
	t.read(slices.Concat(good, p.outputs)...)
	t.put(good...)
	t.keep(p)
}

// respend spends a coin, and then spends it again beside a good one.
func (t turn) respend(coins []coin) {
	first := t.prepare(ordinary, t.due, t.transfer(t.rng, coins, 1))
	if reason := t.settle(first); reason != settled {
		t.conclude(first, reason)
		return
	}
	t.doomed(respend, t.transfer(t.rng, slices.Concat(first.outputs, coins), 2), first.outputs)
}

// spendPhantom claims that a coin is worth more than it is.
func (t turn) spendPhantom(coins []coin) {
	inflated := coins[0]
	inflated.value++
	inflated.ref.Payment = neverMade
	t.doomed(phantom, t.transfer(t.rng, []coin{inflated}, 2), coins)
}

func (t turn) sendStale(coins []coin) {
	d := t.transfer(t.rng, coins, 1)
	d.expiry = t.clusterTime() - 3600
	t.doomed(stale, d, coins)
}

// sendInvalid tries to steal or make money, and then pays honestly. A forged copy shares the honest payment's id.
func (t turn) sendInvalid(coins []coin) {
	honest := t.transfer(t.rng, coins, 1)
	bad, forge := honest, false
	more := output{t.keyVersion(), coins[0].value, t.owners[1]}
	switch t.rng.IntN(5) {
	case 0:
		forge = true
	case 1: // pays out twice what it takes in
		bad.outputs = []output{more, more}
	case 2: // counts one coin twice
		bad.inputs, bad.outputs = slices.Repeat(coins, 2), []output{more, more}
	case 3: // mints without the issuer
		bad.kind, bad.amount, bad.outputs = kindMint, more.value, []output{more, more}
	case 4: // is signed by a stranger
		stolen, thief := coins[0], t.owners[1]
		if thief == stolen.owner {
			thief = t.owners[2]
		}
		stolen.owner = &owner{encoded: stolen.owner.encoded, signers: thief.signers}
		bad.inputs = []coin{stolen}
	}
	p := t.prepare(invalid, t.due, bad)
	if forge {
		p.bytes[len(p.bytes)-40] ^= 1
	}
	t.settle(p)
	class := ordinary
	if Moment(honest.expiry)*second < now()+soundLimit {
		class = untimed // the bad payment took so long that this one may rightly expire
	}
	p = t.prepare(class, now(), honest)
	t.conclude(p, t.settle(p))
}

// resubmit sends an earlier payment again, or asks about it, and pays too.
func (t turn) resubmit(coins []coin) {
	t.pay(coins)
	if p := t.anyKept(t.rng); t.rng.IntN(2) == 0 {
		t.settle(p)
	} else {
		t.ask(p)
	}
}
