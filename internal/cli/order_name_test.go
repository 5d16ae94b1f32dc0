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
