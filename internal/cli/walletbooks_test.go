package cli

import (
	"testing"

	"kestrel.example/kestrel/api"
	"kestrel.example/kestrel/client"
	"kestrel.example/kestrel/wallet"
)

func TestARefundIsListedAsRefundedOnlyIfItIsConfirmed(t *testing.T) {
	for reason, want := range map[api.Reason]string{
		api.Reason_REASON_SETTLED: "refunded", api.Reason_REASON_UNDECIDED: "pending", api.Reason_REASON_TOO_OLD_TO_SAY: "doubtful",
	} {
		if got := refundState(wallet.Refund{Payment: &wallet.Payment{Result: client.Result{Reason: reason}}}); got != want {
			t.Errorf("a refund whose payment is %v is listed as %s, not %s", reason, got, want)
		}
	}
}
