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

// inTurns has twenty callers do something n times between them.
func inTurns(n int, do func()) {
	const callers = 20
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
