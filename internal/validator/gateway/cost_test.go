package gateway

import (
	"bytes"
	"cmp"
	"slices"
	"strings"
	"sync"
	"testing"

	"kestrel.example/kestrel/api"
	"kestrel.example/kestrel/internal/ops/cluster"
	"kestrel.example/kestrel/internal/ops/pki"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/validator/intake"
	"kestrel.example/kestrel/money"
)

// split returns a payment that turns one coin into n coins of some value.
func (r *rig) split(n int, value uint64) *money.Payment {
	p := r.payment()
	p.Inputs[0].Value, p.Signatures = uint64(n)*value, nil
	p.Outputs = slices.Repeat([]money.Output{{Owner: payer.Owner(), Value: value}}, n)
	p.Sign(payer)
	return p
}

// account returns that of the default provider, once it has called.
func (r *rig) account() *account {
	r.callers.mu.Lock()
	defer r.callers.mu.Unlock()
	return r.callers.accounts[pki.Identity{Role: protocol.Provider, Name: cluster.DefaultName}]
}

func TestALargePaymentGetsThroughALowLimitAndLeavesADebt(t *testing.T) {
	r := newRig(t)
	r.limit(2, 0)
	got := r.streamAll([][]byte{r.split(1024, 100).Encode(), r.payment().Encode()})
	if !slices.Equal(got, []api.Reason{api.Reason_REASON_SETTLED, api.Reason_REASON_RATE_LIMITED}) {
		t.Errorf("got %v", got)
	}
}

func TestDustIsRationedAndOnlyWhatIsMadeCounts(t *testing.T) {
	r := newRig(t)
	r.limit(0, 1000)
	const settled, limited = api.Reason_REASON_SETTLED, api.Reason_REASON_RATE_LIMITED
	first := r.split(400, 1).Encode()
	for i, step := range []struct {
		payment []byte
		want    api.Reason
	}{
		{forged(r.split(400, 1)), api.Reason_REASON_BAD_SIGNATURE},
		{r.split(400, 1).Encode(), api.Reason_REASON_INPUT_ABSENT},
		{first, settled},
		{first, settled}, // a copy adds nothing
		{r.split(400, 9).Encode(), limited},
		{r.split(400, 10).Encode(), limited},
		{r.split(400, 1_000_000).Encode(), limited},
		{r.split(202, 10).Encode(), settled},
		{r.split(1000, 999).Encode(), limited},
		{r.split(1000, 1000).Encode(), limited},
		{r.split(3, 10).Encode(), settled},
		{r.split(2, 7).Encode(), settled},
	} {
		r.core.mu.Lock()
		r.core.rejects = step.want == api.Reason_REASON_INPUT_ABSENT
		r.core.mu.Unlock()
		if got := r.streamAll([][]byte{step.payment})[0]; got != step.want {
			t.Errorf("payment %d got %v, want %v", i, got, step.want)
		}
	}
	if got := r.Report().Providers[cluster.DefaultName].Dust; got != 397+199 {
		t.Errorf("the report shows %d coins of dust", got)
	}
}

func TestPaymentThatIsToldToTryAgainIsChargedOnce(t *testing.T) {
	r := newRig(t)
	r.limit(0, 1000)
	payroll := r.split(403, 50).Encode()
	for _, answer := range []protocol.Answer{protocol.Unavailable, protocol.Overloaded, 0} {
		r.core.mu.Lock()
		r.core.tryAgain = answer
		r.core.mu.Unlock()
		for _, got := range r.streamAll([][]byte{payroll, payroll, payroll}) {
			if got != intake.Reasons[cmp.Or(answer, protocol.Confirmed)] {
				t.Errorf("got %v", got)
			}
		}
	}
	if got := r.streamAll([][]byte{r.split(303, 50).Encode()})[0]; got != api.Reason_REASON_SETTLED || r.account().ration.report() != 700 {
		t.Errorf("half of the 600 that should be left got %v, and %d are counted", got, r.account().ration.report())
	}
}

func TestItemsAreCountedBeforeTheyAreDecoded(t *testing.T) {
	for name, bomb := range map[string][]byte{
		"proto": bytes.Repeat([]byte{0x0a, 0}, 1<<19),
		"json":  []byte(`{"coins":[` + strings.Repeat("{},", 300_000) + "{}]}"),
	} {
		var message api.CoinsRequest
		if err := (codec{name, new(sync.Mutex)}).Unmarshal(bomb, &message); err == nil || len(message.Coins) > 0 {
			t.Errorf("%s: decoded %d items, with error %v", name, len(message.Coins), err)
		}
	}
}

func TestTheLargestRequestsAreDecoded(t *testing.T) {
	coin := api.NewCoin(money.Coin{Index: 1, Output: money.Output{KeyVersion: 1, Owner: payer.Owner(), Value: 1}})
	largest := &api.CoinsRequest{Coins: slices.Repeat([]*api.Coin{coin}, api.MaxRequestItems)}
	for _, name := range []string{"proto", "json"} {
		c := codec{name, new(sync.Mutex)}
		if err := c.Unmarshal(must(c.Marshal(largest)), new(api.CoinsRequest)); err != nil {
			t.Errorf("%s: %v", name, err)
		}
	}
}
