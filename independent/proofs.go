package main

import (
	"bytes"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/sha256"
	"encoding/base64"
	"encoding/binary"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"math/big"
	"os"
	"path/filepath"
	"slices"
	"sync"
)

// This file follows "Proofs" in docs/format3.md.

// An Attestation is one site's word that a payment is confirmed.
type Attestation struct {
	Coordinator, Site, Restores int
	Signature                   []byte
}

// A Proof is a validator's reply when it was asked to prove a payment.
type Proof struct {
	Payment      int32
	ID           [32]byte
	Expiry       int64
	Attestations []Attestation
	Asked, At    Moment
}

// Keys is one keys.json.
type Keys struct {
	Network  string
	Keys     []SiteKey
	Restores []LostSpan
}

// A SiteKey is a compressed P-256 key, in hexadecimal.
type SiteKey struct {
	Coordinator, Site int
	Key               string
}

// A LostSpan has the expiries of the payments that a restore may have lost.
type LostSpan struct{ From, Before int64 }

func (s LostSpan) has(expiry int64) bool { return s.From <= expiry && expiry < s.Before }

func (k Keys) statement(restores int, id [32]byte) []byte {
	sum := sha256.Sum256(fmt.Appendf(nil, "kestrel proof 1\nnetwork %s\nrestores %d\nconfirmed %x\n", k.Network, restores, id))
	return sum[:]
}

// signer returns the key under which an attestation's signature is good, if any.
func (k Keys) signer(a Attestation, id [32]byte) string {
	for _, key := range k.Keys {
		if key.Coordinator != a.Coordinator || key.Site != a.Site || len(a.Signature) != 64 {
			continue
		}
		point, _ := hex.DecodeString(key.Key)
		x, y := elliptic.UnmarshalCompressed(elliptic.P256(), point)
		if x == nil {
			continue
		}
		public, err := ecdsa.ParseUncompressedPublicKey(elliptic.P256(), slices.Concat([]byte{4}, point[1:], y.FillBytes(make([]byte, 32))))
		if err == nil && ecdsa.Verify(public, k.statement(a.Restores, id), new(big.Int).SetBytes(a.Signature[:32]), new(big.Int).SetBytes(a.Signature[32:])) {
			return key.Key
		}
	}
	return ""
}

func (k Keys) holds(p Proof) bool {
	sites, keys := map[int]bool{}, map[string]bool{}
	for _, a := range p.Attestations {
		if a.Restores > len(k.Restores) || slices.ContainsFunc(k.Restores[a.Restores:], func(s LostSpan) bool { return s.has(p.Expiry) }) {
			continue
		}
		if key := k.signer(a, p.ID); key != "" {
			sites[a.Site], keys[key] = true, true
		}
	}
	return min(len(sites), len(keys)) >= 2
}

// proofsAreTrue wants a proof to hold for each confirmed payment that was asked about, and for no other.
func (l *ledger) proofsAreTrue(v *verdict) {
	wanted, proved := map[int32]bool{}, map[int32]bool{}
	var ofRejected, underWay int
	for _, p := range l.Proofs {
		f := l.fates[p.Payment]
		switch {
		case f.reason != settled:
			ofRejected++
		case p.Asked < f.at:
			underWay++
		default:
			wanted[p.Payment] = true
		}
		if slices.ContainsFunc(l.Keys, func(k Keys) bool { return k.holds(p) }) {
			if proved[p.Payment] = true; f.reason != settled {
				v.violate("payment %d was %s, but had a proof at %v", p.Payment, f.reason, p.At)
			}
		}
		for _, a := range p.Attestations {
			if !slices.ContainsFunc(l.Keys, func(k Keys) bool { return k.signer(a, p.ID) != "" }) {
				v.violate("at %v site %d's word for payment %d was under no published key", p.At, a.Site, p.Payment)
			}
		}
	}
	for n := range wanted {
		if !proved[n] {
			v.violate("payment %d was confirmed, but no proof of it held", n)
		}
	}
	v.need(len(proved), "payments proved")
	v.need(ofRejected, "calls for a proof of a payment that was rejected")
	v.need(underWay, "calls for one while its payment was under way")
}

// proveOnce asks one validator, and returns the attestations of each payment, or nothing if the call fails.
func (v *validator) proveOnce(payments ...*payment) (attestations [][]Attestation) {
	var reply struct{ Proofs []Proof }
	asked := now()
	if v.callWith(v.provider, callPatience, "ProviderService/Proofs", refsOf(payments), &reply) != nil {
		return nil
	}
	if len(reply.Proofs) != len(payments) {
		v.record.addMishap(v.name + ": Proofs gave too few or too many answers")
		return nil
	}
	for i, p := range payments {
		proof := Proof{p.number, p.id, p.expiry, reply.Proofs[i].Attestations, asked, now()}
		v.record.add(func(r *Record) { r.Proofs = append(r.Proofs, proof) })
		attestations = append(attestations, proof.Attestations)
	}
	return attestations
}

// prove asks one validator after another, for as long as doubt may last, until each confirmed payment has two sites' word.
func (c *client) prove(payments ...*payment) (attestations [][]Attestation) {
	deadline := now() + doubtLimit
	c.retry(func(v *validator) bool {
		attestations = v.proveOnce(payments...)
		for i, p := range payments {
			if attestations == nil || p.lastFinal() == settled && len(attestations[i]) < 2 {
				return now() > deadline
			}
		}
		return true
	})
	return attestations
}

// proveRivals asks one site to prove three rivals while they race, and every site once the race is over.
func (e examiner) proveRivals(coins []coin) {
	t := e.turn
	var rivals []*payment
	for range 3 {
		rivals = append(rivals, t.prepare(rival, t.due, t.transfer(t.rng, coins, 2)))
	}
	var all sync.WaitGroup
	defer all.Wait()
	delay := between(t.rng, 0, 300)
	all.Go(func() {
		sleep(t.ctx, delay)
		t.next().proveOnce(rivals...)
	})
	if winner := slices.Index(t.together(rivals), settled); winner >= 0 {
		coins = rivals[winner].outputs
	}
	t.put(coins...)
	for _, s := range t.streams() {
		all.Go(func() { s.proveOnce(rivals...) })
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	t.toProve = append(t.toProve, rivals...)
}

func (o *operator) keysFile() string { return filepath.Join(o.cluster.dir, "keys.json") }

func (o *operator) publishKeys() error {
	if !o.cluster.newForms {
		return nil
	}
	var keys Keys
	text, err := o.operate("keys", "publish")
	err = errors.Join(err, json.Unmarshal(text, &keys), os.WriteFile(o.keysFile(), text, 0o644))
	if !slices.Equal(keys.Keys, o.published) {
		o.published = keys.Keys
		o.cluster.record.add(func(r *Record) { r.Keys = append(r.Keys, keys) })
	}
	return err
}

func fullReceipt(network, excerpt []byte, attestations ...Attestation) string {
	b := slices.Concat(network, excerpt)
	for _, a := range attestations {
		b = slices.Concat(b, u16(a.Coordinator), binary.BigEndian.AppendUint32([]byte{byte(a.Site)}, uint32(a.Restores)), a.Signature)
	}
	return "kesr2" + base64.RawURLEncoding.EncodeToString(binary.BigEndian.AppendUint32(b, crc32.ChecksumIEEE(b)))
}

// verifyReceipts writes true proofs and false ones, of a payment in each format, and has the program check them.
func (s changer) verifyReceipts() error {
	t := turn{s.load, s.fork(), now()}
	var drafts []draft
	var payments []*payment
	for _, secret := range [][]byte{nil, randomSalt()} {
		d := t.transfer(t.rng, t.fund(t.take(t.rng, 2), t.owners[1]), 7)
		d.secret = secret
		p := t.prepare(untimed, now(), d)
		t.conclude(p, t.settle(p))
		drafts, payments = append(drafts, d), append(payments, p)
	}
	words := t.prove(payments...)
	if words == nil || min(len(words[0]), len(words[1])) < 2 {
		return errors.New("two payments in a calm cluster had no proofs")
	}
	for i, d := range drafts {
		index := t.rng.IntN(len(d.outputs))
		excerpt, inflated, first := d.excerpt(index), d, words[i][0]
		inflated.outputs = slices.Clone(d.outputs)
		inflated.outputs[index].value++
		renamed := first
		renamed.Site = (first.Site + 1) % len(sites)
		verify := func(receipt string) ([]byte, error) {
			return command(s.ctx, s.cluster.program, "receipt", "verify", "--json", "--keys", s.operator.keysFile(), receipt)
		}
		said, err := verify(fullReceipt(t.network, excerpt, words[i][:2]...))
		shown := fmt.Appendf(nil, `"amount":%d,"id":"%x","index":%d,"to":%q`, d.outputs[index].value, payments[i].id, index, d.outputs[index].owner.address)
		s.cluster.record.claimed(bytes.Contains(said, shown), "a true proof of output %d in format %d gave %.80s, %v", index, excerpt[0], said, err)
		var passed []string
		for lie, receipt := range map[string]string{
			"one site's word":           fullReceipt(t.network, excerpt, first),
			"one site's word twice":     fullReceipt(t.network, excerpt, first, first),
			"one word as two sites'":    fullReceipt(t.network, excerpt, first, renamed),
			"words for another payment": fullReceipt(t.network, excerpt, words[1-i]...),
			"a larger amount":           fullReceipt(t.network, inflated.excerpt(index), words[i]...),
			"another network":           fullReceipt(payments[i].id[:], excerpt, words[i]...),
		} {
			if _, err := verify(receipt); err == nil {
				passed = append(passed, lie)
			}
		}
		s.cluster.record.claimed(passed == nil, "of six false proofs in format %d, these passed: %q", excerpt[0], passed)
	}
	return nil
}
