package wallet_test

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	bolt "go.etcd.io/bbolt"

	"kestrel.example/kestrel/wallet"
	"kestrel.example/kestrel/wallet/internal/kv"
)

func TestPassphraseCanBeChangedAfterAChangeThatWasCutShort(t *testing.T) {
	w := create(t)
	for _, suffix := range []string{".new", ".unfinished-rewrite"} { // what a kill left in version 4, and what it leaves now
		check(os.WriteFile(w.path+suffix, must(os.ReadFile(w.path))[:2*os.Getpagesize()], 0o600))
	}
	if err := w.store.ChangePassphrase("open sesame"); err != nil {
		t.Error(err)
	}
}

func TestStoreOpensAfterAChangeOfMirrorThatRanOutOfSpace(t *testing.T) {
	commit := kv.Commit
	defer func() { kv.Commit = commit }()
	for failing := 1; ; failing++ {
		l, w := newLedger(), mirrored(t)
		w.receiveAll(t, l, l.give(w.Address(), 1, 100))
		check(w.Close())
		commits := 0
		kv.Commit = func(tx *bolt.Tx) error {
			if commits++; commits == failing {
				return errors.New("no space left")
			}
			return commit(tx)
		}
		s, err := wallet.Open(w.path, wallet.Options{Mirror: filepath.Join(t.TempDir(), "second")})
		if kv.Commit = commit; err == nil {
			check(s.Close())
			return
		}
		if s, err = wallet.Open(w.path, wallet.Options{}); err != nil {
			t.Errorf("after write %d failed: %v", failing, err)
		} else {
			wantBalance(t, l, adopt(t, w.path, s), 100)
		}
	}
}

// Whichever write fails, an old copy of the store must not go on with the old mirror once the store has gone on with the new.
func TestOldMirrorIsMarkedAfterAChangeThatWasCutShort(t *testing.T) {
	defer func() { kv.Commit = (*bolt.Tx).Commit }()
	for failing, commits := 1, 1; commits >= failing-1; failing++ {
		w, second := mirrored(t), filepath.Join(t.TempDir(), "second")
		check(w.Close())
		backup := copyOf(t, w.path)
		commits, kv.Commit = 0, func(tx *bolt.Tx) error {
			if commits++; commits >= failing {
				return errLost
			}
			return tx.Commit()
		}
		if s, err := wallet.Open(w.path, wallet.Options{Mirror: second}); err == nil {
			check(s.Close())
		}
		kv.Commit = (*bolt.Tx).Commit
		if open(t, w.path).store.Mirror() == second {
			wantError(t, errorOf(wallet.Open(backup, wallet.Options{})), "was replaced")
		}
	}
}

func TestAWalletOpensAfterAKillAsItStartsAMirror(t *testing.T) {
	w := mirrored(t)
	check(errors.Join(w.Close(), os.WriteFile(w.path+".second", nil, 0o600)))
	s, err := wallet.Open(w.path, wallet.Options{Mirror: w.path + ".second"})
	if err != nil {
		t.Fatal(err)
	}
	check(s.Close())
}
