package cli

import (
	"errors"
	"strings"
	"testing"

	"github.com/spf13/cobra"

	"kestrel.example/kestrel/api"
	"kestrel.example/kestrel/money"
	"kestrel.example/kestrel/wallet"
)

// Without its --owner, the command that is advised would show another owner's payments, and leave this one pending (bug 711).
func TestAPendingPaymentAdvisesACommandThatReachesItsWallet(t *testing.T) {
	for _, cause := range []error{wallet.ErrPending, wallet.ErrUnsigned} {
		var out strings.Builder
		cmd := new(cobra.Command)
		cmd.SetOut(&out)
		cmd.Flags().String("owner", "", "")
		cmd.Flags().String("wallet", "kestrel.wallet", "")
		cmd.Flags().Set("owner", "ann & co")
		var payment wallet.Payment
		payment.Inputs, payment.Result.Reason = make([]money.Coin, 1), api.Reason_REASON_UNDECIDED

		err := payer{out: addPrinter(cmd), flags: flagsAsGiven(cmd, "owner", "wallet")}.report(payment, cause)
		if !errors.Is(err, cause) || !strings.Contains(err.Error(), " --owner 'ann & co'") || strings.Contains(err.Error(), "--wallet") {
			t.Errorf("the advice is %v", err)
		}
		if text := out.String(); strings.Contains(text, "try again") || !strings.Contains(text, "pending (undecided)") {
			t.Errorf("the payment is shown as %q", text)
		}
	}
}

func TestAWrongPassphraseSaysThatItCameFromTheEnvironment(t *testing.T) {
	t.Setenv(passphraseVariable, "of another wallet")
	_, err := withPassphrase(new(cobra.Command), func(string) (int, error) { return 0, wallet.ErrPassphrase })
	if !errors.Is(err, wallet.ErrPassphrase) || !strings.Contains(err.Error(), passphraseVariable) {
		t.Errorf("got %v", err)
	}
}
