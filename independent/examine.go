package main

import (
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"
)

const (
	// timeSlack is twice the "second or two" by which the cluster's agreed time may trail.
	timeSlack = 4 * second
	// examinerPatience outlasts a short pause, so that a node that wakes finds old questions waiting.
	examinerPatience = 14 * time.Second
)

// An examiner plays one scene of a hostile caller, on the coins and the draw of a turn.
type examiner struct{ turn turn }

// examine adds what a hostile caller would do. The wallets avoid a site that is silent or lags, which is just
// where a stale answer would come from. The examiner asks every site, whatever its state.
func examine(ctx context.Context, l *load) {
	scenes := []func(examiner, []coin){
		examiner.askEverySite, examiner.askEverySite, examiner.askEverySite, examiner.askEverySite, examiner.askEverySite,
		examiner.overtake, examiner.overtake, examiner.sendLate, examiner.sendEarly, examiner.payWide, examiner.auditAnywhere,
	}
	if l.newForms {
		scenes = append(scenes, examiner.proveRivals, examiner.proveRivals, examiner.raceForAReservation, examiner.raceForAReservation,
			examiner.cheatConditions, examiner.consentMost)
	}
	slots := make(chan struct{}, 200)
	for n := uint64(0); sleep(ctx, 80*time.Millisecond); n++ {
		if l.idle.Load() || len(slots) == cap(slots) {
			continue
		}
		t := turn{l, rand.New(rand.NewPCG(l.seed, 1<<61+n)), now()}
		if coins := t.take(t.rng, 2); coins != nil {
			slots <- struct{}{}
			l.running.Go(func() {
				scenes[t.rng.IntN(len(scenes))](examiner{t}, coins)
				<-slots
			})
		}
	}
}

// askEverySite pays, and at once asks every validator about the payment and its coins, and offers it a second spend.
func (e examiner) askEverySite(coins []coin) {
	t := e.turn
	p := t.prepare(ordinary, t.due, t.transfer(t.rng, coins, 2))
	reason := t.settle(p)
	if reason == settled {
		again := t.prepare(respend, now(), t.transfer(t.rng, coins, 2))
		var all sync.WaitGroup
		for _, s := range t.streams() {
			all.Go(func() { s.askOnce(examinerPatience, []*payment{p}, map[*payment]string{}) })
			all.Go(func() { s.readOnce(examinerPatience, slices.Concat(p.inputs, p.outputs)) })
			all.Go(func() { s.submitOnce(again) })
		}
		all.Wait()
		t.settle(again)
		t.keep(again)
	}
	t.conclude(p, reason)
	t.keep(p)
}

// submitOnce sends one copy by plain Submit, and returns its answer, or "" if the call fails.
func (v *validator) submitOnce(p *payment) string {
	var reply struct{ Answer, Reason, ID string }
	asked := now()
	if v.callWith(v.provider, examinerPatience, "ProviderService/Submit", map[string]any{"payment": p.bytes}, &reply) != nil {
		return ""
	}
	if reply.ID != "" && reply.ID != hex.EncodeToString(p.id[:]) {
		v.record.addMishap(fmt.Sprintf("%s: payment %d was given the id %s", v.name, p.number, reply.ID))
	}
	reason := v.reasonOf(reply.Answer, reply.Reason)
	v.record.addAnswer(Answer{p.number, v.site, false, reason, asked, now()})
	p.heard(reason)
	return reason
}

// reasonOf returns a reason less its prefix, and wants the answer to be the one that goes with it.
func (v *validator) reasonOf(answer, reason string) string {
	reason = strings.TrimPrefix(reason, "REASON_")
	want := "ANSWER_TRY_AGAIN"
	switch {
	case reason == settled:
		want = "ANSWER_CONFIRMED"
	case isFinal(reason):
		want = "ANSWER_REJECTED"
	case isInvalid(reason):
		want = "ANSWER_INVALID"
	}
	if answer != want || reason == "" {
		v.record.addMishap(fmt.Sprintf("%s: the answer %q came with the reason %q", v.name, answer, reason))
	}
	return reason
}

// overtake has two rivals race, and spends the outputs of both before either is answered.
func (e examiner) overtake(coins []coin) {
	t := e.turn
	var payments []*payment
	for range 2 {
		payments = append(payments, t.prepare(rival, t.due, t.transfer(t.rng, coins, 2)))
	}
	for _, parent := range payments[:2] {
		payments = append(payments, t.prepare(overtaking, t.due, t.transfer(t.rng, parent.outputs, 2)))
	}
	reasons := make([]string, len(payments))
	var all sync.WaitGroup
	for i, p := range payments {
		delay := between(t.rng, 0, 20+i/2*200)
		all.Go(func() {
			sleep(t.ctx, delay)
			reasons[i] = t.settle(p)
			t.keep(p)
		})
	}
	all.Wait()
	if i := slices.Index(reasons[2:], settled); i >= 0 {
		t.put(payments[2+i].outputs...)
	} else if i := slices.Index(reasons, settled); i >= 0 {
		t.put(payments[i].outputs...)
	} else {
		t.put(coins...)
	}
}

func (e examiner) sendLate(coins []coin) { e.payExpiring(justLate, coins, -2*timeSlack) }

func (e examiner) sendEarly(coins []coin) {
	e.payExpiring(tooEarly, coins, 2*Moment(e.turn.lifetime)*second+timeSlack)
}

func (e examiner) payExpiring(class string, coins []coin, in Moment) {
	t := e.turn
	d := t.transfer(t.rng, coins, len(coins))
	d.expiry = int64((now()+in)/second) + t.lead.Load()
	p := t.prepare(class, t.due, d)
	t.conclude(p, t.settle(p))
	t.keep(p)
}

// payWide splits coins over every shard, and merges them again.
func (e examiner) payWide(coins []coin) {
	t := e.turn
	for _, outputs := range []int{20, len(coins)} {
		p := t.prepare(everySite, now(), t.transfer(t.rng, coins, outputs))
		reason := t.insist(p, func(*stream) bool { return true })
		if t.keep(p); reason == settled {
			coins = p.outputs
		}
	}
	t.put(coins...)
}

func (e examiner) auditAnywhere(coins []coin) {
	t := e.turn
	t.put(coins...)
	streams := t.streams()
	_ = streams[t.rng.IntN(len(streams))].auditOnce(examinerPatience) // a faulty site need not finish one
}

// neverUndecided wants no question that was asked after a confirmation to be answered "undecided".
func (l *ledger) neverUndecided(v *verdict) {
	var after, atOnce int
	for _, a := range l.Answers {
		f := l.fates[a.Payment]
		if !a.Question || f.reason != settled || a.Asked < f.at {
			continue
		}
		if after++; a.Asked < f.at+second/10 {
			atOnce++
		}
		if a.Reason == "UNDECIDED" {
			v.violate("payment %d was confirmed at %v, and undecided when site %c was asked at %v", a.Payment, f.at, a.Site, a.Asked)
		}
	}
	v.need(after, "questions about a payment that had been confirmed")
	v.note("%d of them within 100 ms of the confirmation", atOnce)
}

// admittedInTime wants no payment to be confirmed before its window opens, or when it was first sent after it closed.
// The agreed time stands still without a majority, so a late one is judged only if three sites had long been sound at its expiry.
func (l *ledger) admittedInTime(v *verdict) {
	var early, late int
	for n, p := range l.Payments {
		f := l.fates[n]
		if p.Class == tooEarly || p.Class == reclaim {
			if early++; f.reason == settled && f.at < p.Expiry-l.Window-clockSlack {
				v.violate("payment %d was confirmed at %v, over %v s before its expiry at %v", n, f.at, l.Window, p.Expiry)
			}
		}
		if s := (span{p.Expiry - soundLimit, p.Expiry + timeSlack}); p.Sent > p.Expiry+timeSlack && p.Class != stale && l.soundThrough(s, 0) != "" && !l.metOutage(s.from, s.to) {
			if late++; f.reason == settled || f.reason == inputAbsent {
				v.violate("payment %d expired at %v, was first sent at %v, and was %s, during %s", n, p.Expiry, p.Sent, f.reason, l.faultsNear(s))
			}
		}
	}
	for _, a := range l.Answers {
		if l.Payments[a.Payment].Kind != kindTransfer && slices.Contains(l.Plans, "succession") {
			continue // an order also waits for the operator's consent
		}
		if s := (span{a.Asked - soundLimit, a.At}); a.Reason == "TOO_EARLY" && l.Payments[a.Payment].Expiry < a.Asked+l.Window-timeSlack && l.faultsNear(s) == nil {
			v.violate("payment %d was called too early at %v, well within its window and with no fault", a.Payment, a.At)
		}
	}
	if len(l.Keys) > 0 {
		v.need(l.count(capture, settled), "reservations that the merchant won")
		v.need(l.count(reclaim, settled), "that the payer won")
	}
	v.need(early, "payments sent before their window")
	v.need(late, "payments first sent just after their expiry")
}

// untilSettling waits until payments that touch every shard have been answered, or for longer than doubt may last.
func (s *stage) untilSettling() (inTime bool) {
	ctx, answered := context.WithTimeout(s.ctx, time.Duration(doubtLimit+soundLimit))
	defer answered()
	var all sync.WaitGroup
	for range 10 {
		t := turn{s.load, s.fork(), now()}
		all.Go(func() {
			for try := 0; try < lanes; try++ {
				if coins := t.take(t.rng, 1); coins != nil {
					examiner{t}.payWide(coins)
					return
				}
			}
			sleep(ctx, time.Duration(soundLimit)) // every coin is tied up
		})
	}
	s.load.running.Go(func() {
		all.Wait()
		answered()
	})
	<-ctx.Done()
	return !errors.Is(ctx.Err(), context.DeadlineExceeded)
}

func (r *recorder) claimed(held bool, format string, args ...any) {
	p := Probe{fmt.Sprintf(format, args...), held}
	r.add(func(part *Record) { part.Claims = append(part.Claims, p) })
}

func (l *ledger) claimsHold(v *verdict) {
	if slices.Contains(l.Plans, "retail") { // it has no other rule
		for _, mishap := range l.Mishaps {
			v.violate("%s", mishap)
		}
	}
	for _, p := range l.Claims {
		if p.Held {
			v.note("%s", p.What)
		} else {
			v.violate("%s", p.What)
		}
	}
}
