//go:build long || tooling

package wallet_test

import (
	"context"
	"errors"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	bolt "go.etcd.io/bbolt"

	"kestrel.example/kestrel/money"
	"kestrel.example/kestrel/wallet"
)

// A mirror that is started late begins with a copy of every row.
func TestOneBadBitInAMirrorThatWasStartedLateLosesNoCoin(t *testing.T) {
	l, w := newLedger(), createWith(t, phrase, wallet.Options{})
	w.receiveAll(t, l, l.give(w.Address(), 200, 10))
	check(w.Close())
	mirror, path := filepath.Join(t.TempDir(), "mirror"), filepath.Join(t.TempDir(), "new")
	w = adopt(t, w.path, must(wallet.Open(w.path, wallet.Options{Mirror: mirror})))
	w.receiveAll(t, l, l.give(w.Address(), 1, 10))
	check(w.Close())
	db := must(bolt.Open(copyOf(t, mirror), 0o600, nil))
	db.View(func(tx *bolt.Tx) error {
		_, first := tx.Bucket([]byte("log")).Cursor().First()
		overwrite(mirror, first, append([]byte{first[0] ^ 1}, first[1:]...))
		return nil
	})
	check(db.Close())
	s, _, err := wallet.Salvage(path, phrase, mirror, network, issuer, wallet.Options{})
	if b := must(adopt(t, path, must(s, err)).Balance()); b.Spendable != 2010 {
		t.Errorf("%d of 2010 was salvaged", b.Spendable)
	}
}

// The owner interrupts a payout that is waiting for change, finds nothing pending, and so pays again.
func TestPayoutThatWasInterruptedDoesNotBeginLater(t *testing.T) {
	l, payee := newLedger(), money.GenerateKey().Owner()
	w, _ := served(t, l, "")
	w.receiveAll(t, l, l.give(w.Address(), 1, 100))
	var calls atomic.Int32
	sent, release, done := make(chan struct{}), make(chan struct{}), make(chan error)
	l.before = func() error {
		if calls.Add(1) == 1 {
			close(sent)
			<-release
		}
		return nil
	}
	go func() { done <- errorOf(w.Pay(t.Context(), l, stranger, 1)) }()
	<-sent
	till := must(must(wallet.Connect(w.path, "")).Wallet(wallet.DefaultOwner))
	ctx, interrupt := context.WithCancel(t.Context())
	time.AfterFunc(500*time.Millisecond, interrupt)
	if _, err := till.Pay(ctx, nil, payee, 30); !errors.Is(err, context.Canceled) {
		t.Fatal(err)
	}
	listed := len(must(till.Payments()))
	time.Sleep(500 * time.Millisecond)
	close(release)
	check(<-done)
	time.Sleep(500 * time.Millisecond)
	if now := len(must(till.Payments())); now != listed {
		t.Errorf("after the call had returned, the wallet listed %d payments, and later %d", listed, now)
	}
}

func TestRefundThatIsHiddenWhileTheStoreIsOpenIsNotLeftOutInSilence(t *testing.T) {
	h := newHistory(t, false)
	w := open(t, h.path)
	for key, sealed := range rowsOf(t, h.files[h.path]) {
		if key[0] == 'w' {
			overwrite(h.path, append([]byte(key), sealed...), append([]byte("v"+key[1:]), sealed...))
		}
	}
	if refunds, err := refundsInFile(w); err == nil && len(refunds) != 1 {
		t.Errorf("it lists %d refunds of 1", len(refunds))
	}
}
