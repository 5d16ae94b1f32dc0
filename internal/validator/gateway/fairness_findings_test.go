//go:build findings

package gateway

import (
	"context"
	"slices"
	"testing"
	"time"

	"connectrpc.com/connect"

	"kestrel.example/kestrel/api"
	"kestrel.example/kestrel/internal/base/sleep"
	"kestrel.example/kestrel/internal/base/timing"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/validator/intake"
	"kestrel.example/kestrel/money"
)

// Bug 5300.
func TestOneProvidersRefusalsHoldUpNoOthersConnection(t *testing.T) {
	r := newRig(t)
	flood := func() { // stands for the refused calls of another provider's connections
		for range 4 * refusalsPerCore * intake.Cores {
			r.refusals.next(time.Now())
		}
	}
	flood()
	go func() {
		for sleep.For(t.Context(), timing.RoundTrip) {
			flood()
		}
	}()
	honest := r.provider()
	r.core.stalled.Store(true)
	must(submit(t.Context(), honest, r.payment().Encode())) // which is told to try again
	r.core.stalled.Store(false)
	began := time.Now()
	if response := must(submit(t.Context(), honest, r.payment().Encode())); time.Since(began) > timing.Failover {
		t.Errorf("after one refusal, its next payment gets %v in %v", response.Reason, time.Since(began))
	}
}

// A deafCore answers no question that waits for a payment.
type deafCore struct{ *fakeCore }

func (deafCore) Await([]protocol.Ref, func(int, protocol.Answer)) {}

// Bug 5301.
func TestOldQuestionsAreBoundedWhateverCallBringsThem(t *testing.T) {
	r := newRig(t)
	config := r.config
	config.Core = deafCore{r.core}
	g, flooder := New(config), newAccount("flooder")
	gone, leave := context.WithCancel(context.WithValue(t.Context(), callKey{}, &call{caller: caller{account: flooder, id: must(r.cluster.Credential(protocol.Provider, "")).Identity}}))
	leave()
	const items = api.MaxRequestItems
	request, w := &api.SubmitManyRequest{Refs: slices.Repeat([]*api.Ref{api.NewRef(money.Ref{Expiry: 1})}, items)}, g.newWorker()
	for range maxOldQuestions/items + 1 {
		_, _ = providerService{g}.SubmitMany(gone, connect.NewRequest(request)) // its caller has left
		if flooder.Shed.Load() > 0 {
			break
		}
		w.runBatch(t.Context(), func() {})
	}
	if open := flooder.Received.Load() - flooder.Shed.Load(); open > maxOldQuestions {
		t.Errorf("%d old questions of one provider are open", open)
	}
}
