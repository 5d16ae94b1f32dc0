package cli

import (
	"context"
	"errors"
	"fmt"
	"time"

	"connectrpc.com/connect"
	"github.com/spf13/cobra"

	"kestrel.example/kestrel/api"
	"kestrel.example/kestrel/client"
	"kestrel.example/kestrel/internal/base/sleep"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/money"
)

const (
	auditTimeout    = 10 * time.Minute
	auditRetryDelay = 500 * time.Millisecond
)

var errUnbalanced = errors.New("THE AUDIT DOES NOT BALANCE: keep every disk as it is, and see docs/operating.md")

func auditCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "audit",
		Short: "Total the coins that the shards hold, and compare with minted less redeemed",
		Long: `Total the coins that the shards hold, and compare with minted less redeemed.

Payments go on meanwhile. The exit code is 1 unless the audit balances.`,
		Args: cobra.NoArgs,
	}
	auditor, out := addCaller(cmd, protocol.Auditor, auditTimeout), addPrinter(cmd)
	cmd.RunE = func(*cobra.Command, []string) error {
		return auditor.call(cmd.Context(), func(ctx context.Context, c *client.Client) error {
			stop := showProgress(cmd, "auditing")
			audit, err := runAudit(ctx, c)
			stop()
			if err != nil {
				return err
			}
			return printAudit(out, audit)
		})
	}
	return cmd
}

// runAudit tries again until an audit ends or the context does.
func runAudit(ctx context.Context, c *client.Client) (*api.Audit, error) {
	for {
		audit, err := c.Audit(ctx)
		if code := connect.CodeOf(err); code != connect.CodeUnavailable && code != connect.CodeDeadlineExceeded {
			return audit, err
		}
		if !sleep.For(ctx, auditRetryDelay) {
			return nil, errors.Join(err, context.Cause(ctx))
		}
	}
}

func printAudit(out *printer, a *api.Audit) error {
	err := out.print(map[string]any{
		"balanced":          a.Balanced,
		"unspent_value":     money.JSONAmount(a.UnspentValue),
		"minted":            money.JSONAmount(a.Minted),
		"redeemed":          money.JSONAmount(a.Redeemed),
		"coins":             a.Coins,
		"worthless_coins":   a.WorthlessCoins,
		"unreadable_hashes": a.UnreadableHashes,
		"number":            a.Number,
		"took_ms":           a.TookMs,
	}, "%s", describeAudit(a))
	if !a.Balanced {
		return errors.Join(err, errUnbalanced)
	}
	return err
}

func describeAudit(a *api.Audit) string {
	verdict := "balances"
	if !a.Balanced {
		verdict = fmt.Sprintf("DOES NOT BALANCE (%d worthless coins, %d unreadable hashes)", a.WorthlessCoins, a.UnreadableHashes)
	}
	return fmt.Sprintf("Audit %d %s: the shards hold %s in %s; %s was minted and %s redeemed (%d ms).",
		a.Number, verdict, a.UnspentValue, plural(int(a.Coins), "coin"), a.Minted, a.Redeemed, a.TookMs)
}
