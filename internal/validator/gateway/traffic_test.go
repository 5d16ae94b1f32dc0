//go:build long || tooling

package gateway

import (
	"net/http"
	"net/url"
	"testing"
	"time"

	"connectrpc.com/connect"

	"kestrel.example/kestrel/api"
	"kestrel.example/kestrel/api/apiconnect"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/validator/intake"
)

// The first must stay below 1, or a provider that makes a call for each payment could not reach its limit.
func TestACallWithAPaymentCostsLessTrafficThanOneAndInfoMore(t *testing.T) {
	const calls = 10
	r := newRig(t)
	r.limit(1000, 0)
	client := apiconnect.NewProviderServiceClient(r.as(protocol.Provider), r.url, connect.WithProtoJSON())
	info := func() { must(client.Info(t.Context(), connect.NewRequest(&api.InfoRequest{}))) }
	info()
	a := r.account()
	a.SetLimit(1000, time.Now().Add(time.Hour)) // nothing is refilled before then
	price := func(call func()) float64 {
		_, before, _ := r.queue.Spent(a.Account)
		for range calls {
			call()
		}
		_, after, _ := r.queue.Spent(a.Account)
		return (after - before) / calls
	}
	payment := r.split(7, 5) // which is as large as a purchase can be
	if got := price(func() { must(submit(t.Context(), client, payment.Encode())) }); got < intake.CallPrice || got >= 1 {
		t.Errorf("a call with a payment costs %.2f", got)
	}
	if got := price(info); got < 1 {
		t.Errorf("a call of Info costs %.2f", got)
	}
}

func TestOnlyOneCallersSmallCallsShareAHandler(t *testing.T) {
	r, a := newRig(t), newAccount("")
	handler := func(a *account, path string, bytes int64) http.Handler {
		return r.handlerOf(&http.Request{URL: &url.URL{Path: path}, ContentLength: bytes}, a)
	}
	const path = apiconnect.ProviderServiceCoinsProcedure
	shared := handler(a, path, smallCallBytes)
	if handler(a, path, 0) != shared {
		t.Error("two small calls have a handler each")
	}
	for name, other := range map[string]http.Handler{
		"a large call":           handler(a, path, smallCallBytes+1),
		"a call of unknown size": handler(a, path, -1),
		"another caller":         handler(newAccount(""), path, 0),
		"another method":         handler(a, apiconnect.ProviderServiceSubmitProcedure, 0),
	} {
		if other == shared {
			t.Errorf("%s shares the handler", name)
		}
	}
	handler(a, "/any/path", 0)
	if _, kept := a.handlers.Load("/any/path"); kept {
		t.Error("a caller can fill the memory with handlers")
	}
}
