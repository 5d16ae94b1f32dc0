package service

import (
	"context"
	"crypto/tls"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"kestrel.example/kestrel/api"
	"kestrel.example/kestrel/client"
	"kestrel.example/kestrel/internal/provider/turn/turntest"
	"kestrel.example/kestrel/money"
	"kestrel.example/kestrel/wallet"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// obliging is a cluster that confirms every payment, and finds every coin.
type obliging struct{}

func (obliging) Info() client.Info { return client.Info{AdmissionWindow: 5 * time.Minute} }

var turns turntest.Turns

func (obliging) Advance(ctx context.Context, raw []byte) (client.TurnAnswer, error) {
	return turns.Advance(ctx, raw)
}

// marks has the refs of the wallets' marks, which even this cluster rejects.
var marks sync.Map

func (obliging) Submit(_ context.Context, raw []byte) (client.Result, error) {
	var p money.Payment
	if ref := must(p.Decode(raw)); p.Inputs[0].Output == p.Outputs[0] && p.Outputs[0].Value == 1 {
		marks.Store(ref, true)
		return client.Result{Reason: api.Reason_REASON_INPUT_ABSENT}, nil
	}
	return client.Result{Reason: api.Reason_REASON_SETTLED}, nil
}

func (obliging) Outcomes(_ context.Context, refs ...money.Ref) ([]client.Result, error) {
	results := slices.Repeat([]client.Result{{Reason: api.Reason_REASON_SETTLED}}, len(refs))
	for i, ref := range refs {
		if _, isMark := marks.Load(ref); isMark {
			results[i].Reason = api.Reason_REASON_INPUT_ABSENT
		}
	}
	return results, nil
}

func (obliging) Coins(_ context.Context, coins ...money.Coin) ([]api.CoinState, error) {
	return slices.Repeat([]api.CoinState{api.CoinState_COIN_STATE_UNSPENT}, len(coins)), nil
}

// start serves a wallet that has money. call returns the status and the body.
func start(t *testing.T, hosts Hosts) (_ *wallet.Wallet, call func(token, name, body string) (int, string)) {
	t.Setenv("XDG_CACHE_HOME", t.TempDir())
	w := must(wallet.OpenOrCreate(filepath.Join(t.TempDir(), "w"), money.Network{}, money.GenerateKey().Owner()))
	must(w.Receive(t.Context(), obliging{}, wallet.Receipt{Coin: money.Coin{Payment: money.Ref{}.ID(money.Network{}), Output: money.Output{Owner: w.Address(), Value: 100}}}))
	listener := must(Listen("127.0.0.1:0", false))
	var running sync.WaitGroup
	running.Go(func() {
		if err := Run(t.Context(), listener, Options{Store: w.Store(), Cluster: obliging{}, Hosts: hosts, Log: slog.New(slog.DiscardHandler)}); err != nil {
			t.Error(err)
		}
	})
	t.Cleanup(func() { running.Wait(); w.Close() })
	return w, func(token, name, body string) (int, string) {
		method, path := http.MethodPost, "/kestrel.wallet.v1.WalletService/"+name
		if body == "" {
			method, path = http.MethodGet, name
		}
		request := must(http.NewRequest(method, "http://"+listener.Addr().String()+path, strings.NewReader(body)))
		request.Header = http.Header{"Content-Type": {"application/json"}, "Authorization": {"Bearer " + token}}
		response := must(http.DefaultClient.Do(request))
		defer response.Body.Close()
		return response.StatusCode, string(must(io.ReadAll(response.Body)))
	}
}

func grant(w *wallet.Wallet, name string, role wallet.Role, perSecond int) string {
	return must(w.Store().Grant(wallet.Caller{Name: name, Role: role, CallsPerSecond: perSecond}))
}

func TestOnlyATokenWithTheRightRoleIsLetIn(t *testing.T) {
	w, call := start(t, nil)
	pay, read, gone, slow := grant(w, "a", wallet.RolePay, 100), grant(w, "b", wallet.RoleRead, 100), grant(w, "c", wallet.RolePay, 100), grant(w, "d", wallet.RoleWatch, 1)
	must(0, w.Store().Revoke("c"))
	to := `"owner": "default", "to": "` + money.GenerateKey().Owner().String() + `"`
	payment := `{"key": "k", "amount": 5, ` + to + `}`
	for i, test := range []struct {
		token, name, body string
		want              int
	}{
		{"", "Pay", payment, 401}, {gone, "Pay", payment, 401}, {"", "/health", "", 401}, {"", "/metrics", "", 401}, {read, "Pay", payment, 403},
		{grant(w, "e", wallet.RoleDeliver, 100), "GetOwner", "{}", 403}, {pay, "Callers", "{}", 501}, {pay, "Maintain", "{}", 501},
		{pay, "Pay", `{"amount": 5, ` + to + `}`, 400}, {pay, "Pay", `{"key": "k", "amount": 5, "ownr": "x", ` + to + `}`, 400}, {pay, "Pay", strings.Repeat(" ", 20_000) + payment, 400},
		{pay, "Pay", strings.Replace(payment, `"default"`, `""`, 1), 400},
		{pay, "Pay", payment, 200}, {pay, "Pay", payment, 200}, {pay, "Pay", strings.Replace(payment, "5", "6", 1), 409},
		{read, "GetOwner", `{"owner": "x"}`, 404}, {read, "/health", "", 200}, {slow, "/metrics", "", 200},
	} {
		if got, said := call(test.token, test.name, test.body); got != test.want {
			t.Errorf("call %d, of %s: got %d, want %d: %s", i, test.name, got, test.want, said)
		}
	}
	for status := 200; status != 429; status, _ = call(slow, "/health", "") { // which ends only if the limit is kept
	}
	if b := must(w.Balance()); b.Spendable != 95 {
		t.Errorf("the balance is %+v", b)
	}
	if _, err := Listen(":0", false); err == nil {
		t.Error("it listens on every address without TLS")
	}
}

func TestARepeatThatSaysDeliveringDeliversOnce(t *testing.T) {
	taken := make(chan bool, 10)
	host := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { taken <- true }))
	defer host.Close()
	w, call := start(t, must(ParseHosts(host.URL)))
	token := grant(w, "a", wallet.RolePay, 100)
	r := wallet.Request{To: money.GenerateKey().Owner(), Amount: 5, Reference: "tea", Expiry: 1 << 40, ReceiptURL: host.URL}
	must(w.PayRequest(t.Context(), obliging{}, r, wallet.WithKey("k"))) // as before the host was listed
	repeat := func() {
		if status, said := call(token, "Pay", `{"owner": "default", "key": "k", "request": "`+r.URI()+`"}`); status != 200 || !strings.HasSuffix(said, "true}") {
			t.Fatal(status, said)
		}
	}
	waiting := func() int {
		return len(must(w.Store().Deliveries(func(string, money.Ref) bool { return true }, 10)))
	}
	repeat()
	select {
	case <-taken:
	case <-time.After(20 * time.Second):
		t.Fatal("the receipt was not posted")
	}
	for waiting() > 0 {
		time.Sleep(time.Millisecond)
	}
	if repeat(); waiting() > 0 {
		t.Error("a receipt that was taken is to be posted again")
	}
}

func TestWithTLSNothingIsServedInTheClear(t *testing.T) {
	model := httptest.NewTLSServer(nil) // for its certificate, and a client that trusts it
	defer model.Close()
	t.Setenv("XDG_CACHE_HOME", t.TempDir())
	w := must(wallet.OpenOrCreate(filepath.Join(t.TempDir(), "w"), money.Network{}, money.GenerateKey().Owner()))
	listener, token := must(Listen("127.0.0.1:0", true)), grant(w, "a", wallet.RoleWatch, 100)
	var running sync.WaitGroup
	running.Go(func() {
		must(0, Run(t.Context(), listener, Options{Store: w.Store(), Cluster: obliging{}, TLS: &tls.Config{Certificates: model.TLS.Certificates}, Log: slog.New(slog.DiscardHandler)}))
	})
	t.Cleanup(func() { running.Wait(); w.Close() })
	for _, test := range []struct {
		scheme, token string
		want          int
	}{{"https", token, 200}, {"https", "", 401}, {"http", token, 400}} {
		request := must(http.NewRequest(http.MethodGet, test.scheme+"://"+listener.Addr().String()+"/health", nil))
		request.Header.Set("Authorization", "Bearer "+test.token)
		response, err := model.Client().Do(request)
		if err != nil && test.scheme == "http" { // the refusal may come as a reset
			continue
		}
		if must(0, err); response.StatusCode != test.want {
			t.Errorf("%+v: got %d", test, response.StatusCode)
		}
		response.Body.Close()
	}
}

func TestAWaitingReceiptGoesToTheAddressOfARenewedRequest(t *testing.T) {
	refused, taken := make(chan bool, 100), make(chan bool, 100)
	host := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/new" {
			taken <- true
		} else {
			http.NotFound(w, r)
			refused <- true
		}
	}))
	defer host.Close()
	w, call := start(t, must(ParseHosts(host.URL)))
	token, r := grant(w, "a", wallet.RolePay, 100), wallet.Request{To: payee, Amount: 5, Reference: "tea", Expiry: 1 << 40}
	pay := func(path string, posted chan bool) {
		r.ReceiptURL = host.URL + path
		call(token, "Pay", `{"owner": "default", "key": "k", "request": "`+r.URI()+`"}`)
		select {
		case <-posted:
		case <-time.After(20 * time.Second):
			t.Fatalf("nothing was posted to %s", path)
		}
	}
	pay("/old", refused)
	pay("/new", taken)
}

func TestAStaleWalletHasAReceiptPostedAgain(t *testing.T) {
	t.Setenv("XDG_CACHE_HOME", t.TempDir())
	store := must(wallet.RestoreKeys(filepath.Join(t.TempDir(), "w"), wallet.NewPhrase(), money.Network{}, payee, wallet.Options{}))
	defer store.Close()
	s, w := &server{Options: Options{Store: store, Cluster: obliging{}, Log: slog.New(slog.DiscardHandler)}}, must(store.Wallet(wallet.DefaultOwner))
	receipt := wallet.Receipt{Coin: money.Coin{Payment: money.Ref{}.ID(money.Network{}), Output: money.Output{Owner: w.Address(), Value: 100}}}
	post := func() int {
		ctx, answer := context.WithValue(t.Context(), callerKey{}, bearer{Caller: wallet.Caller{Name: "bank"}}), httptest.NewRecorder()
		request := httptest.NewRequestWithContext(ctx, http.MethodPost, "/", strings.NewReader(`{"receipt": "`+receipt.String()+`"}`))
		request.SetPathValue("owner", wallet.DefaultOwner)
		s.takeReceipt(answer, request)
		return answer.Code
	}
	for range 2 {
		if status := post(); status != http.StatusServiceUnavailable {
			t.Errorf("a stale wallet answers %d", status)
		}
	}
	must(0, w.Accept())
	if status := post(); status != http.StatusOK || must(w.Balance()).Spendable != 100 {
		t.Errorf("once accepted it answers %d, and has %+v", status, must(w.Balance()))
	}
}
