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

func TestFilesAreMadeWhereTheyWereNamedFromALinkedDirectory(t *testing.T) {
	disk, link := must(filepath.EvalSymlinks(t.TempDir())), filepath.Join(t.TempDir(), "link")
	check(os.Mkdir(filepath.Join(disk, "sub"), 0o700))
	check(os.Symlink(filepath.Join(disk, "sub"), link))
	t.Chdir(link)
	check(must(wallet.Create("../store", phrase, network, issuer, wallet.Options{Mirror: "../mirror"})).Close())
	if got := open(t, filepath.Join(disk, "store")).store.Mirror(); got != filepath.Join(disk, "mirror") {
		t.Errorf("the mirror is %s", got)
	}
	if got := createWith(t, phrase, wallet.Options{Mirror: "./mirror"}).store.Mirror(); got != filepath.Join(link, "mirror") {
		t.Errorf("a path that does not go up from the link became %s", got)
	}
}

func TestAnOrderIsSavedWhereItWasNamedUnderASymbolicLink(t *testing.T) {
	w, disk, link := create(t), t.TempDir(), filepath.Join(t.TempDir(), "link")
	check(os.Mkdir(filepath.Join(disk, "sub"), 0o700))
	check(os.Symlink(filepath.Join(disk, "sub"), link))
	if err := must(w.PrepareMint(t.Context(), newLedger(), w.Address(), 1, 0)).Save(link + "/../sub/order"); err != nil {
		t.Error(err)
	}
}
