package cli

import (
	"context"
	"io"
	"strings"
	"testing"

	"github.com/spf13/cobra"

	"kestrel.example/kestrel/api"
	"kestrel.example/kestrel/money"
	"kestrel.example/kestrel/wallet"
)

// A forgetful wallet's payment is too old for the cluster to say what became of it.
type forgetful struct{ wallet.Handle }

func (forgetful) Cancel(context.Context, wallet.Cluster, money.ID) (p wallet.Payment, _ error) {
	p.Inputs, p.Result.Reason = make([]money.Coin, 1), api.Reason_REASON_TOO_OLD_TO_SAY
	return p, nil
}

func TestAPaymentThatIsTooOldToSayPassesForNeitherRejectedNorCancelled(t *testing.T) {
	cmd := new(cobra.Command)
	cmd.SetOut(io.Discard)
	p := payer{wallet: forgetful{}, out: addPrinter(cmd)}
	for name, err := range map[string]error{
		"cancel": p.cancel(t.Context(), money.ID{}),
		"pay":    p.report(p.wallet.Cancel(t.Context(), nil, money.ID{})),
	} {
		if err == nil || !strings.Contains(err.Error(), "Do not pay again") {
			t.Errorf("%s gave %v", name, err)
		}
	}
}

func TestStatusDoesNotSayToTryAgainOfAPaymentThatIsTooOldToSay(t *testing.T) {
	var out strings.Builder
	cmd := new(cobra.Command)
	cmd.SetOut(&out)
	p, _ := forgetful{}.Cancel(t.Context(), nil, money.ID{})
	err := printPayments(addPrinter(cmd), []wallet.Payment{p}, nil)
	if text := out.String(); err != nil || strings.Contains(text, "try again") || !strings.Contains(text, "do not pay again") {
		t.Errorf("got %q, %v", text, err)
	}
}
