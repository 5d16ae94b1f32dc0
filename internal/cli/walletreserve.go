package cli

import (
	"context"
	"errors"
	"fmt"
	"os/signal"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"kestrel.example/kestrel/money"
	"kestrel.example/kestrel/wallet"
)

const reservationHelp = `

  kestrel wallet reserve ADDRESS 10000 --until 2h    # the payer, who hands over the token
  kestrel wallet take-token TOKEN --until 1h         # the merchant, before it serves
  kestrel wallet capture TOKEN 6250                  # or release TOKEN
  kestrel wallet reclaim TOKEN --captured 6250       # the payer, or receive the receipt`

// A deadlineFlag is an instant, or a length of time from now.
type deadlineFlag struct {
	dateFlag
	options []wallet.PayOption // which give a length to the wallet, to count by the cluster's clock
}

func (*deadlineFlag) Type() string { return "time" }

func (d *deadlineFlag) Set(text string) error {
	if from := new(daysFlag); from.Set(text) == nil && from.Duration >= 0 {
		d.dateFlag, d.options = dateFlag{Time: time.Now().Add(from.Duration)}, []wallet.PayOption{wallet.Lasting(from.Duration)}
	} else if d.options = nil; d.dateFlag.Set(text) != nil {
		return errors.New("write a length of time as 90m or 5d, a last day in UTC as 2027-01-31, or an instant as 2027-01-31T09:00:00+01:00")
	}
	return nil
}

func reservationCommand(use, short string, args int) *cobra.Command {
	return &cobra.Command{Use: use, Short: short, Long: short + "." + reservationHelp, Args: takes(args)}
}

func reserveCommand() *cobra.Command {
	cmd := reservationCommand("reserve ADDRESS AMOUNT", "Set money aside for a merchant, and print the token to hand over", 2)
	cmd.Long += `

Prefer a length of time for --until, since the cluster's clock counts it. A day means its end
in UTC. A deadline can be 12,500 admission windows away, which is 43 days by default. A repeat
under the same key keeps the first deadline. "kestrel wallet status" shows the token again.`
	var until deadlineFlag
	cmd.Flags().Var(&until, "until", "the deadline, after which you can take all of it back: as 2h, 5d, a last day or an instant")
	cmd.MarkFlagsOneRequired("until")
	reference, paying := cmd.Flags().String("reference", "", "a text for your statement"), addPaying(cmd)
	withPayer(cmd, func(ctx context.Context, p payer, args []string) error {
		options := append(paying.begin(), wallet.WithReference(*reference))
		merchant, err := wallet.ParseAddress(args[0])
		if err != nil {
			return err
		}
		amount, err := parseAmount(args[1])
		if err != nil {
			return err
		}
		return p.report(p.wallet.Reserve(ctx, p.cluster, merchant, amount, until.end(), append(options, until.options...)...))
	})
	return paying.withExitCodes(never)
}

// withToken is [withPayer] for a command whose first argument is a token.
func withToken(cmd *cobra.Command, run func(ctx context.Context, p payer, t wallet.Token, rest []string) error) *cobra.Command {
	return withPayer(cmd, func(ctx context.Context, p payer, args []string) error {
		t, err := wallet.ParseToken(args[0])
		if err != nil {
			return err
		}
		return run(ctx, p, t, args[1:])
	})
}

// spendingToken is [withToken] for a command whose exit code says what became of its payment. The token takes the place of a key.
func spendingToken(cmd *cobra.Command, run func(ctx context.Context, p payer, t wallet.Token, rest []string) error) *cobra.Command {
	paying, help := &payingCommand{cmd: cmd}, cmd.Long
	withToken(cmd, func(ctx context.Context, p payer, t wallet.Token, rest []string) error {
		paying.reached = true
		return run(ctx, p, t, rest)
	})
	paying.withExitCodes(always).Long = help + "\n\nIt is safe to run again, and has the exit codes of \"kestrel wallet pay\"."
	return cmd
}

func takeTokenCommand() *cobra.Command {
	cmd := reservationCommand("take-token TOKEN", "Check that money is reserved for you, and that the token has not been shown before", 1)
	var until deadlineFlag
	cmd.Flags().Var(&until, "until", "by when you will have captured; a reservation that ends sooner is refused")
	cmd.MarkFlagsOneRequired("until")
	keyed := addSaleKey(cmd)
	return withToken(cmd, func(ctx context.Context, p payer, t wallet.Token, _ []string) error {
		if _, err := p.wallet.TakeToken(ctx, p.cluster, t, until.end(), append(keyed(), until.options...)...); err != nil {
			return withSaleExitCode(err)
		}
		signal.Ignore(syscall.SIGPIPE) // which would end the process before it could say that it has the token
		err := p.out.print(map[string]any{"reserved": money.JSONAmountOf(t.Amount()), "until": t.Until()},
			"%d is reserved for you. Nothing is paid unless you capture it by %s.", t.Amount(), t.Until().Format(time.RFC3339))
		if err != nil {
			return exitError{fmt.Errorf("the token is good, and the wallet has taken it, but that could not be shown: %w", err), exitPaidUnseen}
		}
		return nil
	})
}

func captureCommand() *cobra.Command {
	cmd := reservationCommand("capture TOKEN AMOUNT", "Take some of the money that is reserved for you, and give the payer the rest", 2)
	return spendingToken(cmd, func(ctx context.Context, p payer, t wallet.Token, rest []string) error {
		amount, err := parseAmount(rest[0])
		if err != nil {
			return err
		}
		return p.report(p.wallet.Capture(ctx, p.cluster, t, amount))
	})
}

func releaseCommand() *cobra.Command {
	cmd := reservationCommand("release TOKEN", "Give the payer all of the money that is reserved for you", 1)
	return spendingToken(cmd, func(ctx context.Context, p payer, t wallet.Token, _ []string) error {
		return p.report(p.wallet.Capture(ctx, p.cluster, t, 0))
	})
}

func reclaimCommand() *cobra.Command {
	cmd := reservationCommand("reclaim TOKEN", "Bring back what a merchant has left of your reservation, or all of it after the deadline", 1)
	capturedText := cmd.Flags().String("captured", "", "the amount that the merchant has captured, if any")
	return spendingToken(cmd, func(ctx context.Context, p payer, t wallet.Token, _ []string) (err error) {
		var captured uint64
		if *capturedText != "" && *capturedText != "0" {
			if captured, err = parseAmount(*capturedText); err != nil {
				return err
			}
		}
		r, err := p.wallet.Reclaim(ctx, p.cluster, t, captured)
		if err != nil {
			return p.report(r.Payment, err)
		}
		text := "%d has come back."
		if r.Repeated {
			text = "%d had come back already."
		}
		signal.Ignore(syscall.SIGPIPE)
		if unseen := p.out.print(map[string]any{"reclaimed": money.JSONAmountOf(r.Amount), "repeated": r.Repeated}, text, r.Amount); unseen != nil {
			return exitError{fmt.Errorf("%d has come back, but that could not be shown: %w", r.Amount, unseen), exitPaidUnseen}
		}
		return nil
	})
}

// showReservation corrects the view of a payment that makes or spends one.
func (v *paymentView) showReservation(p wallet.Payment) {
	if t, reserves := p.Token(); reserves {
		if v.Kind, v.To = "reservation", t.Merchant().String(); v.Receipt != "" {
			v.Token, v.Until, v.Receipt, v.FullReceipt = t.String(), t.Until(), "", ""
		}
	} else if kind, amount, spends := p.SpendsReservation(); spends && amount == 0 {
		v.Kind = "release"
	} else if spends {
		v.Kind, v.Amount = map[wallet.LineKind]string{wallet.LineCaptured: "capture", wallet.LineReclaimed: "reclaim"}[kind], money.JSONAmountOf(amount)
	}
}
