package ed25519x8_test

import (
	"testing"

	"kestrel.example/kestrel/internal/crypto/ed25519x8"
	"kestrel.example/kestrel/internal/lab/portable"
	"kestrel.example/kestrel/money"
)

func TestTheSameWithAVX2(t *testing.T) { portable.RunWithAVX2(t, ".") }

// The library bears out a batch's first failure, which says nothing of the second. The verifier may stop.
func TestAForgeryDoesNotHideABrokenLane(t *testing.T) {
	var v money.Verifier
	signature := []money.Signature{money.GenerateKey().Sign(money.ID{1})}
	v.Add(money.ID{1}, signature)
	v.Verify() // which is the self-test's turn

	ed25519x8.CurveD[0][1] ^= 1
	defer func() {
		ed25519x8.CurveD[0][1] ^= 1
		if cause := recover(); cause != nil && cause != ed25519x8.ErrFaulty {
			panic(cause)
		}
	}()
	v.Add(money.ID{2}, signature)
	v.Add(money.ID{1}, signature)
	if valid := v.Verify(); valid[0] || !valid[1] {
		t.Errorf("the verdicts are %v", valid)
	}
}
