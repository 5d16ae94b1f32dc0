//go:build long && timed && linux

package attack

import (
	"bytes"
	"context"
	"crypto/tls"
	"encoding/json"
	"io"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"kestrel.example/kestrel/api/apiconnect"
	"kestrel.example/kestrel/internal/ops/cluster"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/money"
)

// cost.go: "a wallet that makes dust in bulk is stopped while its provider's other customers can still get small change".
// This wallet has 1,123 units, and sends the same ten payments again and again.
func TestOneCustomerCannotUseUpItsProvidersSmallChange(t *testing.T) {
	r, evil := startDirect(t, cluster.Plan{Layout: small}), money.GenerateKey()
	must(r.Kestrel(t.Context(), "credential", "limit", "--dust", "default", "100000"))
	alice, _ := r.wallet("alice")
	must(alice.Submit(t.Context(), r.c, r.order(alice, 1005, 0)))
	r.authority = must(alice.Authority())
	var payments []*money.Payment
	for coins := 512; coins > 0; coins /= 2 {
		small := slices.Repeat([]money.Output{{Owner: evil.Owner(), Value: 1}}, coins)
		p := r.payment(r.mint(evil.Owner(), 1, uint64(coins)+10), append(small, money.Output{Owner: evil.Owner(), Value: 10})...)
		p.Sign(evil)
		payments = append(payments, p)
	}
	sent, shared := new(atomic.Int64), r.http("")
	confirms := func(validator protocol.Node, p *money.Payment) bool {
		body := must(json.Marshal(map[string][]byte{"payment": p.Encode()}))
		response, err := shared.Post("https://"+r.api(validator)+apiconnect.ProviderServiceSubmitProcedure, "application/json", bytes.NewReader(body))
		if err != nil {
			return false
		}
		defer response.Body.Close()
		answer, _ := io.ReadAll(response.Body)
		return bytes.Contains(answer, []byte("CONFIRMED"))
	}
	validators := r.Config.NodesOf(protocol.Validator)
	for _, p := range payments {
		if !confirms(validators[0], p) {
			t.Fatal("a first copy was not confirmed")
		}
	}
	var copies sync.WaitGroup
	for _, validator := range validators {
		for _, p := range payments {
			copies.Go(func() {
				for n := 0; n < 250 && confirms(validator, p); n++ {
					sent.Add(1)
				}
			})
		}
	}
	copies.Wait()
	var counted uint64
	for _, report := range r.Reports(t.Context()) {
		if report.Validator != nil {
			counted += report.Validator.Providers["default"].Dust
		}
	}
	t.Logf("%d copies of 10 payments, which make 1,023 small coins, were counted as %d", sent.Load(), counted)
	if counted > 1023 {
		t.Error("copies that make no coin have used up the allowance")
	}
	ctx, stop := context.WithTimeout(t.Context(), 30*time.Second)
	defer stop()
	for _, validator := range validators {
		go func() {
			for ; ctx.Err() == nil; time.Sleep(20 * time.Millisecond) {
				confirms(validator, payments[len(payments)-1])
			}
		}()
	}
	time.Sleep(2 * time.Second)
	for range 5 {
		began := time.Now()
		p, err := alice.Pay(ctx, r.c, evil.Owner(), 1)
		if t.Log(time.Since(began), p.Result); time.Since(began) > 2*time.Second {
			t.Errorf("another customer's payment of 1 took %v: %v, %v", time.Since(began), p.Result, err)
		}
	}
}

// The ports let in 250 handshakes a second for each core, or 200 or 2,000 in all, because each is taken to cost under a millisecond.
func TestAStrangersHandshakeIsCheapWhateverItOffers(t *testing.T) {
	r := startDirect(t, cluster.Plan{Layout: small})
	shard := protocol.Node{Role: protocol.Shard}
	e := r.Config.Nodes[shard]
	type port struct {
		name, address string
		node          protocol.Node
	}
	for _, p := range []port{{"API", r.api(validatorB), validatorB}, {"peer", e.Address(e.PeerPort), shard}, {"admin", e.Address(e.AdminPort), shard}} {
		cost := func(config *tls.Config) time.Duration {
			n, before := 0, r.Usage(p.node).CPU
			for began := time.Now(); n < 300 && time.Since(began) < 3*time.Second; n++ {
				knock(t.Context(), p.address, config)
			}
			return (r.Usage(p.node).CPU - before) / time.Duration(n)
		}
		usual, chain := cost(&tls.Config{InsecureSkipVerify: true}), cost(homeMadeChain())
		curve := cost(&tls.Config{InsecureSkipVerify: true, CurvePreferences: []tls.CurveID{tls.CurveP521}})
		t.Logf("at the %s port a handshake takes %v, or %v with a long chain, or %v with a key share of P-521", p.name, usual, chain, curve)
		if max(chain, curve) > 3*usual {
			t.Fail()
		}
	}
}
