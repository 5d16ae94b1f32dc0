package sim

import (
	"crypto/sha512"
	"slices"
	"time"

	"kestrel.example/kestrel/internal/clustermap"
	"kestrel.example/kestrel/internal/lab/check"
	"kestrel.example/kestrel/internal/lab/workload"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/validator/dispatch"
	"kestrel.example/kestrel/money"
)

// In one untimed seed of successionsEvery, the issuer changes amid the faults, and payments' proofs are asked for.
// A proof is an answer like any other, which the checker holds against all the rest. At the end, confirmed
// payments must have proofs, and the coordinators must be able to give a lost issuer its authority coin.
const successionsEvery = 4

const (
	successionPath = "a succession was confirmed"
	heirMintsPath  = "an heir minted"
	proofPath      = "a payment was proven"
	recoveredPath  = "the authority coin was recovered"
)

// attest stands in for a replica's signature.
func attest(statement []byte) (money.P256Signature, error) { return sha512.Sum512(statement), nil }

func (c *changer) expect(issuer money.Owner) {
	t := *c.latest
	t.Issuer = issuer
	c.latest = &t
}

func (o *operator) expect(issuer money.Owner) {
	o.command(clustermap.Command{Verb: clustermap.ExpectIssuer, Issuer: issuer})
}

func (r *run) startSuccessions() {
	t, succeed := r.traffic, workload.Succeed(r.changer.expect)
	note := func(a *workload.Action) {
		for _, p := range a.Payments {
			if left, mints := p.Authority(); p.Outcome == check.Confirmed && mints && left.Owner != r.genesis.issuer {
				r.reach(heirMintsPath)
			} else if p.Outcome == check.Confirmed && p.Kind == money.Succession {
				r.reach(successionPath)
			}
		}
	}
	often := func(times int, do func()) {
		r.every(r.plan.faultTime/time.Duration(times), func() bool {
			t.soon(do)
			return !t.stopped
		})
	}
	often(spread(r.Rand, 2, 8), func() { t.generator.Start(succeed, time.Time{}, note) })
	often(spread(r.Rand, 2, 20), func() { t.generator.Start(pick(r.Rand, workload.Mint, workload.RedeemByAuthority), time.Time{}, note) })
	often(spread(r.Rand, 10, 100), func() {
		if sent := r.provider.sent; len(sent) > 0 {
			r.provider.prove([]*workload.Payment{pick(r.Rand, sent...), sent[len(sent)-1]}, func(*workload.Payment) {})
		}
	})
}

// poll has a validator put a question to every replica of every coordinator.
func (p *provider) poll(question protocol.Polled, heard func(protocol.Node, protocol.Polled)) {
	v := pick(p.Rand, p.cluster.validators...)
	v.Do(func() {
		for _, group := range v.local.topology.Coordinators {
			v.Process().(*dispatch.Dispatcher).Poll(group, question, heard) // for good, since late answers are judged too
		}
	})
}

// prove passes on each payment that two sites attest.
func (p *provider) prove(payments []*workload.Payment, proven func(*workload.Payment)) {
	ask, sites := new(protocol.ProofAsk), make([]protocol.SiteSet, len(payments))
	for _, payment := range payments {
		ask.Refs = append(ask.Refs, payment.Ref)
	}
	p.poll(ask, func(from protocol.Node, answer protocol.Polled) {
		for i, signature := range answer.(*protocol.Proofs).Signatures {
			if signature != must(attest(money.Statement(p.genesis.network, 0, payments[i].Ref.ID(p.genesis.network)))) {
				continue
			}
			p.tracef("payment %d is attested by %s", payments[i].ID, from)
			if sites[i] |= protocol.SetOf(from.Site); sites[i].Len() == 2 {
				p.reach(proofPath)
				p.history.Told(payments[i].ID, check.Confirmed)
				proven(payments[i])
			}
		}
	})
}

// repeatUntil asks at once, and again whenever a provider would, each time that its result is called.
func (p *provider) repeatUntil(done func() bool, ask func()) func() bool {
	var next time.Duration
	return func() bool {
		if !done() && p.simulation.Now() >= next {
			next = p.simulation.Now() + resendAfter
			ask()
		}
		return done()
	}
}

// provesConfirmed asks for the proofs of some confirmed payments of any age.
func (p *provider) provesConfirmed() (done func() bool) {
	left := slices.DeleteFunc(shuffled(p.Rand, p.sent), func(payment *workload.Payment) bool { return !p.confirmed[payment] })
	left = left[:min(len(left), finalRepeats)]
	return p.repeatUntil(func() bool { return len(left) == 0 }, func() {
		p.prove(slices.Clone(left), func(proven *workload.Payment) {
			left = slices.DeleteFunc(left, func(payment *workload.Payment) bool { return payment == proven })
		})
	})
}

// recoversAuthority is an issuer that has lost its wallet.
func (p *provider) recoversAuthority() (done func() bool) {
	g, unspent := p.genesis, p.traffic.generator.Authority()
	found := unspent == g.authority()
	return p.repeatUntil(func() bool { return found }, func() {
		p.poll(new(protocol.AuthorityAsk), func(_ protocol.Node, answer protocol.Polled) {
			for _, raw := range answer.(*protocol.Authorities).Left {
				if a, err := money.DecodeAuthority(raw); !found && err == nil && a.Coin == unspent && a.Verify(g.network, g.issuer) == nil {
					found = true
					p.reach(recoveredPath)
				}
			}
		})
	})
}
