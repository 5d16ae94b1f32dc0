package cli

import (
	"strings"
	"testing"

	"github.com/spf13/cobra"

	"kestrel.example/kestrel/api"
	"kestrel.example/kestrel/internal/provider/paylist"
	"kestrel.example/kestrel/wallet"
)

// Bug 2520.
func TestADryRunOfAListSaysWhichLinesMayBePaid(t *testing.T) {
	const paid, pending, rejected = api.Reason_REASON_SETTLED, api.Reason_REASON_UNDECIDED, api.Reason_REASON_EXPIRED
	list := paylist.List{Payees: make([]wallet.Payee, 3), Lines: []int{2, 3, 4}}
	for _, c := range []struct {
		results []wallet.PayeeResult
		says    string
		fails   bool
	}{
		{[]wallet.PayeeResult{{Reason: paid}, {Reason: rejected}, {}}, "1 are paid already. This", false},
		{[]wallet.PayeeResult{{Reason: paid}, {Reason: pending}, {Reason: pending}}, "1 are paid already, and 2 more may be.", true},
		{[]wallet.PayeeResult{{}, {Reason: rejected}, {Reason: pending}}, "0 are paid already, and 1 more may be.", true},
	} {
		var said strings.Builder
		cmd := new(cobra.Command)
		cmd.SetOut(&said)
		err := withExitCode(reportList(&printer{cmd: cmd}, list, c.results, "", true, false))
		if !strings.Contains(said.String(), c.says) || (err != nil) != c.fails || c.fails && exitCode(err) != exitNotKnown {
			t.Errorf("it gave %v, and said %q in place of %q", err, &said, c.says)
		}
	}
}
