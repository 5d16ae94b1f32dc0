//go:build long

package cli

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"kestrel.example/kestrel/internal/local"
	"kestrel.example/kestrel/internal/local/wan"
	"kestrel.example/kestrel/internal/ops/cluster"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/money"
	"kestrel.example/kestrel/wallet"
)

// snapshot returns a function that puts a wallet's whole machine back to now.
func (d *desk) snapshot(name string) (putBack func()) {
	files := map[string][]byte{}
	for _, path := range []string{filepath.Join(d.dir, name), wallet.DefaultMirror(filepath.Join(d.dir, name))} {
		var err error
		if files[path], err = os.ReadFile(path); err != nil {
			d.t.Fatal(err)
		}
	}
	return func() {
		err := os.RemoveAll(filepath.Join(d.dir, "cache"))
		for path, content := range files {
			err = errors.Join(err, os.WriteFile(path, content, 0o600))
		}
		if err != nil {
			d.t.Fatal(err)
		}
	}
}

func TestAShopsCommandsSayWhatIsTrueAfterMishaps(t *testing.T) {
	plan := cluster.Plan{Layout: protocol.Layout{Validators: 1, Coordinators: 2, Shards: 1, PartBits: 4}}
	sites, err := local.Start(t.Context(), local.Options{Dir: t.TempDir(), Plan: plan, Network: wan.None})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(sites.Close)
	d := &desk{sites, t, t.TempDir()}
	t.Setenv("XDG_CACHE_HOME", filepath.Join(d.dir, "cache"))
	d.create("payer")
	shop, stranger := d.run("", "wallet create + --no-passphrase --wallet @shop")["address"].(string), money.GenerateKey().Owner().String()
	give := func(to string) string { return d.run("", "wallet pay + --wallet @payer "+to+" 5")["receipt"].(string) }
	wantShown := func(command, text string, want bool) {
		t.Helper()
		var out strings.Builder
		err := execute(t.Context(), "", &out, strings.Fields(command+" --wallet "+filepath.Join(d.dir, "shop"))...)
		if err != nil || strings.Contains(out.String(), text) != want {
			t.Errorf("%s gives %s%v", command, &out, err)
		}
	}

	// Output that cannot be written does not read as nothing done.
	err = execute(t.Context(), "", fullDisk{}, "wallet", "receive", "--cluster", d.Config.Path(), "--wallet", filepath.Join(d.dir, "shop"), give(shop))
	if exitCode(err) != exitPaidUnseen {
		t.Errorf("a receipt that was taken gives %v", err)
	}
	if err := os.WriteFile(filepath.Join(d.dir, "list"), fmt.Appendf(nil, "address,amount\n%s,3\n", stranger), 0o600); err != nil {
		t.Fatal(err)
	}
	for _, want := range []int{1, exitPaidUnseen} {
		if _, err := d.try("", "wallet pay-list @list + --wallet @payer --out @missing/out"); exitCode(err) != want {
			t.Errorf("pay-list does not exit with %d: %v", want, err)
		}
		d.run("", "wallet pay-list @list + --wallet @payer")
	}

	// An old copy learns of a refund, and of a revocation that no service has seen.
	text := give(d.run("", "wallet request tea 9 --wallet @shop")["request"].(map[string]any)["to"].(string))
	receipt, _ := wallet.ParseReceipt(text)
	d.try("", "wallet receive + --wallet @shop "+text)
	d.run("", "wallet grant thief pay --wallet @shop")
	putBack := d.snapshot("shop")
	wantShown("wallet refunds --cluster "+d.Config.Path(), "owed", true)
	d.run("", "wallet refund + --wallet @shop "+nameOf(receipt.Coin)+" "+stranger)
	d.run("", "wallet revoke thief + --wallet @shop")
	putBack()
	wantShown("wallet refunds --timeout 1m --cluster "+d.Config.Path(), "owed", false)
	wantShown("wallet callers", "thief", false)

	// Any command that reaches the cluster sends a mark that is owed.
	d.run("", "wallet create + --no-passphrase --wallet @owing")
	d.run("", "wallet grant thief pay --wallet @owing")
	putBack = d.snapshot("owing")
	owing, err := wallet.Open(filepath.Join(d.dir, "owing"), wallet.Options{})
	if err != nil || errors.Join(owing.Revoke("thief"), owing.Close()) != nil {
		t.Fatal("no mark is owed:", err)
	}
	d.run("", "wallet check + --wallet @owing")
	putBack()
	if _, err := d.try("", "wallet check + --wallet @owing"); !errors.Is(err, wallet.ErrStale) {
		t.Errorf("a copy from before an owed mark gives %v", err)
	}

	// A sale needs no one coordinator.
	other := d.run("", "wallet create + --no-passphrase --wallet @other")["address"].(string)
	sale := give(other)
	for _, node := range d.Config.NodesOf(protocol.Coordinator) {
		if node.Group == 0 {
			d.Kill(node)
		}
	}
	d.run("", "wallet receive + --wallet @other "+sale)
}
