package wallet_test

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"kestrel.example/kestrel/client"
	"kestrel.example/kestrel/money"
	"kestrel.example/kestrel/wallet"
)

func TestAMerchantMustSayHowLongItNeedsAReservation(t *testing.T) {
	l, merchant := newUpgraded(), create(t)
	token, _ := must(funded(t, l.ledger, 100).Reserve(t.Context(), l, merchant.Address(), 60, time.Now().Add(time.Hour))).Token()
	l.elapsed = time.Hour - time.Minute
	wantError(t, errorOf(merchant.TakeToken(t.Context(), l, token, time.Time{})), "by when")
}

// A payer can work out the merchant's coin too.
func TestACaptureCannotBeShownToItsMerchantAsAPayment(t *testing.T) {
	l, _, merchant, token := reserved(t)
	l.after = func() error { return errLost }
	p, _ := merchant.Capture(t.Context(), l, token, 45)
	own := wallet.Receipt{Ref: p.Ref(), Coin: p.Coin(p.ID(), 1)}
	wantError(t, errorOf(merchant.Receive(t.Context(), l, own)), "made itself")
	l.after = nil
	check(merchant.Resume(t.Context(), l))
	wantErrorIs(t, errorOf(merchant.Receive(t.Context(), l, own)), wallet.ErrReceived)
	wantBooks(t, merchant, 45, "captured")
}

type restoredAndUpgraded struct{ restoredLedger }

func (l restoredAndUpgraded) Info() client.Info { return (&upgraded{ledger: l.ledger}).Info() }

func TestAPayerFindsTheRestOfACaptureThatWasMadeAgainAfterARestore(t *testing.T) {
	l, payer, merchant, token := reserved(t)
	restored, ctx := restoredAndUpgraded{backupOf(l.ledger)}, t.Context()
	must(merchant.Capture(ctx, l, token, 45))
	must(payer.Reclaim(ctx, l, token, 45))
	for _, w := range []testWallet{payer, merchant} {
		_, _, err := w.store.Recheck(ctx, restored, time.Now().Add(-time.Hour), "")
		check(err)
	}
	must(merchant.Capture(ctx, restored, token, 45))
	for _, want := range []bool{false, true} {
		if r := must(payer.Reclaim(ctx, restored, token, 45)); r.Repeated != want {
			t.Errorf("got %d, and a repeat is %t", r.Amount, r.Repeated)
		}
	}
	wantSpendable(t, merchant, 45)
	wantSpendable(t, payer, 55)
}

func TestRecheckTellsAMerchantWhatALostCaptureTook(t *testing.T) {
	l, _, merchant, token := reserved(t)
	restored := restoredAndUpgraded{backupOf(l.ledger)}
	must(merchant.Capture(t.Context(), l, token, 45))
	losses, _, err := merchant.store.Recheck(t.Context(), restored, time.Now().Add(-time.Hour), "")
	if err != nil || len(losses) != 1 || !losses[0].Received || losses[0].Amount != 45 {
		t.Errorf("got %+v, %v", losses, err)
	}
}

// One is handed to strangers, and the other is a secret.
func TestAReservationsTokenDoesNotLookLikeACallers(t *testing.T) {
	_, payer, _, token := reserved(t)
	if secret := must(payer.store.Grant(wallet.Caller{Name: "till", Role: wallet.RolePay, CallsPerSecond: 1})); secret[:5] == token.String()[:5] {
		t.Errorf("both begin with %s", secret[:5])
	}
}

func salvagedFrom(t *testing.T, damaged string) testWallet {
	path := filepath.Join(t.TempDir(), "new")
	s, _, err := wallet.Salvage(path, phrase, damaged, network, issuer, wallet.Options{})
	return adopt(t, path, must(s, err))
}

func TestSalvageGivesAMerchantNoCoinThatIsOnlyReserved(t *testing.T) {
	l, merchant, ctx := newUpgraded(), mirrored(t), t.Context()
	token, _ := must(funded(t, l.ledger, 100).Reserve(ctx, l, merchant.Address(), 60, time.Now().Add(time.Hour))).Token()
	for range 2 { // the first expires, and the second is still pending
		l.before = nil
		check(merchant.Resume(ctx, l))
		l.before = func() error { return errLost }
		wantErrorIs(t, errorOf(merchant.Capture(ctx, l, token, 45)), wallet.ErrPending)
		l.elapsed += window
	}
	l.before, merchant = nil, salvagedFrom(t, merchant.store.Mirror())
	check(merchant.Resume(ctx, l))
	check(merchant.Accept())
	must(merchant.Capture(ctx, l, token, 45))
	wantSpendable(t, merchant, 45)
}

func TestSalvageKeepsTheCoinsOfADeviceWhoseOwnersRowIsLost(t *testing.T) {
	l, bank, ctx := newUpgraded(), createWith(t, phrase, wallet.Options{}), t.Context()
	key, public := newP256()
	ann := must(bank.store.AddDevice("ann", public))
	must(ann.Receive(ctx, l, l.give(ann.Address(), 1, 50)[0]))
	p, _ := ann.Pay(ctx, l, stranger, 20)
	id := p.ID()
	must(ann.Sign(ctx, l, id, must(money.SignP256(key, id[:]))))
	check(bank.Close())
	row := rowsOf(t, must(os.ReadFile(bank.path)))["oann\x00"]
	overwrite(bank.path, row, make([]byte, len(row)))

	again := must(salvagedFrom(t, bank.path).store.Wallet("ann"))
	if check(again.Accept()); again.Address() != ann.Address() {
		t.Error("the owner has another address")
	}
	wantSpendable(t, again, 30)
}

func TestTwoOwnersCannotShareADevice(t *testing.T) {
	l, bank := newUpgraded(), create(t)
	_, public := newP256()
	ann := must(bank.store.AddDevice("ann", public))
	r := l.give(ann.Address(), 1, 50)[0]
	must(ann.Receive(t.Context(), l, r))
	twin, err := bank.store.AddDevice("bob", public)
	if err == nil && errorOf(twin.Receive(t.Context(), l, r)) == nil {
		t.Error("one coin is in two owners' books")
	}
	wantError(t, err, `"ann"`)
}

func TestAnUnsignedCopyOfASuccessionLeavesAWayToMint(t *testing.T) {
	l, ctx, heir := newUpgraded(), t.Context(), money.GenerateKey()
	w, other, path := create(t), create(t), t.TempDir()+"/order"
	l.successor = heir.Owner()
	order := must(w.PrepareSuccession(ctx, l, heir.Owner(), 0))
	check(order.Save(path))
	check(order.Sign(heir))
	must(w.Submit(ctx, l, signed(order)))
	must(other.Submit(ctx, l, must(wallet.ReadOrder(path))))
	wantError(t, errorOf(other.PrepareMint(ctx, l, stranger, 5, 0)), "issuer recover")
}
