//go:build long

package cli

import (
	"path/filepath"
	"testing"

	"kestrel.example/kestrel/internal/local"
	"kestrel.example/kestrel/internal/local/wan"
	"kestrel.example/kestrel/internal/ops/cluster"
	"kestrel.example/kestrel/internal/protocol"
)

func TestTakeTokenSaysWhetherItHasTakenTheToken(t *testing.T) {
	plan := cluster.Plan{Layout: protocol.Layout{Validators: 1, Coordinators: 2, Shards: 1, PartBits: 4}}
	sites, err := local.Start(t.Context(), local.Options{Dir: t.TempDir(), Plan: plan, Network: wan.None})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(sites.Close)
	d := &desk{sites, t, t.TempDir()}
	t.Setenv("XDG_CACHE_HOME", filepath.Join(d.dir, "cache"))
	d.create("payer")
	shop := d.run("", "wallet create + --no-passphrase --wallet @shop")["address"].(string)
	token := d.run("", "wallet reserve + --wallet @payer --until 1h "+shop+" 5")["token"].(string)

	err = execute(t.Context(), "", fullDisk{}, "wallet", "take-token", token, "--until", "10m", "--idempotency-key", "stay",
		"--cluster", d.Config.Path(), "--wallet", filepath.Join(d.dir, "shop"))
	if exitCode(err) != exitPaidUnseen {
		t.Errorf("a token that was taken, with the output on a full disk, gives %v", err)
	}
	take := "wallet take-token + --wallet @shop --until 10m " + token
	d.run("", take+" --idempotency-key stay")
	for _, other := range []string{"", " --idempotency-key another"} {
		if _, err := d.try("", take+other); exitCode(err) != 1 {
			t.Errorf("a second sale with the options %q gives %v", other, err)
		}
	}
}
