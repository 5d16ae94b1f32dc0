package load

import (
	"context"
	"slices"
	"testing"
	"time"

	"kestrel.example/kestrel/api"
	"kestrel.example/kestrel/client"
	"kestrel.example/kestrel/internal/lab/clients"
	"kestrel.example/kestrel/internal/lab/fund"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/money"
)

// An agreeable cluster confirms everything at once, and says that every coin is unspent.
type agreeable struct{ *bank }

func (agreeable) Send(r client.Request) error {
	r.Done(client.Result{Reason: api.Reason_REASON_SETTLED})
	return nil
}

func (agreeable) Coins(_ context.Context, coins ...money.Coin) ([]api.CoinState, error) {
	return slices.Repeat([]api.CoinState{api.CoinState_COIN_STATE_UNSPENT}, len(coins)), nil
}

// BenchmarkGenerator measures what making, checking and counting a payment costs, without the client.
func BenchmarkGenerator(b *testing.B) {
	for _, name := range []string{"payday", "phones"} {
		b.Run(name, func(b *testing.B) { generate(b, name) })
	}
}

func generate(b *testing.B, name string) {
	const rate, seconds = 170_000, 5
	target := Target{
		Funding: &fund.Plan{Seed: 1, Coins: 800_000_000, Phones: name == "phones"},
		Connect: func(Caller) (clients.Provider, error) { return agreeable{}, nil },
	}
	for b.Loop() {
		config := configOf(name, rate, seconds)
		config.Sites = []protocol.Site{0, 1, 2, 3, 4}
		l, err := Prepare(b.Context(), target, config)
		if err == nil {
			err = l.Drive(b.Context(), time.Now().Add(time.Millisecond))
		}
		if err != nil {
			b.Fatal(err)
		}
		b.ReportMetric(l.record.GeneratorCPU*1e6/(rate*seconds), "cpu-µs/payment")
		b.ReportMetric(l.record.Lateness.QuantileMS(0.99), "late-p99-ms")
	}
}
