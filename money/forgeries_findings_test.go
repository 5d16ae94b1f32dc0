//go:build findings

package money

import (
	"testing"

	"kestrel.example/kestrel/internal/crypto/ed25519x8"
)

// Bug 1386.
func TestRareForgeriesLeaveOtherSignaturesTheirEquations(t *testing.T) {
	if !ed25519x8.Supported() {
		t.Skip("there is no vector unit")
	}
	l, signature := new(inLanes), GenerateKey().Sign(ID{})
	for range 10 {
		l.add(ID{1}, signature, Hint{})
		for range 400 {
			l.add(ID{}, signature, Hint{})
		}
		l.verify()
	}
	if l.wary > 0 {
		t.Errorf("after ten forgeries, the next %d signatures cost twice as much", l.wary)
	}
}
