package wallet_test

import (
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"kestrel.example/kestrel/api/walletapi/walletapiconnect"
	"kestrel.example/kestrel/wallet"
)

func TestACopyThatLacksAServicesRequestIsStale(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l, w := newLedger(), mirrored(t)
		w.keepBusy(t, l)
		old := w.snapshot(t)
		request := func(reference string) {
			began, body := time.Now(), strings.NewReader(`{"owner": "default", "amount": 7, "reference": "`+reference+`"}`)
			call, answer := httptest.NewRequest("POST", "/"+walletapiconnect.WalletServiceName+"/MakeRequest", body), httptest.NewRecorder()
			call.Header.Set("Content-Type", "application/json")
			w.store.Handler(ledgerAfar{l}, wallet.ServiceOptions{}).ServeHTTP(answer, call)
			t.Logf("%s: status %d after %v", reference, answer.Code, time.Since(began))
		}
		request("tea")
		copied := old()
		wantErrorIs(t, copied.Check(t.Context(), l), wallet.ErrStale)
		t.Log(errorOf(copied.Request("tea")))
		l.before = away
		request("in an outage")
	})
}
