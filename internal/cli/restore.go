package cli

import (
	"cmp"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"kestrel.example/kestrel/internal/ops/backup"
	"kestrel.example/kestrel/internal/ops/cluster"
	"kestrel.example/kestrel/internal/ops/restore"
	"kestrel.example/kestrel/money"
)

func restoreLedgerCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "restore", Short: "Work out a ledger from a backup"}
	cmd.AddCommand(planRestoreCommand())
	return cmd
}

func planRestoreCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "plan --from STORE",
		Short: "Say what a restore would keep and what it would lose, and change nothing",
		Long:  "It verifies the store, and redoes in memory every payment since the base's audit. With --json it lists each claim and each loss.",
	}
	out := addPrinter(cmd)
	offline := cmd.Flags().String("offline", "", "the directory that has coin.key (default offline/ beside the cluster file)")
	base := cmd.Flags().Uint64("base", 0, "the number of the base to start from (default the newest)")
	claimsDir := cmd.Flags().String("claims", "", "a directory of the providers' files of claims")
	chosen := cmd.Flags().StringSlice("choose", nil, "the id of a claim that is to beat its rivals, or of a mint or redeem that the issuer's books have")
	return onBackupStore(cmd, "from", func(c *cluster.Cluster, r backup.Reader) (err error) {
		o := restore.Options{Store: r, Cluster: c, Base: *base, Now: time.Now(), Progress: func(step string) { cmd.PrintErrln(step) }, Chosen: make([]money.ID, len(*chosen))}
		for i, id := range *chosen {
			if err := o.Chosen[i].UnmarshalText([]byte(strings.TrimSpace(id))); err != nil {
				return fmt.Errorf("--choose: %w", err)
			}
		}
		if o.Keys, err = c.OfflineCoinKeys(cmp.Or(*offline, c.OfflineDir())); err != nil {
			return fmt.Errorf("%w. Run this where offline/ is, or name that with --offline", err)
		}
		if *claimsDir != "" {
			if o.Claims, err = readClaims(cmd, *claimsDir, c, r); err != nil {
				return err
			}
		}
		plan, err := restore.MakePlan(cmd.Context(), o)
		if err != nil {
			return err
		}
		return printRestorePlan(out, plan)
	})
}

// readClaims passes over no file, since a provider's silence takes its customers' payments back.
func readClaims(cmd *cobra.Command, dir string, c *cluster.Cluster, r backup.Reader) (all []restore.Claims, _ error) {
	m, err := r.Map(cmd.Context(), c.Genesis.Network)
	if err != nil {
		return nil, err
	}
	files, err := os.ReadDir(dir)
	for _, file := range files {
		path := filepath.Join(dir, file.Name())
		content, err := os.ReadFile(path)
		if err != nil {
			return nil, err
		}
		claims, err := restore.ReadClaims(content, r.Trust, c.Genesis.Network, m)
		if err != nil {
			return nil, fmt.Errorf("%s: %w: get it again, or remove it", path, err)
		}
		all = append(all, claims)
	}
	return all, err
}

func printRestorePlan(out *printer, p restore.Plan) error {
	text := fmt.Sprintf("From base %d, %s would be redone. %s", p.Base.Number, plural(p.Redone, "payment"), describeCurrent(p.CurrentAt))
	text += "\nLater payments are lost unless the logs or a claim have them."
	counts, lost, problems := map[string]int{}, []map[string]any{}, []string{}
	for _, loss := range p.Lost {
		counts["Proven payments that are lost, since "+string(loss.Why)]++
		lost = append(lost, map[string]any{"tag": fmt.Sprintf("%x", loss.Ref.Tag), "expiry": loss.Ref.Expiry, "why": loss.Why})
	}
	for _, claim := range p.Claims {
		counts[fmt.Sprintf("Claims of %q, with the verdict %q", claim.Provider, claim.Verdict)]++
	}
	if p.Unclaimed > 0 {
		counts["Shares of confirmed payments that only a shard's log has, and nobody has claimed"] = p.Unclaimed
	}
	for _, what := range slices.Sorted(maps.Keys(counts)) {
		text += fmt.Sprintf("\n%s: %d.", what, counts[what])
	}
	for _, problem := range p.Problems {
		text, problems = text+"\n- "+problem.Error(), append(problems, problem.Error())
	}
	return out.print(map[string]any{
		"base": p.Base.Number, "current_at": p.CurrentAt, "groups": p.Groups, "redone": p.Redone, "lost": lost, "unclaimed_shares": p.Unclaimed,
		"claims": append([]restore.Judged{}, p.Claims...), "problems": problems, "coins": p.Coins.Coins, "unspent_value": money.JSONAmount(p.Coins.Value.Big().String()),
	}, "%s\nThe ledger would hold %s in %s; %s was minted and %s redeemed. Nothing has changed.",
		text, p.Coins.Value.Big(), plural(int(p.Coins.Coins), "coin"), p.NowMinted.Big(), p.NowRedeemed.Big())
}
