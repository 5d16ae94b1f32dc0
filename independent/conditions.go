package main

import (
	"slices"
	"sync"
)

// mostConsents is how many one payment may have.
const mostConsents = 32

// fund pays the coins to the owners in equal parts. If that fails, it puts the coins back and returns none.
func (t turn) fund(coins []coin, owners ...*owner) []coin {
	d := t.transfer(t.rng, coins, len(owners))
	if len(d.outputs) < len(owners) {
		t.put(coins...)
		return nil
	}
	for i, o := range owners {
		d.outputs[i].owner = o
	}
	p := t.prepare(untimed, now(), d)
	if reason := t.settle(p); reason != settled {
		t.conclude(p, reason)
		return nil
	}
	return p.outputs
}

func (k coin) spentAs(o *owner) coin {
	k.owner = o
	return k
}

// cheatConditions tries each way to spend a phone's coin and a reservation without their consent, and then spends them honestly.
func (e examiner) cheatConditions(coins []coin) {
	t := e.turn
	merchant, payer := t.owners[1], t.owners[2]
	deadline, window := t.clusterTime()+1e6, 2*t.lifetime
	phone, reservation := newPhoneOwner(), newReservation(merchant, payer, uint64(deadline), uint64(window))
	if coins = t.fund(coins, phone, reservation); coins == nil {
		return
	}
	thief := *phone
	thief.phone = newPhoneOwner().phone
	spoil := func(how func([][]byte, [32]byte) [][]byte) func(*draft) { return func(d *draft) { d.spoil = how } }
	var cheats []*payment
	for _, cheat := range []func(*draft){
		func(d *draft) { d.inputs[0].owner = &thief },
		func(d *draft) { d.inputs[1].owner = reservation.by(0, payer) },
		func(d *draft) { d.inputs[1].owner = reservation.by(1, payer) },
		func(d *draft) { d.inputs[1].owner = reservation.by(2, merchant) },
		func(d *draft) { d.inputs[1].owner = reservation.by(0, &owner{}) },
		func(d *draft) { d.secret = nil },
		spoil(func(c [][]byte, _ [32]byte) [][]byte { return c[:1] }),
		spoil(func(c [][]byte, _ [32]byte) [][]byte { return c[1:] }),
		spoil(func(c [][]byte, _ [32]byte) [][]byte { return [][]byte{c[1], c[0]} }),
		spoil(func(c [][]byte, _ [32]byte) [][]byte { return [][]byte{c[0], c[0]} }),
		spoil(func(c [][]byte, id [32]byte) [][]byte { return append(c, newPhoneOwner().consent(id)) }),
		spoil(func(c [][]byte, _ [32]byte) [][]byte { // the phone's consent to another payment
			c[slices.IndexFunc(c, func(b []byte) bool { return b[saltBytes] == p256Condition })] = phone.consent(coins[0].payment)
			return c
		}),
	} {
		d := t.transfer(t.rng, slices.Clone(coins), 2)
		cheat(&d)
		cheats = append(cheats, t.prepare(invalid, now(), d))
	}
	t.together(cheats)
	t.due = now()
	t.pay(coins)
}

// consentMost spends the coins of one phone more than a payment may have, and then of just as many.
func (e examiner) consentMost(coins []coin) {
	t := e.turn
	phones := make([]*owner, mostConsents+1)
	for i := range phones {
		phones[i] = newPhoneOwner()
	}
	if coins = t.fund(coins, phones...); coins == nil {
		return
	}
	t.settle(t.prepare(invalid, now(), t.transfer(t.rng, coins, 1)))
	t.put(coins[0])
	t.due = now()
	t.pay(coins[1:])
}

// raceForAReservation has the merchant capture, and the payer reclaim, around the deadline.
// Each also tries an expiry that is one second outside its clause.
func (e examiner) raceForAReservation(coins []coin) {
	t := e.turn
	const secondsAway = 3
	merchant, payer := t.owners[1], t.owners[2]
	deadline, window := t.clusterTime()+secondsAway, 2*t.lifetime
	reservation := newReservation(merchant, payer, uint64(deadline), uint64(window))
	if coins = t.fund(coins, reservation); coins == nil {
		return
	}
	spend := func(class string, clause byte, expiry int64) *payment {
		d := t.transfer(t.rng, []coin{coins[0].spentAs(reservation.by(clause, []*owner{merchant, payer}[clause]))}, 2)
		d.expiry = expiry
		return t.prepare(class, now(), d)
	}
	rivals := []*payment{spend(capture, 0, deadline), spend(reclaim, 1, deadline+window), spend(invalid, 0, deadline+1), spend(invalid, 1, deadline+window-1)}
	reasons := make([]string, len(rivals))
	var all sync.WaitGroup
	for i, p := range rivals {
		delay := between(t.rng, 0, 1000*(secondsAway+2))
		all.Go(func() {
			sleep(t.ctx, delay)
			reasons[i] = t.settle(p)
		})
	}
	all.Wait()
	t.keep(rivals[0])
	t.keep(rivals[1])
	if winner := slices.Index(reasons, settled); winner >= 0 {
		t.conclude(rivals[winner], settled)
	}
}
