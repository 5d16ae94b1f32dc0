//go:build long && linux

package attack

import (
	"maps"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"connectrpc.com/connect"

	"kestrel.example/kestrel/api"
	"kestrel.example/kestrel/api/apiconnect"
	"kestrel.example/kestrel/internal/local"
	"kestrel.example/kestrel/internal/ops/cluster"
	"kestrel.example/kestrel/money"
)

// BenchmarkWhatHasAPrice reports the processor time that a validator, and the whole cluster, spend on
// each thing that package intake has a price for, beyond what they spend when idle. Run it with -benchtime 1x.
func BenchmarkWhatHasAPrice(b *testing.B) {
	const payments = 60_000
	r := startWith(b, local.Options{Plan: cluster.Plan{Layout: small}, Prepare: withoutShaper})
	key, nodes := money.GenerateKey(), slices.Collect(maps.Keys(r.Config.Nodes))
	coins := r.mint(key.Owner(), 2*payments, 100)
	purchases := func(spoil byte) (all [][]byte) {
		for two := range slices.Chunk(coins, 2) {
			p := r.payment(two, two[0].Output, two[1].Output)
			p.Sign(key)
			p.Signatures[0].Bytes[40] ^= spoil
			all = append(all, p.Encode())
		}
		return all
	}
	good, rivals, forged := purchases(0), purchases(0), purchases(1)

	connection := r.http("")
	connection.Timeout = 0
	provider := apiconnect.NewProviderServiceClient(connection, "https://"+r.api(validatorB))
	inJSON := apiconnect.NewProviderServiceClient(connection, "https://"+r.api(validatorB), connect.WithProtoJSON())
	post := func(c *http.Client, method, body string) {
		if answer := r.post(c, method, "application/json", []byte(body)); !strings.HasPrefix(answer, "200") {
			b.Error(answer)
		}
	}
	ask := func(expiry int64) {
		inTurns(payments/100, func() {
			var refs []*api.Ref
			for range 100 {
				refs = append(refs, api.NewRef((&money.Payment{Expiry: expiry, Nonce: rand.Uint64()}).Ref()))
			}
			must(provider.Outcomes(b.Context(), connect.NewRequest(&api.OutcomesRequest{Refs: refs})))
		})
	}
	// These check every answer. They ask about the purchases, once those have settled.
	var refs []*api.Ref
	var made []*api.Coin
	for _, raw := range good[:api.MaxRequestItems] {
		var p money.Payment
		ref := must(p.Decode(raw))
		refs, made = append(refs, api.NewRef(ref)), append(made, api.NewCoin(p.Coin(ref.ID(p.Network), 0)))
	}
	expect := func(right bool) {
		if !right {
			b.Error("an answer is wrong")
		}
	}
	outcomes := func(c apiconnect.ProviderServiceClient, calls, each int) func() {
		return func() {
			inTurns(calls, func() {
				got := must(c.Outcomes(b.Context(), connect.NewRequest(&api.OutcomesRequest{Refs: refs[rand.N(len(refs)-each+1):][:each]}))).Msg.Outcomes
				expect(len(got) == each && !slices.ContainsFunc(got, func(o *api.Outcome) bool { return o.Reason != api.Reason_REASON_SETTLED }))
			})
		}
	}
	lookUp := func(c apiconnect.ProviderServiceClient, calls, each int) func() {
		return func() {
			inTurns(calls, func() {
				got := must(c.Coins(b.Context(), connect.NewRequest(&api.CoinsRequest{Coins: made[rand.N(len(made)-each+1):][:each]}))).Msg.States
				expect(slices.Equal(got, slices.Repeat([]api.CoinState{api.CoinState_COIN_STATE_UNSPENT}, each)))
			})
		}
	}
	submit := func(c apiconnect.ProviderServiceClient, calls int) func() {
		return func() {
			inTurns(calls, func() {
				got := must(c.Submit(b.Context(), connect.NewRequest(&api.SubmitRequest{Payment: good[rand.N(len(good))]})))
				expect(got.Msg.Reason == api.Reason_REASON_SETTLED)
			})
		}
	}
	// cores returns what the validator and the cluster use while something is done, and for how many seconds.
	cores := func(do func()) (validator, all, seconds float64) {
		began, one, every := time.Now(), r.Usage(validatorB).CPU, r.Usage(nodes...).CPU
		do()
		seconds = time.Since(began).Seconds()
		return (r.Usage(validatorB).CPU - one).Seconds() / seconds, (r.Usage(nodes...).CPU - every).Seconds() / seconds, seconds
	}
	idleValidator, idleCluster, _ := cores(func() { time.Sleep(3 * time.Second) })
	padded := `{"payment":"` + strings.Repeat(`\u0041`, 100*4096/6&^3) + `"}`
	for _, c := range []struct {
		name  string
		count float64
		do    func()
	}{
		{"purchase", payments, func() { r.stream(provider, good, 100, api.Reason_REASON_SETTLED) }},
		{"repeat", payments, func() { r.stream(provider, good, 100, api.Reason_REASON_SETTLED) }},
		{"rejection", payments, func() { r.stream(provider, rivals, 100, api.Reason_REASON_INPUT_ABSENT) }},
		{"question", payments, func() { ask(r.c.Info().Expiry()) }},
		{"Submit of a repeat", 5000, submit(provider, 5000)},
		{"Submit of a repeat in JSON", 5000, submit(inJSON, 5000)},
		{"Outcomes of 1", 5000, outcomes(provider, 5000, 1)},
		{"Outcomes of 1 in JSON", 5000, outcomes(inJSON, 5000, 1)},
		{"outcome among 2048", callers * 2048, outcomes(provider, callers, 2048)},
		{"outcome among 1024 in JSON", callers * 1024, outcomes(inJSON, callers, 1024)},
		{"Coins of 1", 5000, lookUp(provider, 5000, 1)},
		{"Coins of 1 in JSON", 5000, lookUp(inJSON, 5000, 1)},
		{"coin among 2048", callers * 2048, lookUp(provider, callers, 2048)},
		{"coin among 1024 in JSON", callers * 1024, lookUp(inJSON, callers, 1024)},
		{"call of Info", 20_000, func() { inTurns(20_000, func() { post(connection, "Info", "{}") }) }},
		{"message", 200_000, func() { r.stream(provider, make([][]byte, 200_000), 1, api.InvalidReason(money.Malformed)) }},
		{"4096 bytes of JSON", 30_000, func() { inTurns(300, func() { post(connection, "Submit", padded) }) }},
		{"connection", 400, func() {
			for range 400 {
				c := r.http("")
				post(c, "Info", "{}")
				c.CloseIdleConnections()
			}
		}},
		{"forgery", payments, func() { r.stream(provider, forged, 100, api.Reason_REASON_BAD_SIGNATURE) }},
	} {
		b.Run(c.name, func(b *testing.B) {
			validator, all, seconds := cores(c.do)
			b.ReportMetric(0, "ns/op")
			b.ReportMetric((validator-idleValidator)*seconds*1e6/c.count, "validator-µs")
			b.ReportMetric((all-idleCluster)*seconds*1e6/c.count, "cluster-µs")
			b.ReportMetric(c.count/seconds, "a-second")
		})
	}
}

const callers = 100

// inTurns has many callers do something n times between them.
func inTurns(n int, do func()) {
	var all sync.WaitGroup
	for range callers {
		all.Go(func() {
			for range n / callers {
				do()
			}
		})
	}
	all.Wait()
}

// stream keeps so few payments under way that none should be refused, and expects one answer to them all.
func (r *rig) stream(provider apiconnect.ProviderServiceClient, payments [][]byte, perMessage int, want api.Reason) {
	stream, underWay := provider.SubmitStream(r.t.Context()), make(chan struct{}, knob("UNDER_WAY", 1000))
	defer stream.CloseResponse()
	go func() {
		defer stream.CloseRequest()
		for message := range slices.Chunk(payments, perMessage) {
			for range message {
				underWay <- struct{}{}
			}
			ok(stream.Send(&api.SubmitStreamRequest{Payments: message}))
		}
	}()
	answers := map[api.Reason]int{}
	for left := len(payments); left > 0; {
		for _, reason := range must(stream.Receive()).Reasons {
			<-underWay
			answers[reason]++
			left--
		}
	}
	if answers[want] != len(payments) {
		r.t.Errorf("the answers are %v, want only %v", answers, want)
	}
}
