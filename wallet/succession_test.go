package wallet_test

import (
	"encoding/base64"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"kestrel.example/kestrel/money"
	"kestrel.example/kestrel/wallet"
)

func TestNoByteOfASignedOrderCanChangeUnnoticed(t *testing.T) {
	l, ctx, heir := newUpgraded(), t.Context(), money.GenerateKey()
	w, path := create(t), filepath.Join(t.TempDir(), "order")
	l.successor = heir.Owner()
	succession := signed(must(w.PrepareSuccession(ctx, l, heir.Owner(), 0)))
	check(succession.Sign(heir))
	must(w.Submit(ctx, l, succession))
	mint := must(w.PrepareMint(ctx, l, w.Address(), 5, 0))
	check(mint.Sign(heir))
	check(mint.Save(path))
	must(wallet.ReadOrder(path))

	p, sound := mint.Payment(), string(must(os.ReadFile(path)))
	for i := range p.Encode() {
		damaged := p.Encode()
		damaged[i] ^= 1
		check(os.WriteFile(path, []byte(strings.Replace(sound, base64.StdEncoding.EncodeToString(p.Encode()), base64.StdEncoding.EncodeToString(damaged), 1)), 0o600))
		if _, err := wallet.ReadOrder(path); err == nil {
			t.Fatalf("an order is read with byte %d of %d changed", i, len(damaged))
		}
	}
}

func TestAnOrderThatWasLongPendingIsBookedWhenItSettled(t *testing.T) {
	l, ctx, w := newLedger(), t.Context(), create(t)
	order := signed(must(w.PrepareMint(ctx, l, w.Address(), 1000, 3*time.Hour)))
	l.before = func() error { return errLost }
	wantErrorIs(t, errorOf(w.Submit(ctx, l, order)), wallet.ErrPending)
	l.before, l.elapsed = nil, 2*time.Hour
	sent := time.Now().Add(l.elapsed)
	must(w.Submit(ctx, l, order))
	if booked := must(w.Orders(ctx, l))[0]; booked.State != wallet.OrderSettled || booked.Time.Sub(sent).Abs() > window {
		t.Errorf("an order that was sent at %s is booked as %s at %s", sent, booked.State, booked.Time)
	}
}
