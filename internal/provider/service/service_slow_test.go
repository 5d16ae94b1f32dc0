//go:build long || tooling

package service

import (
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"kestrel.example/kestrel/money"
	"kestrel.example/kestrel/wallet"
)

func TestReceiptsGoOnlyToListedHosts(t *testing.T) {
	other := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { t.Error("a host that is not listed was called") }))
	defer other.Close()
	var posts atomic.Int32
	taken := make(chan string, 10)
	listed := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if posts.Add(1) == 1 {
			http.Redirect(w, r, other.URL, http.StatusTemporaryRedirect)
		} else {
			taken <- r.Header.Get("Authorization") + string(must(io.ReadAll(r.Body)))
		}
	}))
	defer listed.Close()
	w, call := start(t, must(ParseHosts("# a bank\r\n"+listed.URL+"/ secret\r\n")))
	token := grant(w, "a", wallet.RolePay, 100)
	for _, host := range []string{other.URL, listed.URL} {
		r := wallet.Request{To: money.GenerateKey().Owner(), Amount: 5, Reference: "tea", Expiry: 1 << 40, ReceiptURL: host + "/receipts/shop"}
		if status, said := call(token, "Pay", `{"owner": "default", "key": "`+host+`", "request": "`+r.URI()+`"}`); status != 200 || strings.HasSuffix(said, "true}") != (host == listed.URL) {
			t.Fatal(status, said)
		}
	}
	select {
	case got := <-taken:
		if !strings.HasPrefix(got, `Bearer secret{"receipt":"kesr1`) {
			t.Errorf("the host got %s", got)
		}
	case <-time.After(20 * time.Second):
		t.Error("the receipt was not posted again")
	}
}
