package service

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"kestrel.example/kestrel/money"
	"kestrel.example/kestrel/wallet"
)

// payRequests has so many new owners each pay a request whose receipt goes to a host.
func payRequests(t *testing.T, w *wallet.Wallet, call func(token, name, body string) (int, string), prefix, host string, count int) {
	token := grant(w, prefix, wallet.RolePay, 1_000_000)
	var all sync.WaitGroup
	var next atomic.Int64
	for range min(count, 200) {
		all.Go(func() {
			for i := next.Add(1); i <= int64(count); i = next.Add(1) {
				name := fmt.Sprint(prefix, i)
				owner, ref := must(w.Store().AddWallet(name)), money.Ref{Expiry: i}
				must(owner.Receive(t.Context(), obliging{}, wallet.Receipt{Ref: ref, Coin: money.Coin{Payment: ref.ID(money.Network{}), Output: money.Output{Owner: owner.Address(), Value: 100}}}))
				r := wallet.Request{To: payee, Amount: 5, Reference: "tea", Expiry: 1 << 40, ReceiptURL: host}
				if status, said := call(token, "Pay", `{"owner": "`+name+`", "key": "k", "request": "`+r.URI()+`"}`); status != 200 {
					t.Error(status, said)
				}
			}
		})
	}
	all.Wait()
}

func TestAHostThatDoesNotAnswerIsOnlyProbedAndGetsEverythingOnceItDoes(t *testing.T) {
	const pile = 300
	var isUp atomic.Bool
	var unanswered atomic.Int64
	taken, other := make(chan bool, 2*pile), make(chan bool, 1)
	dead := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {
		if !isUp.Load() {
			unanswered.Add(1)
			panic(http.ErrAbortHandler)
		}
		taken <- true
	}))
	defer dead.Close()
	healthy := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { other <- true }))
	defer healthy.Close()
	w, call := start(t, must(ParseHosts(dead.URL+"\n"+healthy.URL)))
	began := time.Now()
	payRequests(t, w, call, "first", dead.URL, 1)
	for unanswered.Load() < 2 { // so the service has seen the first fail
		time.Sleep(time.Millisecond)
	}
	payRequests(t, w, call, "pile", dead.URL, pile-1)
	payRequests(t, w, call, "other", healthy.URL, 1)
	<-other
	if posts, most := unanswered.Load(), 2+int64(time.Since(began)/time.Second); posts > most {
		t.Errorf("the host that is down had %d posts in %v", posts, time.Since(began))
	}
	isUp.Store(true)
	for range pile {
		<-taken
	}
}

func TestAHostThatTakesReceiptsSlowlyGetsMoreAtOnce(t *testing.T) {
	const first, atOnce = 100, 300
	var arrived atomic.Int64
	enough := make(chan struct{})
	host := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		if n := arrived.Add(1); n == first+atOnce {
			close(enough)
		} else if n > first {
			select {
			case <-enough:
			case <-t.Context().Done():
			}
		}
	}))
	t.Cleanup(host.Close)
	w, call := start(t, must(ParseHosts(host.URL)))
	payRequests(t, w, call, "o", host.URL, first+atOnce)
	select {
	case <-enough:
	case <-time.After(postTimeout / 2):
		t.Errorf("only %d posts were under way at once", arrived.Load()-first)
	}
}
