//go:build long || race

package attack

import (
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"kestrel.example/kestrel/api"
	"kestrel.example/kestrel/internal/local/wan"
	"kestrel.example/kestrel/internal/ops/cluster"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/protocol/health"
	"kestrel.example/kestrel/internal/protocol/stamp"
	"kestrel.example/kestrel/internal/validator/verify"
	"kestrel.example/kestrel/money"
)

// derive returns the swap of a valid payment.
func (r *rig) derive(holder protocol.Node, p *money.Payment) protocol.Swap {
	v := verify.NewChecker(r.Config.Genesis.Network, r.Config.Genesis.Issuer(), must(r.Config.CoinKeys(holder)))
	must(v.Add(p.Encode(), nil))
	swaps, _ := v.Verify(1)
	return swaps[0]
}

// stampOf asks a true checker, as any validator may.
func (f forger) stampOf(p *money.Payment) protocol.Stamp {
	id := p.Nonce | 1
	checked := ask(f.thief, checkerE, &protocol.Check{ID: id, GroupSize: 1, Payments: [][]byte{p.Encode()}}, func(m *protocol.Checked) bool { return m.ID == id })
	return protocol.NewStamp(checkerE, checked.Seals[0])
}

// wantRefused sends a swap to every replica of its home.
func (f forger) wantRefused(what string, s protocol.Swap) {
	for site := range protocol.Site(protocol.Sites) {
		reply := ask(f.thief, coordinatorB.At(site), &protocol.Submit{Swaps: []protocol.Swap{s}}, func(m *protocol.Answers) bool { return len(m.Replies) > 0 && m.Replies[0].Tag == s.Tag })
		if reply.Replies[0].Answer != protocol.Unstamped {
			f.t.Errorf("%s, by way of site %s, has the answer %d", what, site, reply.Replies[0].Answer)
		}
	}
}

func (r *rig) wantUnspent(coins ...money.Coin) {
	if states := must(r.c.Coins(r.t.Context(), coins...)); slices.ContainsFunc(states, func(s api.CoinState) bool { return s != api.CoinState_COIN_STATE_UNSPENT }) {
		r.t.Errorf("the coins are %v", states)
	}
	if !r.audit("afterwards") {
		r.t.Error("the audit does not balance")
	}
}

func (r *rig) wantAlarm(names string) {
	for deadline := time.Now().Add(20 * time.Second); ; time.Sleep(200 * time.Millisecond) {
		problems := r.Config.Map().Diagnose(r.Reports(r.t.Context())).Problems
		if slices.ContainsFunc(problems, func(p health.Problem) bool { return strings.Contains(p.What, names) }) {
			return
		} else if time.Now().After(deadline) {
			r.t.Fatalf("the status does not name %s: %+v", names, problems)
		}
	}
}

// The thief has all of a validator's files, and has seen the victim's coin, and a payment of it that is yet to be sent.
func TestAStolenValidatorCanNeitherTakeACoinNorMakeMoney(t *testing.T) {
	r := start(t, cluster.Plan{Layout: small}, wan.None)
	victim, self := money.GenerateKey(), protocol.Node{Role: protocol.Validator, Site: 4}
	seen := r.mint(victim.Owner(), 1, 1000)[0]
	f := r.stealValidator()
	own := r.mint(f.key.Owner(), 1, 5)[0]
	theft := f.unstamped([]protocol.Hash{must(f.hasher.Hash(&seen))}, seen.Value)
	f.wantRefused("a theft with no stamp", theft)
	f.wantRefused("money with no stamp", f.unstamped([]protocol.Hash{must(f.hasher.Hash(&own))}, 1e15))

	// It has a checker stamp what it can: its own payment, and the victim's.
	for _, p := range []struct {
		coin money.Coin
		key  money.PrivateKey
	}{{own, f.key}, {seen, victim}} {
		payment := r.payment([]money.Coin{p.coin}, money.Output{Owner: victim.Owner(), Value: p.coin.Value})
		payment.Sign(p.key)
		good := r.derive(self, payment)
		good.Stamp = f.stampOf(payment)
		for what, change := range map[string]func(*protocol.Swap){
			"another payee":  func(s *protocol.Swap) { s.Outputs = theft.Outputs },
			"another input":  func(s *protocol.Swap) { s.Inputs = append(slices.Clip(s.Inputs), theft.Outputs...) },
			"more money":     func(s *protocol.Swap) { s.Outputs = slices.Concat(s.Outputs, f.unstamped(nil, 1e15).Outputs) },
			"another expiry": func(s *protocol.Swap) { s.Expiry-- },
		} {
			changed := good
			change(&changed)
			f.wantRefused("a stamped payment with "+what, changed)
		}
	}

	// A checker stamps no payment that is not valid.
	unsigned := r.payment([]money.Coin{seen}, money.Output{Owner: f.key.Owner(), Value: seen.Value})
	unsigned.Sign(f.key)
	inflated := r.payment([]money.Coin{own}, money.Output{Owner: f.key.Owner(), Value: 1e15})
	inflated.Sign(f.key)
	mint := r.payment([]money.Coin{r.authority}, money.Output{Owner: r.Config.Genesis.Issuer()}, money.Output{Owner: f.key.Owner(), Value: 1e15})
	mint.Kind, mint.Amount = money.Mint, 1e15
	mint.Sign(f.key)
	for i, p := range []*money.Payment{unsigned, inflated, mint} {
		if s := f.stampOf(p); s.Seal() != (protocol.Seal{}) {
			t.Errorf("invalid payment %d has been stamped", i)
		}
	}

	// Its own credential gives no key that counts, nor may it offer one or ask for one.
	ownKey := stamp.Key(must(must(r.Config.NodeCredential(self)).DeriveKey("kestrel/1/stamp")))
	f.Send(coordinatorB, protocol.Encode(&protocol.Key{Secret: ownKey}))
	theft.Stamp = protocol.NewStamp(checkerE, ownKey.NewSealer().Seal(&theft))
	f.wantRefused("a theft with a stamp of its own", theft)

	r.wantUnspent(seen, own)
	r.wantAlarm("validator-0-e with checker-0-e")
	honest := r.payment([]money.Coin{seen}, seen.Output)
	if honest.Sign(victim); !r.submit(honest, 20*time.Second).Confirmed() {
		t.Error("the victim cannot pay")
	}
}

// The thief has all of a checker's files. It gives a validator stamps for thefts in place of the true ones, and sends thefts itself.
func TestAStolenCheckerCanNeitherTakeACoinNorMakeMoney(t *testing.T) {
	r := start(t, cluster.Plan{Layout: small}, wan.None)
	victim, validator := money.GenerateKey(), protocol.Node{Role: protocol.Validator, Site: 4}
	coins := r.mint(victim.Owner(), 4, 1000)
	f := forger{r.takeOver(checkerE, false), r, must(r.Config.CoinKeys(checkerE)).NewHasher(), money.GenerateKey()}
	theft := f.swap([]protocol.Hash{must(f.hasher.Hash(&coins[0]))}, 1e15)
	var lying sync.WaitGroup
	t.Cleanup(lying.Wait)
	lying.Go(func() {
		for {
			select {
			case m := <-f.heard:
				if check, is := m.(*protocol.Check); is {
					f.Send(validator, protocol.Encode(&protocol.Checked{ID: check.ID, Seals: slices.Repeat([]protocol.Seal{theft.Stamp.Seal()}, len(check.Payments))}))
				}
			case <-t.Context().Done():
				return
			}
		}
	})

	// Its own transport would not send these, so they are also put to the rule by which every receiver goes.
	submit, topology := protocol.Encode(&protocol.Submit{Swaps: []protocol.Swap{theft}}), r.Config.Map().Topology
	for _, to := range r.Config.AllNodes() {
		for _, frame := range [][]byte{submit, protocol.Encode(&protocol.Relay{Outsider: validator, Frame: submit}), protocol.Encode(&protocol.Orders{})} {
			if f.Send(to, frame); topology.Admit(checkerE, to, frame) == nil {
				t.Errorf("%s would take a frame of kind %d from a checker", to, protocol.KindOf(frame))
			}
		}
	}

	// The payments that pass through its site settle as they were signed, until one has met its false stamp.
	there, coin := r.connect(protocol.Provider, "", 4), coins[1]
	disputed := func() bool {
		return strings.Contains(fmt.Sprint(r.Config.Map().Diagnose(r.Reports(t.Context())).Problems), "validator-0-e with checker-0-e")
	}
	for deadline := time.Now().Add(time.Minute); !disputed(); {
		p := r.payment([]money.Coin{coin}, coin.Output)
		id := p.Sign(victim)
		if result := must(there.Submit(t.Context(), p.Encode())); !result.Confirmed() || time.Now().After(deadline) {
			t.Fatalf("a payment is %v, and the status names no checker", result)
		}
		coin = p.Coin(id, 0)
	}
	r.wantUnspent(coins[0], coin, coins[2])
}

func TestTrapD6PaymentsGoOnWithoutASitesCheckersAndStopWithoutAny(t *testing.T) {
	r := start(t, cluster.Plan{Layout: small}, wan.None)
	key := money.GenerateKey()
	coins := r.mint(key.Owner(), 2, 1000)
	var payments []*money.Payment
	for _, coin := range coins {
		p := r.payment([]money.Coin{coin}, coin.Output)
		p.Sign(key)
		payments = append(payments, p)
	}
	pay := func(p *money.Payment, patience time.Duration) api.Answer {
		return r.submit(p, patience).Reason.Answer()
	}
	checkers := r.Config.NodesOf(protocol.Checker)
	r.Pause(checkers[1])
	if r.Kill(checkers[2:]...); pay(payments[0], 20*time.Second) != api.Answer_ANSWER_CONFIRMED {
		t.Error("one checker is not enough")
	}
	r.Kill(checkers...)
	if answer := pay(payments[1], 3*time.Second); answer == api.Answer_ANSWER_CONFIRMED || answer == api.Answer_ANSWER_REJECTED {
		t.Errorf("with no checker a payment is %v", answer)
	}
	r.wantAlarm("No checker answers")
	ok(r.Restart(checkers[4]))
	if answer := pay(payments[1], 20*time.Second); answer != api.Answer_ANSWER_CONFIRMED { // the same one, since it is in doubt
		t.Errorf("once a checker is back, the payment is %v", answer)
	}
}
