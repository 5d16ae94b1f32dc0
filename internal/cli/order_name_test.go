package cli

import (
	"io"
	"path/filepath"
	"strings"
	"testing"
)

// There is no wallet, so any other error shows that the command went on to prepare the order, which would hold coins.
func TestRedeemLooksAtItsOrdersNameBeforeItOpensTheWallet(t *testing.T) {
	dir := t.TempDir()
	for order, want := range map[string]string{dir: "may hold signatures", filepath.Join(dir, "none", "order"): "directory for the order"} {
		err := execute(t.Context(), "", io.Discard, "redeem", "1", "--wallet", filepath.Join(dir, "wallet"), "--order", order)
		if err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s gave %v", order, err)
		}
	}
}

// A name that is too long stands for any file that cannot be made, since root may write to every directory.
func TestRedeemTriesToWriteBeforeItOpensTheWallet(t *testing.T) {
	dir := t.TempDir()
	for name, refused := range map[string]bool{strings.Repeat("x", 255): true, "order": false} {
		err := execute(t.Context(), "", io.Discard, "redeem", "1", "--wallet", filepath.Join(dir, "wallet"), "--order", filepath.Join(dir, name))
		if err == nil || strings.Contains(err.Error(), "directory for the order") != refused {
			t.Errorf("a name of %d bytes gave %v", len(name), err)
		}
	}
	if left, _ := filepath.Glob(filepath.Join(dir, "*.tmp")); len(left) > 0 {
		t.Errorf("the trial left %v", left)
	}
}
