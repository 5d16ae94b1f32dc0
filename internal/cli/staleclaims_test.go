package cli

import (
	"errors"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"kestrel.example/kestrel/internal/ops/cluster"
	"kestrel.example/kestrel/wallet"
)

func TestAWalletThatHasLostHistoryDoesNotSayThatItsClaimsAreWhole(t *testing.T) {
	file := filepath.Join(initTrial(t), "cluster.toml")
	c, err := cluster.Load(file)
	if err != nil {
		t.Fatal(err)
	}
	for _, state := range []string{"sound", "stale", "accepted"} {
		path, create := filepath.Join(t.TempDir(), "w"), wallet.RestoreKeys
		if state == "sound" {
			create = wallet.Create
		}
		s, err := create(path, wallet.NewPhrase(), c.Genesis.Network, c.Genesis.Issuer(), wallet.Options{NoMirror: true})
		if err != nil {
			t.Fatal(err)
		}
		if state != "stale" {
			err = s.AcceptAll()
		}
		if err := errors.Join(err, s.Close()); err != nil {
			t.Fatal(err)
		}
		err = execute(t.Context(), "", io.Discard, "wallet", "claims", "--cluster", file, "--wallet", path, "--since", "1h", "--out", path+".claims")
		text, unread := os.ReadFile(path + ".claims")
		if covers := strings.Contains(string(text), "\ncovers "); unread != nil || covers != (state == "sound") || covers != (err == nil) {
			t.Errorf("a wallet that is %s gives %v, and a file that says it is whole: %t, %v", state, err, covers, unread)
		}
	}
}
