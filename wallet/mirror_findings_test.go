//go:build findings

package wallet_test

import (
	"os"
	"path/filepath"
	"testing"

	"kestrel.example/kestrel/wallet"
)

// Bug 176.
func TestAMirrorIsMadeWhereItWasNamedUnderASymbolicLink(t *testing.T) {
	disk, link := t.TempDir(), filepath.Join(t.TempDir(), "link")
	check(os.Mkdir(filepath.Join(disk, "sub"), 0o700))
	check(os.Symlink(filepath.Join(disk, "sub"), link))
	path := link + "/../mirror"
	w := createWith(t, phrase, wallet.Options{Mirror: path})
	if _, err := os.Stat(path); err != nil {
		t.Errorf("the mirror was made at %s: %v", w.store.Mirror(), err)
	}
}
