package wallet_test

import (
	"bytes"
	"crypto/pbkdf2"
	"crypto/sha512"
	"encoding/json"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"kestrel.example/kestrel/money"
	"kestrel.example/kestrel/wallet"
)

func mirrored(t *testing.T) testWallet {
	w := createWith(t, phrase, wallet.Options{Mirror: filepath.Join(t.TempDir(), "mirror")})
	check(w.store.SkipMarks())
	return w
}

func restore(t *testing.T, mirror string) testWallet {
	path := filepath.Join(t.TempDir(), "restored.wallet")
	return adopt(t, path, must(wallet.Restore(path, phrase, wallet.Options{Mirror: mirror})))
}

func TestFileIsGuarded(t *testing.T) {
	w := create(t)
	check(os.Symlink(w.path, w.path+".soft"))
	check(os.Link(w.path, w.path+".hard"))
	names := []string{w.path, w.path + ".soft", w.path + ".hard"}
	inParallel(len(names), func(i int) {
		wantError(t, errorOf(wallet.Open(names[i], wallet.Options{})), "another command is using")
	})
	w.Close()
	wantErrorIs(t, errorOf(wallet.Create(w.path, phrase, network, issuer, wallet.Options{})), fs.ErrExist)
	check(open(t, w.path).Close())
	check(os.Chmod(w.path, 0o640))
	wantError(t, errorOf(wallet.Open(w.path, wallet.Options{})), "chmod 600")
}

// If these addresses change, phrases that people have written down no longer find their money.
func TestKeysFollowFromThePhrase(t *testing.T) {
	w := createWith(t, " Abandon\n"+strings.Repeat("abandon ", 22)+"art\n", wallet.Options{})
	for want, got := range map[string]money.Owner{
		"kes1aembo6ha74uymemd6q47f5pea3pdxijym2ysxu3hftrh3h4ww53p5k3cmx6a": w.Address(),
		"kes1ahaadfvjvvwg4laqydo5nlgoiihx6vduuwri75dw3jv367ombj6l4acq7gya": must(w.store.AddWallet("bob")).Address(),
		"kes1aeje2d4g2mbvbu6tn3pwzo7ks7hbzdv2rdxi3pojlx6oxbvagq3e2pooz2hq": must(w.NewRequest("order-1", 5, time.Now())).To,
	} {
		if got.String() != want {
			t.Errorf("got %s, want %s", got, want)
		}
	}
	_, err := wallet.Create(filepath.Join(t.TempDir(), "w"), strings.Repeat("abandon ", 24), network, issuer, wallet.Options{})
	wantError(t, err, "not a recovery phrase")
}

func TestNoKeyIsInTheFileAndNothingInTheMirrorCanBeRead(t *testing.T) {
	l, options := newLedger(), wallet.Options{Passphrase: "open sesame", Mirror: filepath.Join(t.TempDir(), "mirror")}
	w := createWith(t, phrase, options)
	grandmother := must(w.store.AddWallet("grandmother"))
	receipts := l.give(grandmother.Address(), 1, 5)
	must(grandmother.Receive(t.Context(), l, receipts[0]))
	must(grandmother.Pay(t.Context(), l, stranger, 1))
	check(w.Close())

	file, mirror := must(os.ReadFile(w.path)), must(os.ReadFile(options.Mirror))
	for _, secret := range [][]byte{[]byte(phrase), must(pbkdf2.Key(sha512.New, phrase, []byte("mnemonic"), 2048, 64))} {
		inJSON := must(json.Marshal(secret))
		for _, form := range [][]byte{secret, inJSON[1:40], must(money.Seed(secret[:32]).MarshalText())} {
			if bytes.Contains(file, form) || bytes.Contains(mirror, form) {
				t.Errorf("%q is there to read", form)
			}
		}
	}
	for _, private := range [][]byte{receipts[0].Coin.Payment[:], []byte("grandmother")} {
		if bytes.Contains(file, private) || bytes.Contains(mirror, private) {
			t.Errorf("%q should be hidden in the file and in the mirror", private)
		}
	}
	for _, guess := range []string{"", "open barley"} {
		wantErrorIs(t, errorOf(wallet.Open(w.path, wallet.Options{Passphrase: guess})), wallet.ErrPassphrase)
	}
	check(must(wallet.Open(w.path, options)).Close())
}

func TestOwnersAreKeptApart(t *testing.T) {
	l, w := newLedger(), create(t)
	ann, anna := testWallet{Wallet: must(w.store.AddWallet("ann"))}, testWallet{Wallet: must(w.store.AddWallet("anna"))}
	anna.receiveAll(t, l, l.give(anna.Address(), 3, 10))
	wantError(t, errorOf(ann.Pay(t.Context(), l, stranger, 1)), "cannot spend")
	must(ann.Receive(t.Context(), l, receiptOf(must(anna.Pay(t.Context(), l, ann.Address(), 12)))))
	wantBalance(t, l, ann, 12)
	wantBalance(t, l, anna, 18)
	wantError(t, errorOf(w.store.AddWallet("ann")), "already")
	wantError(t, errorOf(w.store.AddWallet("a\x00b")), "printable")
	wantError(t, errorOf(w.store.Wallet("an")), "no owner")
}

func TestOldCopyCatchesUpFromTheMirror(t *testing.T) {
	l, w := newLedger(), mirrored(t)
	w.receiveAll(t, l, l.give(w.Address(), 1, 1_000_000))
	backups := []string{copyOf(t, w.path), copyOf(t, w.path)}
	must(w.Pay(t.Context(), l, stranger, 1))
	wantError(t, errorOf(wallet.Open(backups[0], wallet.Options{})), "another command is using")
	check(w.Close())

	for i, options := range []wallet.Options{{}, {Mirror: filepath.Join(t.TempDir(), "new")}} {
		w = adopt(t, backups[i], must(wallet.Open(backups[i], options)))
		if w.store.CaughtUp() < 2 {
			t.Errorf("it lacked %d records", w.store.CaughtUp())
		}
		wantBalance(t, l, w, 999_999)
		check(w.Close())
	}
}

func TestWalletRefusesAMirrorThatIsNotItsHistory(t *testing.T) {
	l, w := newLedger(), mirrored(t)
	mirror, oldFile := w.store.Mirror(), copyOf(t, w.path)
	oldMirror := copyOf(t, mirror)
	w.receiveAll(t, l, l.give(w.Address(), 1, 7))
	check(w.Close())

	check(os.Rename(mirror, mirror+".moved"))
	_, err := wallet.OpenOrCreate(w.path, network, issuer)
	wantError(t, err, "without its mirror")
	check(os.Rename(oldMirror, mirror))
	wantError(t, errorOf(wallet.Open(w.path, wallet.Options{})), "old copy")

	onAnotherMachine()
	fork := open(t, oldFile) // it makes the old mirror as long as the true one
	unaware := newLedger()
	fork.receiveAll(t, unaware, unaware.give(fork.Address(), 1, 9))
	check(fork.Close())
	onAnotherMachine()
	wantError(t, errorOf(wallet.Open(w.path, wallet.Options{})), "old copy")

	check(os.Remove(mirror))
	wantError(t, errorOf(wallet.Open(w.path, wallet.Options{Mirror: oldFile})), "not this wallet's mirror")
	wantBalance(t, l, adopt(t, w.path, must(wallet.Open(w.path, wallet.Options{Mirror: mirror + ".moved"}))), 7)
}

func TestDamagedFileIsAnError(t *testing.T) {
	l, w := newLedger(), create(t)
	w.receiveAll(t, l, l.give(w.Address(), 200, 1))
	sound, page, failures := must(os.ReadFile(w.path)), os.Getpagesize(), 0
	random := rand.NewChaCha8([32]byte{})
	for at := 2 * page; at < len(sound); at += page {
		damaged := bytes.Clone(sound)
		random.Read(damaged[at : at+page])
		path := filepath.Join(t.TempDir(), "damaged")
		check(os.WriteFile(path, damaged, 0o600))
		w, err := wallet.OpenOrCreate(path, network, issuer)
		if err == nil {
			err = w.Check(t.Context(), l)
			w.Close()
		}
		if err != nil {
			failures++
		}
	}
	if failures == 0 {
		t.Error("no damage was noticed")
	}
}
