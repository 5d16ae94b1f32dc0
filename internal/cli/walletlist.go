package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"kestrel.example/kestrel/client"
	"kestrel.example/kestrel/internal/base/durable"
	"kestrel.example/kestrel/internal/base/sleep"
	"kestrel.example/kestrel/internal/provider/paylist"
	"kestrel.example/kestrel/money"
	"kestrel.example/kestrel/wallet"
)

const (
	maxTextBytes = 128 << 20
	listTimeout  = 10 * time.Minute

	listHelp = `The file is CSV, with columns headed "address" and "amount", and "reference" if you
wish. Other columns, a title above and a total below are allowed. The whole file is
checked first, and every bad or ambiguous line is named. Make the amounts the last column.
The file may be in UTF-8 or UTF-16, with commas, semicolons or tabs.`
)

// readText reads a file that a person has saved, in UTF-8 or UTF-16.
func readText(path string) (string, error) {
	file, err := os.Open(path)
	if err != nil {
		return "", err
	}
	defer file.Close()
	text, err := io.ReadAll(io.LimitReader(transform.NewReader(file, unicode.BOMOverride(encoding.Nop.NewDecoder())), maxTextBytes+1))
	if len(text) > maxTextBytes {
		return "", fmt.Errorf("it has more than %d MiB: split it", maxTextBytes>>20)
	}
	return string(text), err
}

// addListFormat returns a function that reads a list as the command's flags say.
func addListFormat(cmd *cobra.Command) func(path string) (paylist.List, error) {
	decimals := cmd.Flags().Uint8("decimals", 0, "the list's amounts are in a larger unit, which has so many decimals (default whole minor units)")
	mark := cmd.Flags().String("decimal-mark", "", `"." or ",", for a list with amounts such as 1.250`)
	return func(path string) (list paylist.List, _ error) {
		format := paylist.Format{Decimals: -1, Mark: *mark}
		if cmd.Flags().Changed("decimals") {
			format.Decimals = int(*decimals)
		}
		if !slices.Contains([]string{"", ".", ","}, *mark) {
			return list, errors.New(`--decimal-mark must be "." or ","`)
		}
		text, err := readText(path)
		if err == nil {
			list, err = paylist.Parse(text, format, money.Owner{})
		}
		if err != nil {
			return list, fmt.Errorf("%s cannot be used, and nothing was done with it now:\n%w", path, err)
		}
		return list, nil
	}
}

func payListCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "pay-list FILE", Short: "Pay each line of a list once, and write its outcome and receipt"}
	cmd.Long = cmd.Short + ".\n\n" + listHelp + `

After any failure, run it again: it pays only the lines that are unpaid. Without a
key, a list is known by its contents, and is refused if another has had its file's name
or paid any of its lines. To pay the same lines again, such as next month, give a new key,
and the last one as --after.
To give up a list whose file is lost, give --give-up and its key, and no FILE.

A key belongs to the whole list, in any order. Two lines are the same if their address, amount
and reference are. A list is unfinished until a run has reported its outcome. A list pays no
more once a restore has lost some of its lines, or another list has paid some that it had left.
Pay what is still owed as a new list: the file of outcomes shows it.
A dry run finishes no pending payment. It counts those lines as not yet known, and exits with 4.`
	readList, paying := addListFormat(cmd), addPaying(cmd)
	// This shows what would be paid. It is off because the command's job is to pay. Use it before a large list. See journal/bank-service.md.
	dryRun := cmd.Flags().Bool("dry-run", false, "check the list and the balance, and say what is paid already, but pay nothing")
	// This ends a list whose rest has been paid otherwise. It is off because it leaves lines unpaid.
	// Use it once such a list holds up another. See journal/bugs/819-unfinished-list-holds-up-others.md.
	giveUp := cmd.Flags().Bool("give-up", false, "pay no more of an unfinished list, now or later, so that it holds up no other")
	after := cmd.Flags().String("after", "", "the key of the last list whose outcome you know, if this one pays any of the same lines again")
	outPath := cmd.Flags().String("out", "", "the file for each line's outcome and receipt (default the list's name with .paid.csv added)")
	var list paylist.List
	cmd.Args = func(_ *cobra.Command, args []string) error {
		if len(args) == 0 && *giveUp && !*dryRun && cmd.Flags().Changed(keyFlag) {
			return nil
		}
		return takes(1)(cmd, args)
	}
	cmd.PreRunE = func(_ *cobra.Command, args []string) (err error) {
		if len(args) == 0 {
			return nil
		}
		*outPath = cmp.Or(*outPath, args[0]+".paid.csv")
		list, err = readList(args[0])
		return err
	}
	withPayer(cmd, func(ctx context.Context, p payer, args []string) error {
		options, key := append(paying.begin(), wallet.After(*after)), *paying.key
		if len(args) == 0 {
			if _, err := p.wallet.PayList(ctx, p.cluster, nil, append(options, wallet.GiveUp())...); err != nil {
				return err
			}
			return p.out.print(map[string]any{"given_up": key}, "The list %q pays no more. The statement shows what it has paid.", key)
		}
		if contents := wallet.ContentsKey(list.Payees); cmd.Flags().Changed(keyFlag) {
			options = append(options, wallet.WithAlias(contents), wallet.AlsoKnownAs(aliasOfFile(args[0]))) // or a repeat that forgets the key would pay it all again
		} else {
			key = contents
			options = append(options, wallet.WithKey(key), wallet.WithAlias(aliasOfFile(args[0])))
		}
		if *dryRun {
			options = append(options, wallet.DryRun())
		} else if unwritable := checkOutcomesFile(*outPath); unwritable != nil {
			results, err := p.wallet.PayList(ctx, p.cluster, list.Payees, append(options, wallet.DryRun())...)
			return errors.Join(withEarlierRuns(unwritable, results), err)
		}
		if *giveUp {
			options = append(options, wallet.GiveUp())
		}
		p.warnIfUndelivered(cmd, slices.ContainsFunc(list.Payees, func(p wallet.Payee) bool { return p.Provider != "" }))
		stop := showListProgress(ctx, cmd, p.wallet, key, len(list.Payees))
		results, err := p.wallet.PayList(ctx, p.cluster, list.Payees, options...)
		if stop(); results == nil || err != nil && !errors.Is(err, wallet.ErrPending) && !slices.ContainsFunc(results, hasPayment) {
			return err
		}
		if errors.Is(err, wallet.ErrUnsigned) {
			err = fmt.Errorf("%w\nFirst run: kestrel wallet sign ID SIGNATURE%s", err, p.flags)
		}
		unseen := reportList(p.out, list, results, *outPath, *dryRun, errors.Is(err, wallet.ErrMaybePaid))
		if err == nil && unseen != nil && !*dryRun {
			return errListUnseen(unseen)
		}
		return errors.Join(err, unseen)
	})
	timeout := cmd.Flags().Lookup("timeout")
	timeout.DefValue = listTimeout.String()
	timeout.Value.Set(timeout.DefValue)
	return paying.withExitCodes(always)
}

func hasPayment(r wallet.PayeeResult) bool { return r.Reason != 0 }

func errListUnseen(cause error) error {
	return exitError{fmt.Errorf("every line is paid, but run it again for the receipts: %w", cause), exitPaidUnseen}
}

// withEarlierRuns keeps a run's refusal from saying that no line is paid.
func withEarlierRuns(refusal error, results []wallet.PayeeResult) error {
	switch {
	case !slices.ContainsFunc(results, hasPayment):
		return refusal
	case slices.ContainsFunc(results, func(r wallet.PayeeResult) bool { return !client.Result{Reason: r.Reason}.Confirmed() }):
		return fmt.Errorf("%w\nNothing was paid now, but some of %w", refusal, wallet.ErrMaybePaid)
	}
	return errListUnseen(refusal)
}

// aliasOfFile names a list by its file. Stores keep these names, so their form must not change.
func aliasOfFile(path string) string {
	name := filepath.Base(path)
	printable := strings.Map(func(r rune) rune {
		if strconv.IsPrint(r) {
			return r
		}
		return '?'
	}, strings.ToValidUTF8(name, "?"))
	return fmt.Sprintf("file %.28s %s", printable, shortHash(name))
}

func showListProgress(ctx context.Context, cmd *cobra.Command, w wallet.Handle, key string, lines int) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var showing sync.WaitGroup
	showing.Go(func() {
		for sleep.For(ctx, time.Second) {
			if paid, err := w.ListProgress(key); err == nil {
				cmd.PrintErrf("%d of %d lines are paid\n", paid, lines)
			}
		}
	})
	return func() { cancel(); showing.Wait() }
}

var outcomeColumns = []string{"line", "address", "amount", "reference", "outcome", "receipt"}

// checkOutcomesFile refuses to replace any file but one of outcomes, which a repeat can write again.
func checkOutcomesFile(path string) error {
	text, err := readText(path)
	if errors.Is(err, os.ErrNotExist) {
		if err := errors.Unwrap(checkNewOrder(path)); err != nil {
			return fmt.Errorf("choose another file with --out: %w", err)
		}
		return nil
	} else if err == nil && !strings.HasPrefix(text, strings.Join(outcomeColumns, ",")) {
		return fmt.Errorf("%s exists, and is not a file of outcomes: choose another with --out", path)
	}
	return err
}

var errLinesPending = fmt.Errorf("an earlier run has a payment for some lines (%w)\nDo not pay them another way: run kestrel wallet status to finish it", wallet.ErrPending)

// reportList writes the file of outcomes. If the wallet may have forgotten some, an earlier run's file may have receipts that it lacks, and is kept.
func reportList(out *printer, list paylist.List, results []wallet.PayeeResult, path string, dryRun, mayHaveForgotten bool) error {
	b, paid, earlier, pending := book{columns: outcomeColumns}, 0, 0, 0
	for i, r := range results {
		p, outcome, receipt := list.Payees[i], "unpaid", ""
		switch result := (client.Result{Reason: r.Reason}); {
		case result.Confirmed():
			if outcome, receipt, paid = "paid", r.Receipt.String(), paid+1; r.Repeated {
				earlier++
			}
		case r.Reason != 0 && !result.Final():
			outcome, pending = "not yet known", pending+1
		case mayHaveForgotten:
			outcome = "not yet known"
		}
		if r.OtherList != "" {
			outcome += ", by a later list"
		}
		b.rows = append(b.rows, []any{list.Lines[i], wallet.FullAddress(p.To, p.Provider), p.Amount, keptAsText(p.Reference), outcome, receipt})
	}
	summary := map[string]any{"lines": len(results), "total": money.JSONAmountOf(list.Total), "paid": paid, "paid_earlier": earlier}
	text := fmt.Sprintf("The list has %s, which add up to %d minor units.", plural(len(results), "line"), list.Total)
	if dryRun && pending > 0 {
		summary["not_yet_known"] = pending
		return errors.Join(errLinesPending, out.print(summary, "%s %d are paid already, and %d more may be. This was a dry run, and paid nothing.", text, paid, pending))
	} else if dryRun {
		return out.print(summary, "%s %d are paid already. This was a dry run, and paid nothing.", text, paid)
	}
	if earlier == len(results) {
		summary["repeated"], text = true, text+" This is a repeat, and nothing more was paid. To pay it again, give a new --"+keyFlag+", and this one as --after."
	}
	if _, err := os.Lstat(path); err == nil && mayHaveForgotten {
		return out.print(summary, "%s\n%d are known to be paid. %s may show more, and is left as it was.", text, paid, path)
	}
	summary["out"] = path
	err := replaceFile(path, b.writeCSV)
	if err != nil {
		return err
	}
	return out.print(summary, "%s\n%d are paid, %d of them by an earlier run. The receipts are in %s.", text, paid, earlier, path)
}

// replaceFile writes a private file, and leaves either the old one or the new. Once it has returned, the new one survives a power cut.
func replaceFile(path string, write func(io.Writer) error) error {
	dir, name := filepath.Split(path)
	temp, err := os.CreateTemp(dir+".", name+".*.tmp")
	if err != nil {
		return err
	}
	defer os.Remove(temp.Name())
	if err := errors.Join(write(temp), temp.Sync(), temp.Close()); err != nil {
		return err
	}
	return durable.Rename(temp.Name(), path)
}
