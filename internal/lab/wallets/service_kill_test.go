//go:build long

package wallets

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"kestrel.example/kestrel/api/walletapi"
	"kestrel.example/kestrel/internal/local/wan"
	"kestrel.example/kestrel/wallet"
)

// Callers pay, sell, refund and run payrolls, and repeat each call until it has an answer. The service is killed again and again, and its
// store is now and then lost or put back. In the end each owner must hold what the callers were told, what the feed says, and what the cluster has.
func TestKilledServiceEndsWithExactBooks(t *testing.T) {
	const owners, callers, lives = 40, 24, 20
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
	defer cancel()
	b := start(t, wan.None).newBank(t, owners, owners)
	var mu sync.Mutex
	told, fed := map[string]int64{}, map[string]int64{}
	moved := func(from, to string, amount uint64) {
		mu.Lock()
		defer mu.Unlock()
		told[from], told[to] = told[from]-int64(amount), told[to]+int64(amount)
	}
	var ending atomic.Bool
	var trades, repeats atomic.Int64
	confirmed := func(p *walletapi.Payment) string {
		if p.State != walletapi.State_STATE_CONFIRMED {
			panic(p)
		} else if p.Repeated {
			repeats.Add(1)
		}
		return p.Receipt
	}
	take := func(from string, to int, key, receipt string) {
		moved(from, customer(to), must(call[walletapi.ReceiveResponse](ctx, b, "Receive", &walletapi.ReceiveRequest{Owner: customer(to), Key: "in " + key, Receipt: receipt})).Amount)
	}
	trade := func(key string, from, to int, amount uint64) {
		payer, payee := customer(from), customer(to)
		switch rand.N(5) {
		case 0: // the service delivers this receipt to itself
			asking := &walletapi.MakeRequestRequest{Owner: payee, Reference: key, Amount: amount, ReceiptUrl: "http://" + b.address + "/receipts/" + payee}
			uri := must(call[walletapi.MakeRequestResponse](ctx, b, "MakeRequest", asking)).Request.Uri
			confirmed(must(call[walletapi.PayResponse](ctx, b, "Pay", &walletapi.PayRequest{Owner: payer, Key: key, Request: uri})).Payment)
			for must(call[walletapi.GetRequestResponse](ctx, b, "GetRequest", &walletapi.GetRequestRequest{Owner: payee, Reference: key})).Request.PaidBy == "" {
				time.Sleep(50 * time.Millisecond)
			}
			moved(payer, payee, amount)
			refund := &walletapi.RefundRequest{Owner: payee, Key: key, Sale: key, Amount: new(amount / 2), To: b.addresses[from].String()}
			take(payee, from, key, confirmed(must(call[walletapi.RefundResponse](ctx, b, "Refund", refund)).Payment))
		case 1:
			list := &walletapi.PayListRequest{Owner: wallet.DefaultOwner, Key: key, Payees: []*walletapi.Payee{{To: b.addresses[from].String(), Amount: amount, Reference: key}, {To: b.addresses[to].String(), Amount: 7, Reference: key}}}
			results := must(call[walletapi.PayListResponse](ctx, b, "PayList", list)).Results
			take(wallet.DefaultOwner, from, key, results[0].Receipt)
			take(wallet.DefaultOwner, to, key, results[1].Receipt)
		default:
			take(payer, to, key, confirmed(must(call[walletapi.PayResponse](ctx, b, "Pay", &walletapi.PayRequest{Owner: payer, Key: key, To: b.addresses[to].String(), Amount: amount})).Payment))
		}
	}
	cursor := ""
	follow := func() bool {
		out := must(call[walletapi.FeedResponse](ctx, b, "Feed", &walletapi.FeedRequest{Cursor: cursor, Limit: 500, WaitSeconds: 1}))
		for _, l := range out.Lines {
			if fed[l.Owner] += int64(l.PaidIn - l.PaidOut); fed[l.Owner] != int64(l.Balance) || l.Kind == string(wallet.LineAdjusted) {
				t.Errorf("the feed adds up to %d at %v", fed[l.Owner], l)
			}
		}
		cursor = out.Cursor
		return len(out.Lines) > 0
	}
	backup := must(os.ReadFile(b.path))
	b.start()()
	follow()
	maps.Copy(told, fed)
	var running sync.WaitGroup
	running.Go(func() {
		for !ending.Load() {
			follow()
		}
	})
	for range callers {
		running.Go(func() {
			for !ending.Load() {
				pair := rand.Perm(owners)
				trade(fmt.Sprint(trades.Add(1)), pair[0], pair[1], 2+rand.N[uint64](500))
			}
		})
	}
	for life := range lives {
		if before := trades.Load(); life%2 == 0 { // so that a slow machine does some work too
			for trades.Load() < before+callers/2 && ctx.Err() == nil {
				time.Sleep(5 * time.Millisecond)
			}
		}
		time.Sleep(rand.N(300 * time.Millisecond))
		switch b.stop(os.Kill); life % 7 {
		case 1:
			backup = must(os.ReadFile(b.path))
		case 3:
			check(os.WriteFile(b.path, backup, 0o600))
		case 5:
			check(os.Remove(b.path))
			check(must(wallet.Restore(b.path, b.phrase, wallet.Options{})).Close())
		}
		if listens := b.start(); life%5 != 2 && !listens() { // the others may be killed as they start
			t.Fatal("the service did not start")
		}
	}
	ending.Store(true)
	for running.Wait(); follow(); {
	}
	b.stop(os.Interrupt)
	s, total := must(wallet.Open(b.path, wallet.Options{})), uint64(0)
	defer s.Close()
	check(s.CheckAll(ctx, b.c))
	for _, o := range must(s.Balances("")) {
		if total += o.Spendable; int64(o.Spendable) != told[o.Name] || told[o.Name] != fed[o.Name] || o.Reserved+o.Missing > 0 {
			t.Errorf("%s has %+v; its callers were told %d, and the feed says %d", o.Name, o.Balance, told[o.Name], fed[o.Name])
		}
	}
	if t.Logf("%d trades, and %d payments that a kill had left unanswered", trades.Load(), repeats.Load()); total != b.funded || repeats.Load() == 0 {
		t.Errorf("the owners began with %d and have %d, or no kill met a payment", b.funded, total)
	}
}
