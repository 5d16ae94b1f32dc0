//go:build privileged && linux

package wallet_test

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"

	"kestrel.example/kestrel/wallet"
)

func TestFullDiskLosesNoCoin(t *testing.T) {
	small := t.TempDir()
	check(unix.Mount("tmpfs", small, "tmpfs", 0, "size=4m"))
	t.Cleanup(func() { check(unix.Unmount(small, unix.MNT_DETACH)) })
	unopened := 0
	for round := range 40 {
		l, path, mirror := newLedger(), filepath.Join(small, "wallet"), filepath.Join(t.TempDir(), "mirror")
		if round%2 == 0 {
			path, mirror = mirror, path
		}
		w := adopt(t, path, must(wallet.Create(path, phrase, network, issuer, wallet.Options{Mirror: mirror})))
		w.receiveAll(t, l, l.give(w.Address(), 10*round+1, 100_000))
		funded, filler := l.supply(), filepath.Join(small, "filler")
		os.WriteFile(filler, make([]byte, 64<<20), 0o600)
		var err error
		for err == nil {
			_, err = w.Pay(t.Context(), l, stranger, 1)
		}
		wantErrorIs(t, err, wallet.ErrPending)
		check(w.Close())
		if s, err := wallet.Open(path, wallet.Options{}); err != nil {
			unopened++
		} else {
			s.Close()
		}
		check(os.Remove(filler))
		w = open(t, path)
		check(w.Resume(t.Context(), l))
		wantBalance(t, l, w, funded-heldBy(l, stranger))
		check(errors.Join(w.Close(), os.Remove(path), os.Remove(mirror)))
	}
	t.Logf("while the disk was full, %d of 40 stores would not open", unopened)
}
