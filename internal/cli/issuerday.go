package cli

import (
	"context"
	"errors"
	"fmt"
	"math/big"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"kestrel.example/kestrel/api"
	"kestrel.example/kestrel/client"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/money"
	"kestrel.example/kestrel/wallet"
)

const bookHelp = `The wallet knows the orders that it has prepared or submitted. Name the file of any
other, such as a bank's redeem that the holders have signed, and it knows that from then on.`

func readOrders(paths []string) (orders []*wallet.Order, _ error) {
	for _, path := range paths {
		order, err := wallet.ReadOrder(path)
		if err != nil {
			return nil, err
		}
		orders = append(orders, order)
	}
	return orders, nil
}

func bookOfOrders(records []wallet.OrderRecord) book {
	b := book{columns: []string{"time", "kind", "amount", "state", "parties", "digest", "payment"}}
	for _, r := range records {
		parties := plural(len(r.Parties), "address")
		if len(r.Parties) == 1 {
			parties = r.Parties[0].String()
		}
		b.rows = append(b.rows, []any{r.Time.Format(time.RFC3339), r.Kind.String(), money.JSONAmountOf(r.Amount), r.State, strings.Replace(parties, "addresss", "addresses", 1), r.Digest, idOrBlank(r.Payment)})
	}
	return b
}

func ordersCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "orders [ORDER...]", Short: "List the mints and redeems, and whether each is open, settled or void"}
	cmd.Long = cmd.Short + ". It sends none.\n\n" + bookHelp
	printBook := addBook(cmd)
	return withPayer(cmd, func(ctx context.Context, p payer, paths []string) error {
		more, err := readOrders(paths)
		if err != nil {
			return err
		}
		records, err := p.wallet.Orders(ctx, p.cluster, more...)
		return printBook(p.out, bookOfOrders(records), err)
	})
}

// settled returns what the orders that settled in a span of time minted and redeemed. A zero end is none.
func settled(records []wallet.OrderRecord, from, end time.Time) (minted, redeemed *big.Int, within []wallet.OrderRecord) {
	sums := map[money.Kind]*big.Int{money.Mint: new(big.Int), money.Redeem: new(big.Int), money.Succession: new(big.Int)}
	for _, r := range records {
		if r.State == wallet.OrderSettled && !r.Time.Before(from) && (end.IsZero() || r.Time.Before(end)) {
			sums[r.Kind].Add(sums[r.Kind], new(big.Int).SetUint64(r.Amount))
			within = append(within, r)
		}
	}
	return sums[money.Mint], sums[money.Redeem], within
}

func agreesWith(audit *api.Audit, records []wallet.OrderRecord) bool {
	minted, redeemed, _ := settled(records, time.Time{}, time.Time{})
	return minted.String() == audit.Minted && redeemed.String() == audit.Redeemed
}

const orderTimeHelp = `An order counts on the day that the cluster has logged. The cluster has no time for an order
from before level 3, one that a restore has redone, or one that a thousand others followed
before the wallet first asked. Such a time is right only to within the admission window, so
the report names the order if it is that near the day's beginning or end.`

func reportCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "report [ORDER...]", Short: "Report a day's mints and redeems, and reconcile all of them with a fresh audit"}
	cmd.Long = cmd.Short + ".\nThe exit code is 1 unless the audit balances and agrees with the orders.\n\n" + orderTimeHelp + "\n\n" + bookHelp
	var day dateFlag
	cmd.Flags().Var(&day, "day", "the day in UTC, as 2027-01-31, or the instant at which it begins (default today)")
	credential := cmd.Flags().String("auditor", "", "the auditor's credential (default credentials/auditor-default.pem beside the cluster file)")
	provider := addCaller(cmd, protocol.Provider, auditTimeout)
	return withWallet(cmd, func(w wallet.Handle, out *printer, paths []string) error {
		more, err := readOrders(paths)
		if err != nil {
			return err
		}
		auditor := *provider
		auditor.role, auditor.credential = protocol.Auditor, *credential
		var audit *api.Audit
		var records []wallet.OrderRecord
		var window time.Duration
		for try := 0; try == 0 || try < 2 && !agreesWith(audit, records); try++ { // an order may settle between the two questions
			err := auditor.call(cmd.Context(), func(ctx context.Context, c *client.Client) (err error) {
				defer showProgress(cmd, "auditing")()
				window = c.Info().AdmissionWindow
				audit, err = runAudit(client.WithTwoSites(ctx), c)
				return err
			})
			if err == nil {
				err = provider.callFor(cmd.Context(), w, func(ctx context.Context, c wallet.Cluster) (err error) {
					records, err = w.Orders(ctx, c, more...)
					return err
				})
			}
			if err != nil {
				return err
			}
		}
		if day.IsZero() {
			day.Time = time.Now().UTC().Truncate(24 * time.Hour)
		}
		return printReport(out, day.Time, window, records, audit)
	})
}

// nearEdges returns the orders that may have settled on the other side of a day's beginning or end, since the cluster has not dated them.
func nearEdges(records []wallet.OrderRecord, day time.Time, window time.Duration) []wallet.OrderRecord {
	return slices.DeleteFunc(slices.Clone(records), func(r wallet.OrderRecord) bool {
		return r.State != wallet.OrderSettled || r.Exact || min(r.Time.Sub(day).Abs(), r.Time.Sub(day.AddDate(0, 0, 1)).Abs()) > window
	})
}

func printReport(out *printer, day time.Time, window time.Duration, records []wallet.OrderRecord, audit *api.Audit) error {
	before, redeemedBefore, _ := settled(records, time.Time{}, day)
	minted, redeemed, orders := settled(records, day, day.AddDate(0, 0, 1))
	allMinted, allRedeemed, _ := settled(records, time.Time{}, time.Time{})
	opening := before.Sub(before, redeemedBefore)
	closing := new(big.Int).Sub(new(big.Int).Add(opening, minted), redeemed)
	var table strings.Builder
	err := bookOfOrders(orders).writeText(&table)
	doubtful := bookOfOrders(nearEdges(records, day, window))
	if len(doubtful.rows) > 0 {
		table.WriteString("\nThe cluster has not said when these settled, so each may be counted on the wrong day:\n")
		err = errors.Join(err, doubtful.writeText(&table))
	}
	verdict := "The orders agree with it."
	if !agreesWith(audit, records) {
		verdict = fmt.Sprintf("THE ORDERS DIFFER: they have minted %s and redeemed %s.", allMinted, allRedeemed)
		err = errors.New("the orders do not add up to the audit: name the files of any that this wallet lacks; if there are none, the issuer's keys have signed something else")
	}
	if !audit.Balanced {
		err = errors.Join(err, errUnbalanced)
	}
	of := func(n *big.Int) any {
		if n.Sign() < 0 { // of a book that lacks some mints
			return n.String()
		}
		return money.JSONAmount(n.String())
	}
	return errors.Join(err, out.print(map[string]any{
		"day": day, "opening": of(opening), "minted": of(minted), "redeemed": of(redeemed), "closing": of(closing), "orders": bookOfOrders(orders).objects(),
		"all_minted": of(allMinted), "all_redeemed": of(allRedeemed), "reconciled": err == nil, "day_in_doubt": doubtful.objects(),
		"audit": map[string]any{"number": audit.Number, "balanced": audit.Balanced, "minted": money.JSONAmount(audit.Minted), "redeemed": money.JSONAmount(audit.Redeemed), "unspent_value": money.JSONAmount(audit.UnspentValue)},
	}, "The supply on %s\n  opening   %s\n  minted    %s\n  redeemed  %s\n  closing   %s\n\n%s\n%s\n%s", day.Format(time.DateOnly), opening, minted, redeemed, closing, &table, describeAudit(audit), verdict))
}
