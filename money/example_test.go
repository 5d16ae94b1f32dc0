package money_test

import (
	"fmt"

	"kestrel.example/kestrel/money"
)

func Example() {
	payer, shop := money.GenerateKey(), money.GenerateKey()
	held := money.Coin{Output: money.Output{Owner: payer.Owner(), Value: 500}} // from a receipt

	p := money.Payment{
		Network: network,
		Expiry:  1_800_000_000,
		Inputs:  []money.Coin{held},
		Outputs: []money.Output{{Owner: shop.Owner(), Value: 320}, {Owner: payer.Owner(), Value: 180}},
	}
	id := p.Sign(payer)
	change := p.Coin(id, 1)
	fmt.Println(len(p.Encode()), "bytes, with", change.Value, "in change:", p.Verify(network, issuer))

	p.Outputs[1].Value = 1000
	fmt.Println(p.Verify(network, issuer))
	// Output:
	// 320 bytes, with 180 in change: <nil>
	// unbalanced: 500 comes in and 1320 goes out
}
