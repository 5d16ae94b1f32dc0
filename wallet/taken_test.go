package wallet_test

import (
	"context"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"kestrel.example/kestrel/api/walletapi/walletapiconnect"
	"kestrel.example/kestrel/client"
	"kestrel.example/kestrel/money"
	"kestrel.example/kestrel/wallet"
)

// Bug 5200. The payer forgets a receipt that is taken, so an old copy must not take one that the latest would then lack.
func TestATwinThatHasWonNoTurnTakesNoDeliveryThoughItIsNoSale(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l, ctx, w := newLedger(), t.Context(), mirrored(t)
		tooMuch := l.give(must(w.NewRequest("tea", 7, time.Now().Add(time.Hour))).To, 1, 70)[0]
		twin := w.snapshot(t)()
		check(twin.Check(ctx, l))
		w.keepBusy(t, l)
		for try := range 2 {
			if twin.store.TakeFor(ctx, ledgerAway{l}, wallet.DefaultOwner, tooMuch, "bank") == nil {
				t.Errorf("try %d: the old copy says that it has taken the receipt", try)
			}
		}
		wantErrorIs(t, twin.store.TakeFor(ctx, l, wallet.DefaultOwner, tooMuch, "bank"), wallet.ErrStale)
		for range 2 {
			check(w.store.TakeFor(ctx, l, wallet.DefaultOwner, tooMuch, "bank"))
		}
		wantSpendable(t, w, 90)
	})
}

// A ledgerOfASleeper sees its client's machine sleep for two hours after the first mark, which no timer of that machine notices.
type ledgerOfASleeper struct {
	ledgerOfLevel2
	slept *bool
}

func (l ledgerOfASleeper) Submit(ctx context.Context, raw []byte) (client.Result, error) {
	result, err := l.ledger.Submit(ctx, raw)
	time.Sleep(time.Millisecond) // for the mark's twin
	l.mu.Lock()
	defer l.mu.Unlock()
	if !*l.slept {
		*l.slept, l.elapsed = true, 2*time.Hour
	}
	return result, err
}

// Bug 5201.
func TestAStoreThatSleepsBetweenItsTwoMarksDoubtsNoSale(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l, w := newLedger(), released(t)
		wantErrorIs(t, errorOf(w.Receive(t.Context(), ledgerOfASleeper{ledgerOfLevel2{l}, new(bool)}, l.give(w.Address(), 1, 7)[0])), nil)
	})
}

func (w testWallet) callOver(t *testing.T, c wallet.Cluster, name, body string) (status int, answer string) {
	request := httptest.NewRequestWithContext(t.Context(), http.MethodPost, "/"+walletapiconnect.WalletServiceName+"/"+name, strings.NewReader(body))
	request.Header.Set("Content-Type", "application/json")
	response := httptest.NewRecorder()
	w.store.Handler(c, wallet.ServiceOptions{}).ServeHTTP(response, request)
	return response.Code, response.Body.String()
}

// Bug 5202.
func TestACopyThatLacksAFreezeOrACutOffIsStaleOnceThatIsAnswered(t *testing.T) {
	for name, body := range map[string]string{"SetControls": `{"owner": "default", "frozen": true}`, "CutOff": `{"name": "Monday"}`} {
		l, w := newLedger(), mirrored(t)
		old := w.snapshot(t)
		if status, answer := w.callOver(t, l, name, body); status != http.StatusOK {
			t.Fatal(answer)
		}
		if old().Check(t.Context(), l) == nil {
			t.Errorf("a copy from before %s goes on", name)
		}
	}
}

// Bug 5202.
func TestARunningTwinClosesNoBooks(t *testing.T) {
	l, w := newLedger(), mirrored(t)
	twin := w.snapshot(t)()
	check(twin.Check(t.Context(), l))
	w.keepBusy(t, l)
	for range 2 {
		if status, answer := twin.callOver(t, l, "CutOff", `{"name": "Monday"}`); status == http.StatusOK {
			t.Errorf("the old copy says %s", answer)
		}
	}
}

// Bug 5202.
func TestARequestThatWouldPassTheLimitIsNotRenewed(t *testing.T) {
	w := create(t)
	must(w.NewRequest("tea", 7, time.Now().Add(-time.Minute)))
	must(w.ChangeControls(func(c *wallet.Controls) { c.MaxHolding = new(uint64(5)) }))
	wantError(t, errorOf(w.NewRequest("tea", 7, time.Now().Add(time.Hour))), "no room")
}

func TestBadDeliveriesAreRefusedAndCostTheGoodOneNothing(t *testing.T) {
	l, ctx, w := newLedger(), t.Context(), mirrored(t)
	check(w.store.IndexOwners(ctx))
	good, other := l.give(w.Address(), 1, 7)[0], l.give(w.Address(), 1, 9)[0]
	receipts := []wallet.Receipt{good, good, {}}
	for _, spoil := range []func(*wallet.Receipt){
		func(r *wallet.Receipt) { r.Coin.Value = 0 },
		func(r *wallet.Receipt) { r.Coin.Value = money.MaxValue },
		func(r *wallet.Receipt) { r.Coin.Index = 0xffff },
		func(r *wallet.Receipt) { r.Coin.Owner = stranger },
		func(r *wallet.Receipt) { r.Ref.Expiry = -1 },
		func(r *wallet.Receipt) { r.Ref.Expiry = -1 << 63; r.Coin.Payment = r.Ref.ID(network) },
	} {
		receipts = append(receipts, other)
		spoil(&receipts[len(receipts)-1])
	}
	for try := range 2 { // the second comes after the good one's coin is kept
		for i, err := range w.store.TakeDelivered(ctx, l, receipts, "bank") {
			if (err == nil) != (i < 2) {
				t.Errorf("try %d: receipt %d gives %v", try, i, err)
			}
		}
	}
	wantSpendable(t, w, 7)
}
