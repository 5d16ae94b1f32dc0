package cli

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"kestrel.example/kestrel/client"
	"kestrel.example/kestrel/internal/base/sleep"
	"kestrel.example/kestrel/internal/ops/admin"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/protocol/health"
	"kestrel.example/kestrel/money"
	"kestrel.example/kestrel/wallet"
)

const successionHelp = `

  kestrel issuer address --threshold 2 KEY KEY KEY     # of the new holders
  kestrel issuer expect ADDRESS                        # the operator
  kestrel issuer succeed ADDRESS --order change.json   # the issuer's wallet
  kestrel issuer sign change.json --key holder.key     # enough old holders, and enough new ones
  kestrel issuer submit change.json`

func issuerAddressCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "address PUBLIC-KEY...", Short: "Print the address of an issuer that has these holders", Args: cobra.MinimumNArgs(1)}
	cmd.Long = cmd.Short + "." + successionHelp
	threshold, out := cmd.Flags().Int("threshold", 0, "how many of them must sign"), addPrinter(cmd)
	cmd.MarkFlagsOneRequired("threshold")
	cmd.RunE = func(_ *cobra.Command, args []string) error {
		keys := make([]money.PublicKey, len(args))
		for i, arg := range args {
			if err := keys[i].UnmarshalText([]byte(wallet.CleanWord(arg))); err != nil {
				return err
			}
		}
		issuer, err := money.NewOwner(*threshold, keys...)
		if err == nil {
			err = issuer.Check()
		}
		if err != nil {
			return err
		}
		return out.print(map[string]any{"address": issuer}, "%s", issuer)
	}
	return cmd
}

func expectCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "expect ADDRESS", Short: "Give the operator's consent to a new issuer", Args: takes(1)}
	cmd.Long = cmd.Short + `.
From then on the cluster takes no new order that would leave any other, so the present
issuer can mint and redeem no more. To call the change off, expect the present one.
The command fails unless every coordinator has logged it. Below level 2 it waits only for
the replicas that answer. All the issuers that a network ever has may have 500 keys together.` + successionHelp
	out, dryRun := addPrinter(cmd), addDryRun(cmd)
	return asOperator(cmd, func(o operator, args []string) error {
		issuer, err := wallet.ParseAddress(args[0])
		if err != nil {
			return err
		}
		m, err := o.latest(cmd.Context())
		if err == nil {
			m, err = o.expectIssuer(cmd.Context(), m, issuer, *dryRun)
		}
		if err != nil {
			return err
		}
		text := "The cluster now expects an issuer of any %d of %s."
		if *dryRun {
			text = "This is a dry run. The cluster would expect an issuer of any %d of %s."
		}
		return out.print(map[string]any{"issuer": issuer, "map_version": m.Version, "dry_run": *dryRun}, text, issuer.Threshold(), plural(len(issuer.Keys()), "key"))
	})
}

// awaitMap waits until every node of a role that answers has a version of the map.
func (o operator) awaitMap(ctx context.Context, version uint64, role protocol.Role) error {
	ctx, cancel := o.withChangeTimeout(ctx)
	defer cancel()
	for {
		_, reports, err := o.nodes.Survey(ctx, surveyTimeout)
		lags := func(r health.Report) bool { return r.Node.Role == role && r.MapVersion < version }
		if cmp.Or(err, ctx.Err()) == nil && len(reports) > 0 && !slices.ContainsFunc(reports, lags) {
			return nil
		}
		if !sleep.For(ctx, admin.PollInterval) {
			return fmt.Errorf("the map has the change, but not every %s has heard of it: see `kestrel status`: %w", role, context.Cause(ctx))
		}
	}
}

func succeedCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "succeed ADDRESS", Short: "Prepare an order that hands the right to mint to new holders"}
	withOrder(cmd, func(ctx context.Context, p payer, args []string, validFor time.Duration, options []wallet.PayOption) (*wallet.Order, error) {
		successor, err := wallet.ParseAddress(args[0])
		if err != nil {
			return nil, err
		}
		return p.wallet.PrepareSuccession(ctx, p.cluster, successor, validFor, options...)
	})
	cmd.Long = cmd.Short + "." + successionHelp + "\n\n" + payingHelp
	return cmd
}

func recoverCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "recover", Short: "Teach a wallet the authority coin, so that it can mint in place of one that is lost", Args: cobra.NoArgs}
	credential := cmd.Flags().String("auditor", "", "the auditor's credential (default credentials/auditor-default.pem beside the cluster file)")
	provider := addCaller(cmd, protocol.Provider, paymentTimeout)
	return withWallet(cmd, func(w wallet.Handle, out *printer, _ []string) error {
		auditor := *provider
		auditor.role, auditor.credential = protocol.Auditor, *credential
		var candidates []money.Authority
		if err := auditor.call(cmd.Context(), func(ctx context.Context, c *client.Client) (err error) {
			candidates, err = c.Authorities(ctx)
			return err
		}); err != nil {
			return err
		}
		return provider.callFor(cmd.Context(), w, func(ctx context.Context, c wallet.Cluster) error {
			issuer, err := w.RecoverAuthority(ctx, c, candidates)
			if err != nil {
				return err
			}
			return out.print(map[string]any{"issuer": issuer}, "The wallet can now prepare orders. The issuer is %s", issuer)
		})
	})
}
