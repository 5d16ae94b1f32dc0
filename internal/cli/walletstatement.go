package cli

import (
	"context"
	"crypto/sha256"
	"fmt"
	"math"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"kestrel.example/kestrel/money"
	"kestrel.example/kestrel/wallet"
)

func shortHash(text string) string { return fmt.Sprintf("%.4x", sha256.Sum256([]byte(text))) }

// keptAsText is a user's text in a table. In CSV it gets an apostrophe unless a spreadsheet would leave it alone.
type keptAsText string

// staysText matches what no spreadsheet takes for a formula or a number. Of that, becomesValue matches dates and truth values.
var (
	staysText    = regexp.MustCompile(`^(\pL|$)`)
	becomesValue = regexp.MustCompile(`(?i)^(true|false|(jan|feb|mar|apr|may|jun|jul|aug|sep|oct|nov|dec)[a-z]*[ ./-]*\d[\d ,./-]*)$`)
)

func (t keptAsText) inCSV() string {
	if staysText.MatchString(string(t)) && !becomesValue.MatchString(string(t)) {
		return string(t)
	}
	return "'" + string(t)
}

// A dateFlag is a day in UTC, or an instant.
type dateFlag struct {
	time.Time
	isDay bool
}

func (*dateFlag) Type() string { return "date" }

func (d *dateFlag) String() string {
	if d.IsZero() {
		return ""
	}
	return d.Format(time.RFC3339)
}

func (d *dateFlag) Set(text string) (err error) {
	d.Time, err = time.Parse(time.DateOnly, strings.TrimSpace(text))
	if d.isDay = err == nil; !d.isDay {
		d.Time, err = time.Parse(time.RFC3339, strings.TrimSpace(text))
	}
	if err != nil {
		return fmt.Errorf("write a day in UTC as 2027-01-31, or an instant as 2027-01-31T09:00:00+01:00")
	}
	return nil
}

// end returns the first instant that is after a day, or else the instant itself.
func (d *dateFlag) end() time.Time {
	if d.isDay {
		return d.AddDate(0, 0, 1)
	}
	return d.Time
}

// A daysFlag is a duration that may begin with a number of days, as 5d or 1d12h do.
type daysFlag struct{ time.Duration }

func (*daysFlag) Type() string { return "duration" }

func (d *daysFlag) Set(text string) (err error) {
	number, rest, hasDays := strings.Cut(text, "d")
	if !hasDays {
		d.Duration, err = time.ParseDuration(text)
		return err
	}
	days, err := strconv.ParseFloat(number, 64)
	if d.Duration = 0; err == nil && rest != "" {
		d.Duration, err = time.ParseDuration(rest)
	}
	if err != nil || !(math.Abs(days) < 36_500) {
		return fmt.Errorf("write a length of time such as 90m, 36h or 5d")
	}
	d.Duration += time.Duration(days * float64(24*time.Hour))
	return nil
}

func addValidFor(cmd *cobra.Command, usual time.Duration, usage string) *time.Duration {
	flag := &daysFlag{usual}
	cmd.Flags().Var(flag, "valid-for", usage)
	return &flag.Duration
}

func statementCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "statement", Short: "List what was paid in and out, with the running balance"}
	var from, to dateFlag
	cmd.Flags().Var(&from, "from", "the first day in UTC, as 2027-01-31, or an instant")
	cmd.Flags().Var(&to, "to", "the last day, or the instant before which to stop")
	return withBook(cmd, func(w wallet.Handle) (book, error) {
		if !to.IsZero() && !from.Before(to.end()) {
			return book{}, fmt.Errorf("--from is after --to")
		}
		b := book{columns: []string{"time", "kind", "reference", "counterparty", "paid_in", "paid_out", "balance", "key", "payment"}}
		for period, of := (wallet.Period{From: from.Time, Until: to.end()}), money.JSONAmountOf; ; {
			lines, err := w.Statement(period)
			for _, l := range lines {
				b.rows = append(b.rows, []any{l.Time.Format(time.RFC3339), l.Kind, keptAsText(l.Reference), keptAsText(l.Counterparty), of(l.In), of(l.Out), of(l.Balance), keptAsText(l.Key), idOrBlank(l.Payment)})
				period.Before = l.Cursor
			}
			if len(lines) < wallet.MaxLines {
				slices.Reverse(b.rows)
				return b, err
			}
		}
	})
}

func idOrBlank(id money.ID) string {
	if id == (money.ID{}) {
		return ""
	}
	return id.String()
}

func refundSaleCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "refund-sale REFERENCE ADDRESS [AMOUNT]", Short: "Pay back all or part of a request that was paid", Args: cobra.RangeArgs(2, 3)}
	cmd.Long = cmd.Short + ", to an address that its payer\nhas given. The refunds of one sale never add up to more than it."
	paying := addPaying(cmd)
	withPayer(cmd, func(ctx context.Context, p payer, args []string) error {
		options, amount := paying.begin(), uint64(0)
		to, delivered, err := p.parsePayee(cmd, args[1])
		if err == nil && len(args) == 3 {
			amount, err = parseAmount(args[2])
		}
		if err != nil {
			return err
		}
		return p.report(p.wallet.RefundSale(ctx, p.cluster, args[0], amount, to, append(options, delivered)...))
	})
	return paying.withExitCodes(never)
}
