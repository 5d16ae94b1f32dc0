package wallet_test

import (
	"bufio"
	"bytes"
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"math/big"
	"net"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	bolt "go.etcd.io/bbolt"

	"kestrel.example/kestrel/money"
	"kestrel.example/kestrel/wallet"
)

// keepBooks uses every call of a wallet that holds nothing yet.
func keepBooks(t *testing.T, l *ledger, w wallet.Handle) {
	ctx, customer := t.Context(), money.GenerateKey().Owner()
	paid, overpaid := must(w.NewRequest("a", 100, time.Now().Add(time.Hour))), must(w.NewRequest("b", 20, time.Now().Add(2*time.Hour)))
	must(w.Receive(ctx, l, l.give(paid.To, 1, 100)[0]))
	wrong := l.give(overpaid.To, 1, 25)[0]
	wantErrorIs(t, errorOf(w.Receive(ctx, l, wrong)), wallet.ErrMismatch)
	wantErrorIs(t, errorOf(w.Receive(ctx, l, wrong)), wallet.ErrReceived)
	if r := must(w.Requests()); len(r) != 2 || r[0] != must(w.Request("a")) || !r[0].Paid() || r[1] != overpaid {
		t.Errorf("the requests are %+v", r)
	}
	if r := must(w.Refunds()); len(r) != 1 || r[0].Coin != wrong.Coin || r[0].Reference != "b" || r[0].Payment != nil {
		t.Errorf("the refunds are %+v", r)
	}

	inflated := wrong.Coin
	inflated.Value++
	wantError(t, errorOf(w.PayRefund(ctx, l, inflated, customer)), "owes no refund")
	l.after = func() error { return errLost }
	first, err := w.PayRefund(ctx, l, wrong.Coin, customer)
	wantErrorIs(t, err, wallet.ErrPending)
	l.after = nil
	for range 2 {
		if p := must(w.PayRefund(ctx, l, wrong.Coin, customer)); p.ID() != first.ID() || heldBy(l, customer) != 25 {
			t.Errorf("the customer has got back %d", heldBy(l, customer))
		}
	}
	if !must(w.Refunds())[0].Payment.Result.Confirmed() {
		t.Error("the refund is still owed")
	}

	must(w.PayRequest(ctx, l, must(create(t).NewRequest("rent", 10, time.Now().Add(time.Hour)))))
	l.before = func() error { return errLost }
	unsent, _ := w.Pay(ctx, l, stranger, 5)
	l.before = nil
	if p := must(w.Cancel(ctx, l, unsent.ID())); p.Result.Confirmed() || p.Pending() {
		t.Errorf("after its cancellation, it is %v", p.Result)
	}
	check(errors.Join(w.Resume(ctx, l), errorOf(w.Merge(ctx, l)), w.Check(ctx, l), w.Accept()))
	if r := must(w.Receipts()); len(r) != 2 || r[0].Reference != "a" || r[0].Mismatch != "" || r[1].Mismatch == "" {
		t.Errorf("the receipts are %+v", r)
	}
	if b := must(w.Balance()); b.Spendable != 90 || b.Reserved != 0 || len(must(w.Payments())) != 4 {
		t.Errorf("the balance is %+v", b)
	}
}

func TestMerchantKeepsBooks(t *testing.T) { keepBooks(t, newLedger(), create(t)) }

// served returns a store that is being served. Its path is short, as a socket's must be.
func served(t *testing.T, l *ledger, passphrase string) (_ testWallet, stop func()) {
	dir := must(os.MkdirTemp("", "w"))
	t.Cleanup(func() { os.RemoveAll(dir) })
	path := filepath.Join(dir, "w")
	w := adopt(t, path, must(wallet.Create(path, wallet.NewPhrase(), network, issuer, wallet.Options{Passphrase: passphrase})))
	wantErrorIs(t, errorOf(wallet.Connect(path, passphrase)), wallet.ErrNotServed)
	ctx, stop := context.WithCancel(t.Context())
	var serving sync.WaitGroup
	serving.Go(func() { check(w.store.Serve(ctx, l)) })
	t.Cleanup(serving.Wait)
	for errors.Is(errorOf(wallet.Connect(path, "")), wallet.ErrNotServed) {
		time.Sleep(time.Millisecond)
	}
	return w, stop
}

func TestMerchantKeepsBooksWhileAnotherProgramHasTheFile(t *testing.T) {
	l := newLedger()
	w, stop := served(t, l, "open sesame")
	remote := must(wallet.Connect(w.path, "open sesame"))
	till := must(remote.AddWallet("till"))
	if till.Address() != must(w.store.Wallet("till")).Address() || len(must(remote.Owners())) != 2 {
		t.Error("the two programs disagree about the owners")
	}
	keepBooks(t, l, till)
	wantError(t, errorOf(remote.Wallet("nobody")), "no owner")

	lost := make(chan struct{})
	l.before = func() error { stop(); <-lost; return errLost }
	wantErrorIs(t, errorOf(till.Pay(t.Context(), nil, stranger, 1)), wallet.ErrPending)
	close(lost)
}

func TestSocketServesNobodyWhoLacksThePassphrase(t *testing.T) {
	w, _ := served(t, newLedger(), "open sesame")
	for _, guess := range []string{"", "open barley"} {
		wantErrorIs(t, errorOf(wallet.Connect(w.path, guess)), wallet.ErrPassphrase)
	}
	key := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	certificate := tls.Certificate{PrivateKey: key, Certificate: [][]byte{must(x509.CreateCertificate(nil, &x509.Certificate{SerialNumber: big.NewInt(1)}, &x509.Certificate{}, key.Public(), key))}}
	conn := must(net.Dial("unix", w.path+".sock"))
	defer conn.Close()
	must(bufio.NewReader(conn).ReadString('\n'))
	secure := tls.Client(conn, &tls.Config{InsecureSkipVerify: true, Certificates: []tls.Certificate{certificate}})
	fmt.Fprintln(secure, `{"Method": "Balance", "Owner": "default"}`)
	if reply, _ := io.ReadAll(secure); len(reply) > 0 {
		t.Errorf("a stranger was told %s", reply)
	}
}

func TestExpiredRequestIsRenewed(t *testing.T) {
	w := create(t)
	dead := must(w.NewRequest("order-1", 5, time.Now().Add(-time.Minute)))
	renewed := must(w.NewRequest("order-1", 5, time.Now().Add(time.Hour)))
	if renewed.To != dead.To || renewed.Expiry < time.Now().Unix() || must(w.NewRequest("order-1", 5, time.Now().Add(2*time.Hour))) != renewed {
		t.Errorf("%+v became %+v", dead, renewed)
	}
}

func TestPaymentThatHasSettledIsNotCancelled(t *testing.T) {
	l := newLedger()
	w := funded(t, l, 100)
	l.after = func() error { return errLost }
	p, _ := w.Pay(t.Context(), l, stranger, 30)
	l.after = nil
	if !must(w.Cancel(t.Context(), l, p.ID())).Result.Confirmed() {
		t.Error("it was reported cancelled")
	}
	wantBalance(t, l, w, 70)
}

func TestCancellationWhoseAnswerIsLostCountsTheCoinsOnce(t *testing.T) {
	for range 8 { // the two payments are finished in either order
		l := newLedger()
		w := funded(t, l, 100)
		l.before = func() error { return errLost }
		p, _ := w.Pay(t.Context(), l, stranger, 30)
		l.before, l.after = nil, l.before
		wantErrorIs(t, errorOf(w.Cancel(t.Context(), l, p.ID())), wallet.ErrPending)
		l.after = nil
		w.Resume(t.Context(), l)
		check(errors.Join(w.Resume(t.Context(), l), w.Check(t.Context(), l)))
		wantBalance(t, l, w, 100)
	}
}

func TestStaleWalletPaysNothingUntilItsOwnerAccepts(t *testing.T) {
	l, ctx, w := newLedger(), t.Context(), create(t)
	w.receiveAll(t, l, l.give(w.Address(), 300, 10))
	order := signed(must(w.PrepareRedeem(ctx, l, 10, time.Hour)))
	l.before = func() error { return errLost }
	w.Pay(ctx, l, stranger, 10)
	l.before = nil
	stale := w.image(t)
	must(w.Pay(ctx, l, stranger, 10))
	wantErrorIs(t, stale.Check(ctx, l), wallet.ErrStale)

	stale, silent := stale.image(t), onlyOne{l, t, money.Ref{}}
	for _, err := range []error{
		errorOf(stale.Pay(ctx, silent, stranger, 1)), errorOf(stale.Merge(ctx, silent)), errorOf(stale.Submit(ctx, silent, order)), stale.Resume(ctx, silent),
	} {
		wantErrorIs(t, err, wallet.ErrStale)
	}
	check(errors.Join(stale.Accept(), stale.Resume(ctx, l), stale.Check(ctx, l)))
	wantBalance(t, l, stale, 2980)
}

func TestOldPassphraseLeavesNoTrace(t *testing.T) {
	const composed, decomposed = "caf\u00e9", "cafe\u0301"
	l, w := newLedger(), mirrored(t)
	w.receiveAll(t, l, l.give(w.Address(), 50, 2))
	var header []byte
	editFile(copyOf(t, w.path), func(_, local *bolt.Bucket) { header = bytes.Clone(local.Get([]byte("header"))) })
	check(w.store.ChangePassphrase(composed))
	if bytes.Contains(must(os.ReadFile(w.path)), header) {
		t.Error("the old header is still in the file")
	}
	wantErrorIs(t, errorOf(wallet.Open(w.path, wallet.Options{})), wallet.ErrPassphrase)
	wantBalance(t, l, adopt(t, w.path, must(wallet.Open(w.path, wallet.Options{Passphrase: decomposed}))), 100)
}

func TestEveryOwnerCanBeCheckedAndAcceptedWhileTheFileIsServed(t *testing.T) {
	l := newLedger()
	w, stop := served(t, l, "")
	defer stop()
	remote := must(wallet.Connect(w.path, ""))
	if err := errors.Join(remote.CheckAll(t.Context(), l), remote.AcceptAll()); err != nil {
		t.Error(err)
	}
}
