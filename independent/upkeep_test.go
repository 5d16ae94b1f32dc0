package main

import (
	"crypto/ecdsa"
	"crypto/rand"
	"encoding/hex"
	"slices"
	"testing"
)

type lie struct {
	what   string
	rule   int
	doctor func(*Record)
}

// catches wants each lie to break its rule, which the honest record keeps.
func catches(t *testing.T, honest func() *Record, lies []lie) {
	t.Helper()
	for _, c := range lies {
		r := honest()
		if v := newLedger(r).judge()[c.rule-1]; v.result() != "KEPT" {
			t.Fatalf("in the honest record %q is %s: %v %v", v.promise, v.result(), v.examples, v.evidence)
		}
		c.doctor(r)
		if v := newLedger(r).judge()[c.rule-1]; v.result() != "BROKEN" {
			t.Errorf("%s, but %q is %s", c.what, v.promise, v.result())
		}
	}
}

// send adds a payment that is answered a second later.
func send(r *Record, p Payment, at Moment, reason string) int32 {
	p.Number, p.Due, p.Sent, p.Expiry = int32(len(r.Payments)), at*second, at*second, (at+10)*second
	p.SignedExpiry = int64(at + 10)
	r.Payments = append(r.Payments, p)
	hear(r, p.Number, at, reason)
	return p.Number
}

func hear(r *Record, payment int32, asked Moment, reason string) {
	r.Answers = append(r.Answers, Answer{payment, 'a', false, reason, asked * second, (asked + 1) * second})
}

func TestARestoreExcusesOnlyTheLossOfItsLastSeconds(t *testing.T) {
	var lost, refused int32
	coin := CoinRef{copied, 0}
	restored := func() *Record {
		r := honest()
		r.Plans, r.Restores = []string{"restore-alone"}, []Restore{{"backup-alone", 150 * second, 160 * second, 170 * second, LostSpan{145, 180}, 182}}
		send(r, Payment{Class: untimed}, 180, settled)
		lost = send(r, Payment{Class: ordinary, Inputs: []CoinRef{coin}, Outputs: 1}, 155, settled)
		refused = send(r, Payment{Class: respend, Inputs: []CoinRef{coin}, Outputs: 1}, 157, inputAbsent)
		read(r, 158, coin, false)
		hear(r, winner, 165, settled)
		hear(r, refused, 165, lostInRestore)
		hear(r, lost, 165, lostInRestore)
		return r
	}
	last := func(r *Record, back int) *Answer { return &r.Answers[len(r.Answers)-back] }
	catches(t, restored, []lie{
		{"a restore that may lose nothing loses a payment", 7, func(r *Record) { r.Restores[0].Forgets = r.Restores[0].Ended }},
		{"a payment from before the last seconds is called lost", 7, func(r *Record) { hear(r, afterDamage, 165, lostInRestore) }},
		{"such a payment's output is gone", 5, func(r *Record) { read(r, 171, CoinRef{afterDamage, 0}, false) }},
		{"a lost payment's output is there", 5, func(r *Record) { read(r, 171, CoinRef{lost, 0}, true) }},
		{"a lost payment's input does not come back", 1, func(r *Record) { read(r, 202, coin, false) }},
		{"a lost payment settles later", 7, func(r *Record) { hear(r, lost, 175, settled) }},
		{"a claim revives an old rejection", 7, func(r *Record) { hear(r, loser, 165, settled) }},
		{"a claim spends a coin again", 2, func(r *Record) { send(r, Payment{Class: untimed, Inputs: []CoinRef{{theMint, 1}}}, 165, settled) }},
		{"a restore forgets a redeem", 6, func(r *Record) { r.Audits[2].UnspentValue, r.Audits[2].Redeemed = "105", "" }},
		{"a lost payment is called expired", 25, func(r *Record) { last(r, 1).Reason = expired }},
		{"a rejection of the last seconds is revived", 25, func(r *Record) { last(r, 2).Reason = settled }},
		{"a later payment is called lost", 25, func(r *Record) { send(r, Payment{Class: untimed}, 185, lostInRestore) }},
		{"an old rejection is called lost", 25, func(r *Record) { hear(r, loser, 165, lostInRestore) }},
		{"a payment is called lost with no restore", 25, func(r *Record) { r.Plans, r.Restores = nil, nil }},
		{"a later payment expires early", 3, func(r *Record) { send(r, Payment{Class: untimed}, 185, expired) }},
	})
}

func TestAFalseOrMissingProofIsCaught(t *testing.T) {
	keys, signers := Keys{Network: "c01d"}, []*owner{newPhoneOwner(), newPhoneOwner()}
	for site, o := range signers {
		keys.Keys = append(keys.Keys, SiteKey{0, site, hex.EncodeToString(o.condition[saltBytes+1:])})
	}
	proofOf := func(n int32, asked Moment, sites ...int) Proof {
		p := Proof{Payment: n, ID: [32]byte{byte(n)}, Expiry: 13, Asked: asked * second, At: (asked + 1) * second}
		for _, site := range sites {
			r, s, _ := ecdsa.Sign(rand.Reader, signers[site].phone, keys.statement(0, p.ID))
			p.Attestations = append(p.Attestations, Attestation{Site: site, Signature: slices.Concat(r.FillBytes(make([]byte, 32)), s.FillBytes(make([]byte, 32)))})
		}
		return p
	}
	proved := func() *Record {
		r := honest()
		r.Keys, r.Proofs = []Keys{keys}, []Proof{proofOf(winner, 7, 0, 1), proofOf(winner, 4), proofOf(loser, 7)}
		return r
	}
	catches(t, proved, []lie{
		{"a loser has a proof", 26, func(r *Record) { r.Proofs[2] = proofOf(loser, 4, 0, 1) }},
		{"a winner has only one site's word", 26, func(r *Record) { r.Proofs[0] = proofOf(winner, 7, 0) }},
		{"a winner has one site's word twice", 26, func(r *Record) { r.Proofs[0] = proofOf(winner, 7, 1, 1) }},
		{"a word is for another payment", 26, func(r *Record) { r.Proofs[1].Attestations = proofOf(copied, 9, 0).Attestations }},
		{"the only proof is in the span of a later restore", 26, func(r *Record) { r.Keys[0].Restores = []LostSpan{{13, 14}} }},
	})
}

func TestAnOrderWithoutConsentIsCaught(t *testing.T) {
	succeeded := func() *Record {
		r := honest()
		r.Plans = []string{"succession"}
		send(r, Payment{Class: untimed, Kind: kindSuccession}, 150, settled)
		send(r, Payment{Class: issuance, Kind: kindMint}, 152, settled)
		send(r, Payment{Class: forbidden, Kind: kindMint, Inputs: []CoinRef{{beforeTheRun, 0}}}, 154, inputAbsent)
		return r
	}
	catches(t, succeeded, []lie{
		{"a former issuer mints", 27, func(r *Record) { r.Answers[len(r.Answers)-1].Reason = settled }},
		{"the issuer changes without the operator", 27, func(r *Record) { send(r, Payment{Class: forbidden, Kind: kindSuccession}, 160, settled) }},
		{"it changes without the new holders", 4, func(r *Record) { send(r, Payment{Class: invalid, Kind: kindSuccession}, 160, settled) }},
		{"a former issuer's mint loses its answer", 27, func(r *Record) { hear(r, theMint, 205, "TOO_EARLY") }},
	})
}

func TestAReservationThatBreaksItsClausesIsCaught(t *testing.T) {
	catches(t, examined, []lie{
		{"the payer reclaims before the deadline", 21, func(r *Record) { r.Payments[send(r, Payment{Class: reclaim}, 180, settled)].Expiry = 245 * second }},
		{"both the merchant and the payer win", 2, func(r *Record) {
			send(r, Payment{Class: capture, Inputs: []CoinRef{{copied, 0}}}, 180, settled)
			send(r, Payment{Class: reclaim, Inputs: []CoinRef{{copied, 0}}}, 180, settled)
		}},
		{"a capture in time is called invalid", 4, func(r *Record) { send(r, Payment{Class: capture}, 180, "BAD_EXPIRY") }},
	})
}
