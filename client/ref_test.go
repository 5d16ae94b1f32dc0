package client

import (
	"testing"

	"kestrel.example/kestrel/money"
)

// Otherwise a stolen validator could call it confirmed, and an honest one would bear that out with this network's payment.
func TestAnotherNetworksPaymentIsNotAskedAboutByItsReference(t *testing.T) {
	c, output := &Client{config: Config{Network: money.Network{1}}}, money.Output{Owner: money.PublicKey{1}.Owner(), Value: 1}
	p := money.Payment{Network: c.config.Network, Expiry: 1, Inputs: []money.Coin{{Output: output}}, Outputs: []money.Output{output}}
	if c.refOf(p.Encode()) != p.Ref() {
		t.Error("this network's payment has no reference")
	}
	if p.Network[0]++; c.refOf(p.Encode()) != (money.Ref{}) {
		t.Error("another network's has one")
	}
}
