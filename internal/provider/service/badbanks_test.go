package service

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"kestrel.example/kestrel/api/walletapi"
	"kestrel.example/kestrel/api/walletapi/walletapiconnect"
	"kestrel.example/kestrel/client"
	"kestrel.example/kestrel/wallet"
)

func TestAProvidersRedirectIsNotFollowed(t *testing.T) {
	c := newCountry(t)
	payer, _ := c.newBank("payer")
	bank, _ := c.newBank("bank")
	var asked, followed atomic.Int32
	serve := func(handler http.HandlerFunc) *httptest.Server {
		s := httptest.NewUnstartedServer(handler)
		s.TLS = bank.credential.ServerConfigForProviders()
		s.StartTLS()
		t.Cleanup(s.Close)
		return s
	}
	unlisted := serve(func(http.ResponseWriter, *http.Request) { followed.Add(1) })
	listed := serve(func(w http.ResponseWriter, r *http.Request) {
		asked.Add(1)
		http.Redirect(w, r, unlisted.URL+r.URL.Path, http.StatusTemporaryRedirect)
	})
	c.listings.Store("bank", client.Listing{Addresses: []string{listed.Listener.Addr().String()}, Serials: []string{bank.credential.Serial}})
	link := newBankLink("bank", payer.credential, &listings{source: c})
	defer link.transport.CloseIdleConnections()
	if _, err := link.post(t.Context(), []wallet.Receipt{{}}); err == nil || asked.Load() != 1 || followed.Load() != 0 {
		t.Errorf("it gives %v, after %d calls of the listed host and %d of the other", err, asked.Load(), followed.Load())
	}
}

func TestThePortForProvidersHasNoOtherCall(t *testing.T) {
	c := newCountry(t)
	payer, _ := c.newBank("payer")
	bank, _ := c.newBank("bank")
	bank.serve()
	link := newBankLink("bank", payer.credential, &listings{source: c})
	defer link.transport.CloseIdleConnections()
	paths := []string{"/metrics", "/health", "/receipts/default"}
	for name := range calls {
		paths = append(paths, "/"+walletapiconnect.WalletServiceName+"/"+name)
	}
	for _, path := range paths {
		request := must(http.NewRequestWithContext(t.Context(), http.MethodPost, "https://"+bank.fromBanks+path, strings.NewReader("{}")))
		request.Header.Set("Content-Type", "application/json")
		request.Header.Set("Authorization", "Bearer "+bank.token)
		response := must(link.Do(request))
		if response.Body.Close(); response.StatusCode != http.StatusNotFound {
			t.Errorf("%s gives %s", path, response.Status)
		}
	}
}

// The answers must fit in the response, whatever bytes their errors quote.
func TestBadCallsInABatchCostTheGoodOneNothing(t *testing.T) {
	b, _ := newCountry(t).newBank("bank")
	uri := must(ask[walletapi.MakeRequestResponse](b.serve(), "MakeRequest", &walletapi.MakeRequestRequest{Owner: wallet.DefaultOwner, Reference: "tea", Amount: 5, Deliver: true})).Request.Uri
	good := &walletapi.PayRequest{Owner: wallet.DefaultOwner, Key: "good", To: payee.String(), Amount: 1}
	in := &walletapi.PayManyRequest{Calls: []*walletapi.PayRequest{good, good, {}, {Owner: wallet.DefaultOwner, Key: "k", To: payee.String() + "@" + strings.Repeat("é", 999), Amount: 1}}}
	for _, field := range []string{"amount=", "expiry=", "made=", "network=", "provider=", "reference=", "?"} {
		for _, bytes := range []string{"%ff", "%00", "%é"} {
			in.Calls = append(in.Calls, &walletapi.PayRequest{Owner: wallet.DefaultOwner, Key: "k", Request: strings.Replace(uri, field, field+bytes, 1)})
		}
	}
	for i, answer := range must(ask[walletapi.PayManyResponse](b, "PayMany", in)).Answers {
		if i < 2 && answer.Error != nil || i >= 2 && answer.Error.GetCode() != "invalid_argument" && answer.Error.GetCode() != "not_found" {
			t.Errorf("%v gives %v", in.Calls[i], answer)
		}
	}
	if held := b.holds(wallet.DefaultOwner); held != 999_999 {
		t.Errorf("the payer has %d", held)
	}
}
