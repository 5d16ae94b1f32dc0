package checker

import (
	"crypto/rand"
	"testing"
	"time"

	"kestrel.example/kestrel/internal/ops/coinkey"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/validator/verify"
	"kestrel.example/kestrel/money"
)

func TestTrapC9ACheckerThatLacksAKeyVersionLeavesThePaymentToAnother(t *testing.T) {
	r, payer, network := newRig(t), money.GenerateKey(), money.Network{1}
	keys, _ := coinkey.Generate(rand.Reader) // which never fails
	lacking := r.Host(first).Process().(*Checker)
	lacking.idle[0].verify = VerifierOf(verify.NewChecker(network, payer.Owner(), keys))
	output := money.Output{KeyVersion: 1, Owner: payer.Owner(), Value: 5}
	p := money.Payment{Network: network, Expiry: 1e9, Inputs: []money.Coin{{Output: output}}, Outputs: []money.Output{output}}
	p.Sign(payer)

	var got protocol.Stamp
	r.Host(validator).Do(func() {
		r.client.Stamp([][]byte{p.Encode()}, nil, 1, func(stamps []protocol.Stamp) { got = stamps[0] })
	})
	r.Run(150 * time.Millisecond)
	if counts := lacking.Report(); by(got) != second || counts.Refused > 0 || counts.Dropped == 0 {
		t.Errorf("%s stamped it, and the first checker counts %+v", by(got), counts)
	}
}
