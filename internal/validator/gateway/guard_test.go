//go:build long || tooling

package gateway

import (
	"context"
	"testing"
	"time"
	"unsafe"

	"connectrpc.com/connect"

	"kestrel.example/kestrel/api"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/replica/witness/guard"
	"kestrel.example/kestrel/internal/validator/intake"
	"kestrel.example/kestrel/money"
)

// stopsOn makes a call of a gateway that has no worker running. It lets flip at the request while that
// waits in the queue, and at the worker while its batch is open. It reports whether a guard failed.
func stopsOn(r *rig, call func(context.Context, providerService), queued func(intake.Request), open func(*worker)) bool {
	own := r.ownCall()
	g, stopped := New(r.config), make(chan bool, 2)
	g.callers = r.callers
	ctx, cancel := context.WithCancel(context.WithValue(r.Context(), callKey{}, own))
	defer cancel()
	catch := func() {
		cause := recover()
		if stopped <- cause == guard.ErrChanged; cause != nil {
			cancel()
		}
	}
	go func() {
		defer catch()
		call(ctx, providerService{g})
	}()
	func() {
		defer catch()
		w := g.newWorker()
		select {
		case <-g.queue.Pushed():
		case <-stopped:
			r.Fatal("the call was refused")
		}
		part, _ := g.queue.Take(time.Now())
		queued(part.Jobs[0].Request)
		w.start(part)
		open(w)
		w.finish()
	}()
	first := <-stopped
	return first || <-stopped
}

func (r *rig) ownCall() *call {
	id := r.issue("flipped", r.TempDir()+"/flipped.pem")
	r.callers.reload()
	return &call{caller: caller{id: id, account: &account{Account: intake.NewAccount()}}}
}

func TestTheGatewayStopsBeforeItAnswersFromAValueThatHasChanged(t *testing.T) {
	pay := func(r *rig) func(context.Context, providerService) {
		return func(ctx context.Context, s providerService) {
			_, _ = s.Submit(ctx, connect.NewRequest(&api.SubmitRequest{Payment: r.payment().Encode()}))
		}
	}
	ask := func(r *rig) func(context.Context, providerService) {
		return func(ctx context.Context, s providerService) {
			_, _ = s.Outcomes(ctx, connect.NewRequest(&api.OutcomesRequest{Refs: []*api.Ref{api.NewRef(r.payment().Ref())}}))
		}
	}
	lookUp := func(r *rig) func(context.Context, providerService) {
		return func(ctx context.Context, s providerService) {
			_, _ = s.Coins(ctx, connect.NewRequest(&api.CoinsRequest{Coins: []*api.Coin{api.NewCoin(r.payment().Coin(money.ID{}, 0))}}))
		}
	}
	for name, test := range map[string]struct {
		call   func(*rig) func(context.Context, providerService)
		queued func(intake.Request)
		open   func(*worker)
	}{
		"a payment's bytes":    {pay, func(q intake.Request) { q.(*submission).payments[0][50] ^= 1 }, nil},
		"a payment's place":    {pay, nil, func(w *worker) { *(*int)(unsafe.Pointer(&w.tickets[0].index)) ^= 1 }},
		"a question's expiry":  {ask, func(q intake.Request) { q.(outcomeQuestions).refs[0].Expiry ^= 1 << 30 }, nil},
		"a coin that is asked": {lookUp, func(q intake.Request) { q.(coinQuestions).coins[0].Index ^= 1 }, nil},
	} {
		t.Run(name, func(t *testing.T) {
			if test.queued == nil {
				test.queued = func(intake.Request) {}
			} else {
				test.open = func(*worker) {}
			}
			if r := newRig(t); !stopsOn(r, test.call(r), test.queued, test.open) {
				t.Error("the call was answered")
			}
		})
	}
}

// A payment that adds dust is first asked about, and a question with another expiry could call it expired.
func TestAPaymentThatHasChangedIsNotAskedAbout(t *testing.T) {
	defer func() {
		if cause := recover(); cause != guard.ErrChanged {
			t.Errorf("the gateway stopped with %v", cause)
		}
	}()
	r := newRig(t)
	w := r.newWorker()
	must(w.checker.Add(r.payment().Encode(), nil))
	swaps, _ := w.checker.Verify(1)
	swaps[0].Expiry ^= 1 << 30
	r.refuseUnlessSettled([]protocol.Swap{swaps[0]}, nil)
}
