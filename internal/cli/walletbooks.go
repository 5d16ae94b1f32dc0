package cli

import (
	"context"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"kestrel.example/kestrel/internal/base/dial"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/money"
	"kestrel.example/kestrel/wallet"
)

// A book is a table that can be printed as text, JSON or CSV.
type book struct {
	columns []string
	rows    [][]any
}

// addBook returns a function that prints a table as the command's flags say, unless it is given an error. With --json, the rows are under the command's name.
func addBook(cmd *cobra.Command) func(*printer, book, error) error {
	// Turn this on when a spreadsheet reads the list. It is off because a person usually does. No gain was measured, and the journal
	// has no entry on it.
	asCSV := cmd.Flags().Bool("csv", false, "print comma-separated values, after a row of headings")
	return func(out *printer, b book, err error) error {
		switch {
		case err != nil:
			return err
		case out.json && *asCSV:
			return errors.New("give --csv or --json, and not both")
		case out.json:
			return out.print(map[string]any{cmd.Name(): b.objects()}, "")
		case *asCSV:
			return b.writeCSV(cmd.OutOrStdout())
		}
		return b.writeText(cmd.OutOrStdout())
	}
}

// withBook makes cmd print a table of one wallet's.
func withBook(cmd *cobra.Command, read func(wallet.Handle) (book, error)) *cobra.Command {
	cmd.Args = cobra.NoArgs
	printBook := addBook(cmd)
	return withWallet(cmd, func(w wallet.Handle, out *printer, _ []string) error {
		b, err := read(w)
		return printBook(out, b, err)
	})
}

// laterFormula matches what begins a formula in a spreadsheet that splits lines at semicolons.
var laterFormula = regexp.MustCompile(`;([\s"]*[-+=@])`)

func (b book) writeCSV(to io.Writer) error {
	return csv.NewWriter(to).WriteAll(b.cells(func(value any) string {
		cell := defuseFormula(fmt.Sprint(value))
		if text, ok := value.(keptAsText); ok {
			cell = text.inCSV()
		}
		return laterFormula.ReplaceAllString(cell, ";'$1")
	}))
}

func (b book) writeText(to io.Writer) error {
	table := tabwriter.NewWriter(to, 0, 0, 2, ' ', 0)
	for _, row := range b.cells(func(value any) string { return strings.TrimSpace(fmt.Sprint(value)) }) {
		fmt.Fprintln(table, strings.Join(row, "\t"))
	}
	return table.Flush()
}

func (b book) objects() []map[string]any {
	objects := make([]map[string]any, len(b.rows))
	for i, row := range b.rows {
		objects[i] = make(map[string]any)
		for j, column := range b.columns {
			objects[i][column] = row[j]
		}
	}
	return objects
}

func (b book) cells(write func(any) string) [][]string {
	lines := [][]string{b.columns}
	for _, row := range b.rows {
		line := make([]string, len(row))
		for i, value := range row {
			line[i] = write(value)
		}
		lines = append(lines, line)
	}
	return lines
}

// defuseFormula keeps a spreadsheet from running a reference that a customer chose.
func defuseFormula(cell string) string {
	if strings.IndexAny(strings.TrimSpace(cell), "=+-@") == 0 {
		return "'" + cell
	}
	return cell
}

func stateOf(r wallet.Request) string {
	switch {
	case r.Paid():
		return "paid"
	case r.Pending:
		return "pending"
	case time.Now().Unix() > r.Expiry:
		return "expired"
	}
	return "unpaid"
}

func requestsCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "requests", Short: "List the wallet's payment requests, and which are paid"}
	return withBook(cmd, func(w wallet.Handle) (book, error) {
		requests, err := w.Requests()
		b := book{columns: []string{"reference", "amount", "state", "expiry", "paid_by"}}
		for _, r := range requests {
			paidBy := ""
			if r.Paid() {
				paidBy = r.PaidBy.String()
			}
			b.rows = append(b.rows, []any{r.Reference, money.JSONAmountOf(r.Amount), stateOf(r), time.Unix(r.Expiry, 0).UTC().Format(time.RFC3339), paidBy})
		}
		return b, err
	})
}

// nameOf names a coin by its payment and its place among that payment's outputs.
func nameOf(c money.Coin) string { return fmt.Sprintf("%s:%d", c.Payment, c.Index) }

func receiptsCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "receipts", Short: "List the receipts that the wallet has taken"}
	return withBook(cmd, func(w wallet.Handle) (book, error) {
		receipts, err := w.Receipts()
		b := book{columns: []string{"time", "amount", "reference", "coin", "mismatch"}}
		for _, r := range receipts {
			b.rows = append(b.rows, []any{r.Time.Format(time.RFC3339), money.JSONAmountOf(r.Coin.Value), r.Reference, nameOf(r.Coin), r.Mismatch})
		}
		return b, err
	})
}

func refundsCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "refunds", Short: "List the coins that did not pay their requests, and which are still owed back"}
	provider := addCaller(cmd, protocol.Provider, sideTimeout)
	return withBook(cmd, func(w wallet.Handle) (book, error) {
		refunds, err := w.Refunds()
		unasked := errors.New("the service has had no answer")
		if own, ours := w.(*wallet.Wallet); ours && errors.Is(err, wallet.ErrUnchecked) {
			unasked = provider.callFor(dial.Once(cmd.Context()), w, own.Store().LookForLaterCopy)
			refunds, err = w.Refunds()
		}
		if errors.Is(err, wallet.ErrUnchecked) {
			cmd.PrintErrf("The cluster has not said whether this file is an old copy, so pay what is unchecked only with kestrel wallet refund: %v\n", unasked)
			err = nil
		}
		b := book{columns: []string{"time", "amount", "reference", "state", "coin", "refunded_by", "mismatch"}}
		for _, r := range refunds {
			by := ""
			if r.Payment != nil {
				by = r.Payment.ID().String()
			}
			b.rows = append(b.rows, []any{r.Time.Format(time.RFC3339), money.JSONAmountOf(r.Coin.Value), r.Reference, refundState(r), nameOf(r.Coin), by, r.Mismatch})
		}
		return b, err
	})
}

func refundState(r wallet.Refund) string {
	switch {
	case r.Unchecked:
		return "unchecked"
	case r.Payment == nil && !r.Doubtful:
		return "owed"
	case r.Payment != nil && r.Payment.Pending():
		return "pending"
	case r.Payment != nil && r.Payment.Result.Confirmed():
		return "refunded"
	}
	return "doubtful" // its payment may be in lost history, or is too old to say
}

func refundCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "refund COIN ADDRESS",
		Short: `Pay back a coin that "refunds" lists, at most once, to an address that its payer has given`,
		Args:  takes(2),
	}
	cmd.Long = cmd.Short + "."
	paying := addPaying(cmd)
	withPayer(cmd, func(ctx context.Context, p payer, args []string) error {
		refunds, err := p.wallet.Refunds()
		if err != nil && !errors.Is(err, wallet.ErrUnchecked) {
			return err
		}
		options := paying.begin()
		to, delivered, err := p.parsePayee(cmd, args[1])
		if err != nil {
			return err
		}
		i := slices.IndexFunc(refunds, func(r wallet.Refund) bool { return nameOf(r.Coin) == pastedID(args[0]) })
		if i < 0 {
			unknown := fmt.Errorf("this wallet owes no refund for %q: copy the coin from kestrel wallet refunds", args[0])
			// The wallet answers alike for every coin that it does not know, and says whether it may have forgotten it.
			if _, err := p.wallet.PayRefund(ctx, p.cluster, money.Coin{Output: money.Output{Owner: to, Value: 1}}, to); errors.Is(err, wallet.ErrMaybePaid) {
				return errors.Join(unknown, err)
			}
			return unknown
		}
		return p.report(p.wallet.PayRefund(ctx, p.cluster, refunds[i].Coin, to, append(options, delivered)...))
	})
	return paying.withExitCodes(always)
}
