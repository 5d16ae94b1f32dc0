package money_test

import (
	"testing"

	"kestrel.example/kestrel/money"
)

// No wallet holds an issuer's keys, but money that is paid to them is not lost: its holders can sign it away, before or after a succession.
func TestAnIssuersHoldersCanSpendWhatWasPaidToTheirAddress(t *testing.T) {
	paid := money.Coin{Payment: money.ID{1}, Output: output(heir, 5)}
	p := &money.Payment{Network: network, Expiry: expiry, Kind: money.Transfer, Inputs: []money.Coin{paid}, Outputs: []money.Output{output(bob.Owner(), 5)}}
	p.Sign(heirs[:2]...)
	if reason := judge(p.Encode()); reason != 0 {
		t.Errorf("it is %v", reason)
	}
}
