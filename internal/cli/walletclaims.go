package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"kestrel.example/kestrel/client"
	"kestrel.example/kestrel/internal/ops/cluster"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/provider/turn"
	"kestrel.example/kestrel/money"
	"kestrel.example/kestrel/wallet"
)

// recheckTimeout allows for a bank's million owners.
const recheckTimeout = time.Hour

func addSince(cmd *cobra.Command) func() (time.Time, error) {
	text := cmd.Flags().String("since", "", "the time that the operator has named, like 2027-01-08T12:00:00Z, or a period like 48h")
	cmd.MarkFlagRequired("since")
	return func() (time.Time, error) {
		for _, layout := range []string{time.RFC3339, time.DateOnly} {
			if at, err := time.Parse(layout, strings.TrimSpace(*text)); err == nil && at.After(time.Now()) {
				return at, fmt.Errorf("--since: %s is in the future", at.Format(time.RFC3339))
			} else if err == nil {
				return at, nil
			}
		}
		seconds, err := parsePeriod(*text)
		if err != nil {
			return time.Time{}, fmt.Errorf("--since: %q is neither a time like 2027-01-08T12:00:00Z nor a period like 48h", *text)
		}
		return time.Unix(time.Now().Unix()-cmp.Or(seconds, time.Now().Unix()), 0), nil
	}
}

func claimsCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "claims --since TIME --out FILE",
		Short: "Write the payments that a restore of the cluster may need, for its operator",
		Long: `Write every owner's confirmed and pending payments to a file, signed with the provider's credential. It needs no cluster.
The file shows amounts and addresses, so send it only to the operator. A payment that nobody claims may be lost.`,
		Args: cobra.NoArgs,
	}
	path, since, flags := addClusterFlag(cmd), addSince(cmd), cmd.Flags()
	credentialPath := flags.String("credential", "", "the provider's credential (default credentials/provider-default.pem beside the cluster file)")
	journal := flags.String("journal", "", "take the payments from this directory, which a program has as its client's Journal, and not from a wallet")
	to := flags.String("out", "", "the file to write, which must not exist")
	cmd.MarkFlagRequired("out")
	write := func(whole bool, store string, list func(time.Time) iter.Seq2[client.Claim, error]) error {
		from, err := since()
		if err != nil {
			return err
		}
		c, err := cluster.Load(*path)
		if err != nil {
			return err
		}
		credential, err := c.Signer(protocol.Provider, *credentialPath)
		if err != nil {
			return err
		}
		count, err := writeClaims(*to, c.ClientConfig(credential, 0), from, whole, list(from))
		if err != nil {
			return err
		}
		asJSON, _ := flags.GetBool("json")
		view, whose := map[string]any{"path": *to, "claims": count}, ""
		if store != "" {
			view["store"], whose = store, " The plan knows this wallet file as store "+store+"."
		}
		return (&printer{cmd, asJSON}).print(view, "Wrote %s to %s. Send it to the operator.%s", plural(count, "claim"), *to, whose)
	}
	fromWallet := withStore(cmd, func(s walletFile, _ *printer, _ []string) error {
		from, err := since()
		if err != nil {
			return err
		}
		mayLack, lack := s.MayLackClaims(from)
		if mayLack {
			lack = errors.New("the wallet has lost some of its history, so the file may lack payments: use its latest copy, or send this file and tell the operator so")
		}
		last, err := s.ClaimTurn()
		if err != nil {
			return err
		}
		store := ""
		if advance, none := turn.Decode(last.Turn); none == nil {
			store = advance.Key.String()
		}
		return cmp.Or(write(lack == nil, store, func(from time.Time) iter.Seq2[client.Claim, error] { return claimsOf(s, last, from) }), lack)
	}).RunE
	cmd.MarkFlagsMutuallyExclusive("journal", "wallet")
	cmd.RunE = func(_ *cobra.Command, args []string) error {
		if *journal == "" {
			return fromWallet(cmd, args)
		}
		from, err := since()
		if err != nil {
			return err
		}
		whole, damage := inspectJournal(cmd, *journal, from)
		return cmp.Or(write(whole, "", func(from time.Time) iter.Seq2[client.Claim, error] {
			return func(yield func(client.Claim, error) bool) {
				for claim, err := range client.ReadJournal(*journal, from) {
					if !errors.Is(err, client.ErrJournalLine) && !yield(claim, err) {
						return
					}
				}
			}
		}), damage)
	}
	return cmd
}

// inspectJournal reports whether a journal seems to have every payment, and prints why not.
func inspectJournal(cmd *cobra.Command, dir string, since time.Time) (whole bool, damage error) {
	if entries, err := os.ReadDir(dir); err == nil && len(entries) == 0 {
		cmd.PrintErrf("%s is empty: check that its disk is mounted. If the program has paid nothing, tell the operator so.\n", dir)
		return false, nil
	}
	for _, err := range client.ReadJournal(dir, since) {
		if errors.Is(err, client.ErrJournalLine) {
			cmd.PrintErrln(err)
			damage = errors.New("the file lacks the payments of the damaged lines: send it, and tell the operator so")
		}
	}
	if damage == nil && !client.JournalReaches(dir, since) {
		cmd.PrintErrf("%s has no payment from before %s, so it may have been begun late, as in a new container. If the program paid nothing before its first line, tell the operator so.\n", dir, unixTime(since.Unix()))
		return false, nil
	}
	return damage == nil, damage
}

func claimsOf(s walletFile, lastTurn client.Claim, since time.Time) iter.Seq2[client.Claim, error] {
	return func(yield func(client.Claim, error) bool) {
		if !yield(lastTurn, nil) {
			return
		}
		for cursor, more := "", true; more; more = cursor != "" {
			claims, next, err := s.Claims(since, cursor)
			if cursor = next; err != nil {
				yield(client.Claim{}, err)
				return
			}
			for _, claim := range claims {
				if !yield(claim, nil) {
					return
				}
			}
		}
	}
}

func writeClaims(path string, config client.Config, since time.Time, whole bool, list iter.Seq2[client.Claim, error]) (count int, _ error) {
	if _, err := os.Lstat(path); err == nil { // it may be a wallet
		return 0, fmt.Errorf("%s exists: choose another name", path)
	}
	err := replaceFile(path, func(file io.Writer) (err error) {
		if whole {
			count, err = client.WriteClaimsSince(file, config, since, list)
		} else {
			count, err = client.WriteClaims(file, config, list)
		}
		return err
	})
	return count, err
}

func recheckCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "recheck --since TIME",
		Short: "After a restore of the cluster, undo and list every owner's payments that it has lost",
		Long: `A payer gets the coins of a lost payment back, and a payee loses its coin, and finds its request unpaid.
Each change is an adjustment in the owner's statement. Run again, it lists the same losses, and changes nothing.`,
		Args: cobra.NoArgs,
	}
	since, provider, printBook := addSince(cmd), addCaller(cmd, protocol.Provider, recheckTimeout), addBook(cmd)
	return withStore(cmd, func(s walletFile, out *printer, _ []string) error {
		from, err := since()
		if err != nil {
			return err
		}
		w, err := s.Wallet(wallet.DefaultOwner)
		if err != nil {
			return err
		}
		b := book{columns: []string{"owner", "lost", "amount", "reference", "key", "payment"}}
		err = provider.callFor(cmd.Context(), w, func(ctx context.Context, c wallet.Cluster) (err error) {
			for cursor, more := "", true; more && err == nil; more = cursor != "" {
				var losses []wallet.Loss
				losses, cursor, err = s.Recheck(ctx, c, from, cursor)
				for _, l := range losses {
					b.rows = append(b.rows, []any{keptAsText(l.Owner), whatIsLost(l), money.JSONAmountOf(l.Amount), keptAsText(l.Reference), keptAsText(l.Key), l.Payment.String()})
				}
			}
			return err
		})
		return printBook(out, b, err)
	})
}

func whatIsLost(l wallet.Loss) string {
	switch {
	case l.Doubtful:
		return "doubtful"
	case l.Received:
		return "received"
	}
	return "paid"
}
