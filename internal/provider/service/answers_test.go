package service

import (
	"crypto/tls"
	"io"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"sync"
	"testing"
	"time"

	"kestrel.example/kestrel/money"
	"kestrel.example/kestrel/wallet"
)

// A bank is a running service whose wallet has 100.
type bank struct {
	*wallet.Wallet
	address, token string
}

func openBank(t *testing.T, config *tls.Config) bank {
	t.Setenv("XDG_CACHE_HOME", t.TempDir())
	w := must(wallet.OpenOrCreate(filepath.Join(t.TempDir(), "w"), money.Network{}, money.GenerateKey().Owner()))
	must(w.Receive(t.Context(), obliging{}, wallet.Receipt{Coin: money.Coin{Payment: money.Ref{}.ID(money.Network{}), Output: money.Output{Owner: w.Address(), Value: 100}}}))
	listener := must(Listen("127.0.0.1:0", false))
	var running sync.WaitGroup
	running.Go(func() {
		Run(t.Context(), listener, Options{Store: w.Store(), Cluster: obliging{}, TLS: config, Log: slog.New(slog.DiscardHandler)})
	})
	t.Cleanup(func() { running.Wait(); w.Close() })
	return bank{w, listener.Addr().String(), grant(w, "core", wallet.RolePay, 1000)}
}

func (b bank) post(name, contentType string, body io.Reader) (int, string) {
	request := must(http.NewRequest(http.MethodPost, "http://"+b.address+"/kestrel.wallet.v1.WalletService/"+name, body))
	request.Header = http.Header{"Content-Type": {contentType}, "Authorization": {"Bearer " + b.token}}
	response := must(http.DefaultClient.Do(request))
	defer response.Body.Close()
	return response.StatusCode, string(must(io.ReadAll(response.Body)))
}

var payee = money.GenerateKey().Owner()

func paymentOf(amount string) string {
	return `{"owner": "default", "key": "k", "keyMade": "2027-01-09T07:00:00.25Z", "reference": "1.000", "to": "` + payee.String() + `", "amount": ` + amount + `}`
}

func TestAnAmountWithAPointIsRefused(t *testing.T) {
	b := openBank(t, nil)
	for _, amount := range []string{`"25.00"`, `25.0`, `"1.000"`, `"1\u002e000"`} {
		list := `{"owner": "default", "key": "l", "payees": [{"to": "` + payee.String() + `", "amount": 3}, {"to": "` + payee.String() + `", "amount": ` + amount + `}]}`
		if status, said := b.post("PayList", "application/json", strings.NewReader(list)); status != 400 || !strings.Contains(said, "item 2") {
			t.Errorf("a list with %s got %d: %.200s", amount, status, said)
		}
		if status, said := b.post("Pay", "application/json", strings.NewReader(paymentOf(amount))); status != 400 || !strings.Contains(said, "minor units") {
			t.Errorf("%s got %d: %.200s", amount, status, said)
		}
	}
	if status, said := b.post("Pay", "application/json", strings.NewReader(paymentOf(`"26"`))); status != 200 || must(b.Balance()).Spendable != 74 {
		t.Errorf("a whole amount got %d: %s", status, said)
	}
}

func TestACallThatCanNeverPassIsToldWhy(t *testing.T) {
	b := openBank(t, nil)
	chunked := io.MultiReader(strings.NewReader(strings.Repeat(" ", 20_000) + paymentOf("5")))
	if status, said := b.post("Pay", "application/json", chunked); status != 400 || !strings.Contains(said, "more than 16384 bytes") {
		t.Errorf("a long body in chunks got %d: %s", status, said)
	}
	for kind, want := range map[string]int{"application/json; charset=iso-8859-1": 400, "application/jsonl": 400, "": 400, `Application/JSON;charset="UTF-8"`: 200} {
		if status, said := b.post("Pay", kind, strings.NewReader(paymentOf("5"))); status != want || want == 400 && !strings.Contains(said, "UTF-8") {
			t.Errorf("%q got %d: %s", kind, status, said)
		}
	}
}

// awaitGoroutineIn waits until some goroutine is within a function.
func awaitGoroutineIn(function string) {
	for stacks := make([]byte, 1<<20); !strings.Contains(string(stacks[:runtime.Stack(stacks, true)]), function); {
		time.Sleep(time.Millisecond)
	}
}

func TestRevokingACallerEndsItsWaitingCalls(t *testing.T) {
	b := openBank(t, nil)
	slow, rest := io.Pipe()
	var calls sync.WaitGroup
	for name, body := range map[string]io.Reader{"Pay": slow, "Feed": strings.NewReader(`{"waitSeconds": 20, "cursor": "` + must(b.Store().Feed("", 10))[0].Cursor + `"}`)} {
		calls.Go(func() {
			if status, said := b.post(name, "application/json", body); status != 401 {
				t.Errorf("%s got %d: %.200s", name, status, said)
			}
		})
	}
	awaitGoroutineIn("wallet.handler.feed")
	awaitGoroutineIn("maxBytesReader")
	must(0, b.Store().Revoke("core"))
	must(b.Pay(t.Context(), obliging{}, payee, 7))
	io.WriteString(rest, paymentOf("5"))
	rest.Close()
	calls.Wait()
}

func TestAServiceWhoseMirrorHasGoneIsNotHealthy(t *testing.T) {
	b := openBank(t, nil)
	must(0, os.Rename(b.Store().Mirror(), b.Store().Mirror()+".away"))
	request := must(http.NewRequest(http.MethodGet, "http://"+b.address+"/health", nil))
	request.Header.Set("Authorization", "Bearer "+b.token)
	if response, err := http.DefaultClient.Do(request); err == nil { // or it has ended already
		if response.Body.Close(); response.StatusCode != http.StatusServiceUnavailable {
			t.Errorf("the status is %d", response.StatusCode)
		}
	}
}
