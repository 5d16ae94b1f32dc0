//go:build long

package cli

import (
	"encoding/json"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"kestrel.example/kestrel/internal/ops/cluster"
	"kestrel.example/kestrel/internal/ops/restore"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/money"
)

func TestAPlanRedoesWhatTheLogsAndTheClaimsHave(t *testing.T) {
	c, coins := startQuiet(t, cluster.Plan{Layout: protocol.Layout{Validators: 1, Coordinators: 2, Shards: 2, PartBits: 4}})
	coins = coins[:min(len(coins), 20)]
	var paid [][]byte
	passAllOn := func() {
		payments := c.passOn(coins)
		c.wantConfirmed("before the disaster", payments, time.Minute)
		for i, p := range payments {
			coins[i], paid = p.Coin(p.ID(), 0), append(paid, p.Encode())
		}
	}
	store, claims := t.TempDir(), t.TempDir()
	c.run("credential issue backup default")
	passAllOn() // in the cut
	kill := c.backUp("--to " + store)
	c.awaitStore(store, 1)
	rival := c.payment(slices.Clone(coins[:1]), 2, noteValue/2)
	rival.Sign(c.key)
	passAllOn()
	passAllOn() // in the logs
	c.awaitStore(store, 1)
	kill()
	passAllOn()
	passAllOn() // in neither
	c.Close()

	plan := func(arguments string) (p struct {
		Redone int
		Lost   []any
		Claims []restore.Judged
	}) {
		said := c.run("restore plan --json --from " + store + arguments)
		c.check(json.Unmarshal([]byte(said[strings.Index(said, "{"):]), &p))
		return p
	}
	if p := plan(""); p.Redone != 2*len(coins) || len(p.Lost) > 0 {
		t.Errorf("without claims, the plan is %+v", p)
	}

	provider, err := c.Config.Credential(protocol.Provider, "")
	c.check(err)
	slices.Reverse(paid)
	unsigned := c.payment([]money.Coin{coins[0]}, 1, noteValue)
	file, err := restore.SignClaims(provider, c.Config.Genesis.Network, slices.Concat([][]byte{rival.Encode(), unsigned.Encode(), {1, 2, 3}}, paid, paid[:1]))
	c.check(err)
	c.check(os.WriteFile(filepath.Join(claims, "bank"), file, 0o600))
	p, verdicts := plan(" --claims "+claims), map[restore.Verdict]int{}
	for _, claim := range p.Claims {
		verdicts[claim.Verdict]++
	}
	if n := len(coins); p.Redone != 4*n || len(p.Lost) > 0 || verdicts[restore.Redone] != 4*n+1 || verdicts[restore.InTheCut] != n || verdicts[restore.RivalOfProven] != 1 || verdicts[restore.InvalidPayment] != 2 {
		t.Errorf("with claims, %d are redone and %v lost; the verdicts are %v", p.Redone, p.Lost, verdicts)
	}

	file[len(file)/2]++
	c.check(os.WriteFile(filepath.Join(claims, "bank"), file, 0o600))
	c.refused("restore plan --from "+store+" --claims "+claims, "bank")
}
