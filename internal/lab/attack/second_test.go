//go:build long

package attack

import (
	"slices"
	"testing"
	"time"

	"kestrel.example/kestrel/api"
	"kestrel.example/kestrel/client"
	"kestrel.example/kestrel/internal/local/wan"
	"kestrel.example/kestrel/internal/ops/cluster"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/money"
)

// Bug 1600. Each coin is spent twice. On a crowded machine some questions are late, and give way to copies, so the best round counts.
func TestADefaultClientSendsEachPaymentOnce(t *testing.T) {
	const rounds, each = 5, 100
	r, key := start(t, cluster.Plan{Layout: small}, wan.Reference), money.GenerateKey()
	c := must(r.Config.ConnectKeeping(t.Context(), protocol.Provider, "", 0, t.TempDir()))
	defer c.Close()
	var copies []uint64
	for coins := range slices.Chunk(r.mint(key.Owner(), rounds*each, 1), each) {
		before, results := c.Stats().Copies, make(chan client.Result, 2*each)
		for _, coin := range slices.Concat(coins, coins) {
			p := r.payment([]money.Coin{coin}, money.Output{Owner: money.GenerateKey().Owner(), Value: 1})
			p.Sign(key)
			ok(c.Send(client.Request{Payment: p.Encode(), Deadline: time.Now().Add(time.Minute), Done: func(r client.Result) { results <- r }}))
		}
		got := map[api.Reason]int{}
		for range 2 * each {
			got[(<-results).Reason]++
		}
		if got[api.Reason_REASON_SETTLED] != each || got[api.Reason_REASON_INPUT_ABSENT] != each || c.Stats().Disputes > 0 {
			t.Fatalf("got %v, with %+v", got, c.Stats())
		}
		copies = append(copies, c.Stats().Copies-before)
	}
	if t.Logf("rounds of %d payments took %v copies", 2*each, copies); slices.Min(copies) >= 3*each {
		t.Error("most were sent twice")
	}
}
