package wallet_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"kestrel.example/kestrel/money"
	"kestrel.example/kestrel/wallet"
)

func TestSalvagedWalletRecoversTheAuthorityCoinFromTheLastOrder(t *testing.T) {
	l, ctx, w := newLedger(), t.Context(), createWith(t, phrase, wallet.Options{})
	order := signed(must(w.PrepareMint(ctx, l, w.Address(), 1000, 0)))
	must(w.Submit(ctx, l, order))
	check(w.Close())
	owner := rowsOf(t, must(os.ReadFile(w.path)))[string(keyOf('o'))]
	overwrite(w.path, owner, make([]byte, len(owner)))

	path := filepath.Join(t.TempDir(), "new")
	s, _, err := wallet.Salvage(path, phrase, w.path, network, issuer, wallet.Options{})
	w = adopt(t, path, must(s, err))
	check(w.Accept())
	p := must(w.Submit(ctx, l, order))
	if _, err := w.PrepareMint(ctx, l, w.Address(), 1, 0); err != nil {
		t.Errorf("the last order is %s, and yet: %v", p.Result, err)
	}
}

// The transfer expires and gives its coin back, while its cancellation is still pending.
func TestSalvageKeepsTheCoinsOfAPendingCancellation(t *testing.T) {
	l, ctx, w := newLedger(), t.Context(), mirrored(t)
	w.receiveAll(t, l, l.give(w.Address(), 1, 1000))
	l.before = func() error { return errLost }
	p, _ := w.Pay(ctx, l, stranger, 30)
	w.Cancel(ctx, l, p.ID())
	l.before, l.elapsed = nil, time.Hour
	w.Resume(ctx, inOrder{l, p.Ref()})

	path := filepath.Join(t.TempDir(), "new")
	s, _, err := wallet.Salvage(path, phrase, w.store.Mirror(), network, issuer, wallet.Options{})
	w = adopt(t, path, must(s, err))
	check(w.Resume(ctx, l))
	w.Check(ctx, l)
	check(w.Accept())
	wantBalance(t, l, w, 1000)
}

// Receive "succeeds at most once for each request". The salvage loses the coin's two rows, and keeps the request, which says that it is paid.
func TestSalvagedWalletDoesNotSellAgainWhatItListsAsPaid(t *testing.T) {
	l, ctx, w := newLedger(), t.Context(), createWith(t, phrase, wallet.Options{})
	receipt := l.give(must(w.NewRequest("order-1", 50, time.Now().Add(time.Hour))).To, 1, 50)[0]
	must(w.Receive(ctx, l, receipt))
	check(w.Close())
	for key, sealed := range rowsOf(t, must(os.ReadFile(w.path))) {
		if strings.Contains(key, string(receipt.Coin.Payment[:])) {
			overwrite(w.path, sealed, make([]byte, len(sealed)))
		}
	}
	path := filepath.Join(t.TempDir(), "new")
	s, _, err := wallet.Salvage(path, phrase, w.path, network, issuer, wallet.Options{})
	w = adopt(t, path, must(s, err))
	w.Check(ctx, l)
	check(w.Accept())
	if !must(w.Request("order-1")).Paid() {
		t.Fatal("the request was lost too")
	}
	if _, err := w.Receive(ctx, l, receipt); err == nil {
		t.Error("it says to hand over the goods a second time")
	}
	if refunds := must(w.Refunds()); len(refunds) > 0 {
		t.Error("it owes back the coin that paid the request")
	}
	wantBalance(t, l, w, 50)
}

// The salvage loses a refund's row and the payment that paid it. For a payment that an earlier release saved, the row alone is enough.
func TestSalvageDoesNotMakeUpARefundThatMayHaveBeenPaid(t *testing.T) {
	l, ctx, w, customer := newLedger(), t.Context(), createWith(t, phrase, wallet.Options{}), money.GenerateKey().Owner()
	w.receiveAll(t, l, l.give(w.Address(), 1, 1000))
	receipt := l.give(must(w.NewRequest("order-1", 50, time.Now().Add(time.Hour))).To, 1, 60)[0]
	wantErrorIs(t, errorOf(w.Receive(ctx, l, receipt)), wallet.ErrMismatch)
	paying := must(w.PayRefund(ctx, l, receipt.Coin, customer))
	refund := paying.Ref()
	for _, more := range l.give(w.Address(), 20, 1) { // these write over the rows' older versions
		must(w.Receive(ctx, l, more))
	}
	check(w.Close())
	for key, sealed := range rowsOf(t, must(os.ReadFile(w.path))) {
		if key[0] == 'w' || strings.Contains(key, string(refund.Digest[:])) {
			overwrite(w.path, sealed, make([]byte, len(sealed)))
		}
	}
	path := filepath.Join(t.TempDir(), "new")
	s, _, err := wallet.Salvage(path, phrase, w.path, network, issuer, wallet.Options{})
	w = adopt(t, path, must(s, err))
	w.Check(ctx, l)
	check(w.Accept())
	for _, r := range must(w.Refunds()) {
		if r.Payment == nil {
			w.PayRefund(ctx, l, r.Coin, customer)
		}
	}
	if paid := heldBy(l, customer); paid != 60 {
		t.Errorf("%d was refunded, where 60 was due", paid)
	}
}

// The salvage loses the row that says which payment paid a request, and keeps that payment.
func TestSalvageMatchesAPaymentToItsRequestAgain(t *testing.T) {
	l, ctx, w, payee := newLedger(), t.Context(), createWith(t, phrase, wallet.Options{}), money.GenerateKey().Owner()
	w.receiveAll(t, l, l.give(w.Address(), 1, 1000))
	request := wallet.Request{Network: network, To: payee, Amount: 7, Reference: "bill-1", Expiry: time.Now().Add(time.Hour).Unix()}
	first := must(w.PayRequest(ctx, l, request))
	for _, more := range l.give(w.Address(), 20, 1) { // these write over the row's older versions
		must(w.Receive(ctx, l, more))
	}
	check(w.Close())
	for key, sealed := range rowsOf(t, must(os.ReadFile(w.path))) {
		if key[0] == 'a' {
			overwrite(w.path, sealed, make([]byte, len(sealed)))
		}
	}
	path := filepath.Join(t.TempDir(), "new")
	s, _, err := wallet.Salvage(path, phrase, w.path, network, issuer, wallet.Options{})
	w = adopt(t, path, must(s, err))
	w.Check(ctx, l)
	check(w.Accept())
	if again, err := w.PayRequest(ctx, l, request); err != nil || again.ID() != first.ID() {
		t.Errorf("the wallet did not give back the request's first payment: %v", err)
	}
	if paid := heldBy(l, payee); paid != 7 {
		t.Errorf("%d was paid, where 7 was due", paid)
	}
}
