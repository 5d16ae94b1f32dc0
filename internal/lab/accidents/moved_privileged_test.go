//go:build privileged && linux

package accidents

import (
	"context"
	"errors"
	"os"
	"os/exec"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"kestrel.example/kestrel/internal/cli"
	"kestrel.example/kestrel/internal/local"
	"kestrel.example/kestrel/internal/ops/cluster"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/money"
)

func TestMain(m *testing.M) { local.Main(cli.Kestrel); m.Run() }

func TestAPowerCutJustAfterDirectoriesWereMovedLosesNothing(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
	defer cancel()
	check := func(err error) {
		if t.Helper(); err != nil {
			t.Fatal(err)
		}
	}
	dir := t.TempDir()
	shell := func(script string) {
		if output, err := exec.Command("sh", "-ec", `cd "$0"; `+script, dir).CombinedOutput(); err != nil {
			t.Fatalf("%s: %v: %s", script, err, output)
		}
	}
	layout := protocol.Layout{Validators: 1, Coordinators: 1, Shards: 1, PartBits: 2}
	c, err := local.Start(ctx, local.Options{Dir: dir, Plan: cluster.Plan{Layout: layout}, Anchors: cluster.AnchorsWithData})
	check(err)
	defer c.Close()
	provider, err := c.Config.Connect(ctx, protocol.Provider, "", 0)
	check(err)
	defer provider.Close()
	keys, err := c.Config.TrialIssuerKeys()
	check(err)
	genesis, nodes := &c.Config.Genesis, c.Config.AllNodes()
	mint := money.Payment{
		Network: genesis.Network, Kind: money.Mint, Expiry: provider.Info().Expiry(), Amount: 5,
		Inputs:  []money.Coin{money.GenesisAuthority(genesis.Network, genesis.Issuer())},
		Outputs: []money.Output{{Owner: genesis.Issuer()}, {Owner: money.GenerateKey().Owner(), Value: 5}},
	}
	mint.Sign(keys...)
	if result, err := provider.Submit(ctx, mint.Encode()); !result.Confirmed() {
		t.Fatal(result, err)
	}

	c.Kill(nodes...)
	shell("mv nodes old; mkdir nodes; truncate --size=320M image; mkfs.ext4 -q image; mount -o loop image nodes; cp -a old/. nodes")
	defer unix.Unmount(dir+"/nodes", unix.MNT_DETACH)
	check(errors.Join(c.Restart(nodes...), c.WaitReady(ctx)))

	const shutdown, noLogFlush = 0x8004587d, 2
	shell("mountpoint -q nodes")
	disk, err := os.Open(dir + "/nodes")
	check(err)
	check(errors.Join(unix.IoctlSetPointerInt(int(disk.Fd()), shutdown, noLogFlush), disk.Close(), c.CutPower(nodes...)))
	shell("umount nodes; mount -o loop image nodes")
	check(errors.Join(c.Restart(nodes...), c.WaitReady(ctx)))
	for {
		results, err := provider.Outcomes(ctx, mint.Ref())
		if err == nil && results[0].Confirmed() {
			return
		} else if time.Sleep(100 * time.Millisecond); ctx.Err() != nil {
			t.Fatal("the mint is now", results, err)
		}
	}
}
