package cli

import (
	"errors"
	"fmt"
	"os/signal"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"kestrel.example/kestrel/wallet"
)

// A command that pays exits with 0 if it has paid, with 1 if it has not, or with one of these.
const (
	exitNotKnown   = 4
	exitPaidUnseen = 5
	exitConflict   = 6
)

const (
	keyFlag    = "idempotency-key"
	payingHelp = `With --` + keyFlag + ` the command is safe to run again after any failure: it pays at
most once for each key, and a repeat shows the first result. The exit code is

  0  paid
  1  not paid
  4  not yet known: run it again with the same key, request or order
  5  paid, but the result could not be shown or recorded
  6  refused, because the key, request or refund has a payment with other contents

Take any other end, such as a kill, for 4.`
)

// errForgotten is for the one result that is neither final nor pending.
var errForgotten = errors.New("the payment may have settled, but it is too old for the cluster to say\nDo not pay again unless the payee has had nothing")

// A payingCommand is one that takes a caller's key, and whose exit code says what became of its payment.
type payingCommand struct {
	cmd  *cobra.Command
	key  *string
	made dateFlag
	// reached is set once the command has its wallet and its cluster. From then on, the wallet says what is known.
	reached bool
}

func addPaying(cmd *cobra.Command) *payingCommand {
	c := &payingCommand{cmd: cmd, key: cmd.Flags().String(keyFlag, "", "your own name for this payment, such as an invoice's number, for which the wallet pays at most once")}
	cmd.Flags().Var(&c.made, "key-made", "when you first used that key, or earlier, which a wallet that has lost history needs to know")
	return c
}

// begin returns the options for the wallet's call.
func (c *payingCommand) begin() []wallet.PayOption {
	c.reached = true
	if !c.cmd.Flags().Changed(keyFlag) { // an empty key, as from a variable that is not set, goes on to be refused
		return []wallet.PayOption{wallet.KeyMadeAt(c.made.Time)}
	}
	return []wallet.PayOption{wallet.WithKey(*c.key), wallet.KeyMadeAt(c.made.Time)}
}

// withExitCodes wraps the command's RunE. repeatable says whether some arguments name a payment even without a key.
func (c *payingCommand) withExitCodes(repeatable func(args []string) bool) *cobra.Command {
	run := c.cmd.RunE
	c.cmd.Long += "\n\n" + payingHelp
	c.cmd.RunE = func(cmd *cobra.Command, args []string) error {
		err := run(cmd, args)
		if err != nil && !c.reached && (repeatable(args) || cmd.Flags().Changed(keyFlag)) {
			err = fmt.Errorf("%w\nNothing was paid now. If this is a repeat, %w", err, wallet.ErrMaybePaid)
		}
		return withExitCode(err)
	}
	return c.cmd
}

// addSaleKey gives a key to a command that takes a receipt or a token. It returns a function for the wallet's options.
func addSaleKey(cmd *cobra.Command) func() []wallet.PayOption {
	key := cmd.Flags().String(keyFlag, "", "your own name for this sale, under which a repeat shows the first result, as is needed after exit code 4")
	return func() []wallet.PayOption {
		if !cmd.Flags().Changed(keyFlag) {
			return nil
		}
		return []wallet.PayOption{wallet.WithKey(*key)}
	}
}

// withSaleExitCode tells a receipt or a token that may have been taken from one that was refused.
func withSaleExitCode(err error) error {
	if errors.Is(err, wallet.ErrPending) {
		return exitError{err, exitNotKnown}
	}
	return err
}

func always([]string) bool { return true }
func never([]string) bool  { return false }

func withExitCode(err error) error {
	switch {
	case errors.Is(err, wallet.ErrPending), errors.Is(err, wallet.ErrMaybePaid), errors.Is(err, errForgotten):
		return exitError{err, exitNotKnown}
	case errors.Is(err, wallet.ErrConflict):
		return exitError{err, exitConflict}
	}
	return err
}

// report prints a payment that has just been sent, and fails unless it is confirmed.
func (p payer) report(payment wallet.Payment, err error) error {
	switch {
	case payment.Result.Confirmed():
	case errors.Is(err, wallet.ErrUnsigned):
		err = fmt.Errorf("%w\nBefore %s, run: kestrel wallet sign %s SIGNATURE%s", err, time.Unix(payment.Expiry, 0).UTC().Format(time.RFC3339), payment.ID(), p.flags)
	case errors.Is(err, wallet.ErrPending) && payment.Inputs == nil:
		err = fmt.Errorf("%w\nDo not pay again yet: run kestrel wallet status%s, and repeat this command only if that lacks the payment", err, p.flags)
	case errors.Is(err, wallet.ErrPending):
		err = fmt.Errorf("%w\nDo not pay again: run kestrel wallet status%s to finish this one", err, p.flags)
	case err != nil:
		return err
	case !payment.Result.Final():
		err = errForgotten
	default:
		err = fmt.Errorf("the answer is %q; the wallet's balance is up to date. Another try needs a new key, if this had one", payment.Result)
	}
	if payment.Inputs == nil {
		return err // the program that has the wallet open did not say which payment it made
	}
	view := viewOf(payment)
	if errors.Is(err, wallet.ErrUnsigned) {
		view.Unsigned = payment.Encode()
	}
	signal.Ignore(syscall.SIGPIPE) // which would end the process before it could say that it has paid
	unseen := p.out.print(view, "%s", view)
	if !payment.Result.Confirmed() {
		return errors.Join(unseen, err)
	}
	if unseen != nil {
		err = errors.Join(err, fmt.Errorf("payment %s is confirmed, but could not be shown: %w\nDo not pay again: kestrel wallet status has its receipt", view.ID, unseen))
	}
	if err != nil {
		return exitError{err, exitPaidUnseen}
	}
	return nil
}
