//go:build long

package released

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/wallet"
)

func TestANewCoinKeyIsAddedToAnUpgradedClusterAndOutlastsTwoSites(t *testing.T) {
	released := written(t)
	ctx, c := start(t, released.dir)
	s := shell{todays(t, released.dir), released}
	restart := func(nodes ...protocol.Node) {
		c.Stop(nodes...)
		if err := c.Restart(nodes...); err != nil || c.WaitReady(ctx) != nil {
			t.Fatal(err, c.WaitReady(ctx))
		}
	}
	s.get("", "kestrel wallet create --no-passphrase --wallet b.wallet; old wallet create --no-passphrase --wallet o.wallet; cp -p offline/coin.key first.key")
	bank, old := s.get("address", "kestrel wallet address --wallet b.wallet --json"), s.get("address", "old wallet address --wallet o.wallet --json")
	released.wallet("o", "receive", released.issue("mint", "1000", "--to", old).Receipt)
	trade := func(version uint8) {
		t.Helper()
		there := released.wallet("o", "pay", bank, "30").Receipt
		s.today.wallet("b", "receive", there)
		back := s.today.wallet("b", "pay", old, "10").Receipt
		released.wallet("o", "receive", back)
		for _, text := range []string{there, back} {
			if receipt, err := wallet.ParseReceipt(text); err != nil || receipt.Coin.KeyVersion != version {
				t.Errorf("got %+v and %v, want version %d", receipt, err, version)
			}
		}
	}

	s.refused("finalise", "kestrel coin-key add 1")
	s.today.run("upgrade", "status", "--wait")
	s.today.run("upgrade", "finalise")
	s.get("", "kestrel coin-key add 1")
	validators := c.Config.NodesOf(protocol.Validator)
	for pair := range slices.Chunk(validators, 2) {
		s.refused(pair[0].String(), "kestrel coin-key activate 1")
		restart(pair...)
		trade(0)
	}
	if first, again := s.get("changed", "kestrel coin-key activate 1 --json"), s.get("changed", "kestrel coin-key activate 1 --json"); first != "true" || again != "false" {
		t.Fatalf("it changed the map: %s, and then %s", first, again)
	}
	trade(1)

	s.get("", "cp first.key nodes/%s/coin.key", validators[0])
	restart(validators[0])
	if status, _ := s.try("kestrel status --json"); !strings.Contains(fmt.Sprint(status), "coin key is missing on "+validators[0].String()) {
		t.Errorf("the status is %v", status)
	}
	trade(1)
	s.get("", "kestrel audit; kestrel coin-key add 1")
	restart(validators[0])

	c.Kill(c.At(1, 3)...)
	released.wallet("o", "receive", released.issue("mint", "5", "--to", old).Receipt)
	released.wallet("o", "receive", s.today.issue("mint", "6", "--to", old).Receipt)
	trade(1)
	s.succeed("issuer", "--trial-key offline/issuer-1.key --trial-key offline/issuer-2.key", 0)
	released.wantBalance("o", "default", 891)
	s.today.wantBalance("b", "default", 120)
	if audit := released.run("audit"); !audit.Balanced {
		t.Errorf("the audit is %+v", audit)
	}
}
