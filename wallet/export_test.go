package wallet

import "testing"

// SetNonces replaces the source of payments' nonces, until a test ends.
func SetNonces(t *testing.T, next func() uint64) {
	usual := newNonce
	newNonce = next
	t.Cleanup(func() { newNonce = usual })
}

// ResumeOne is one of the calls that [Wallet.Resume] makes side by side, so that a test can choose their order.
var ResumeOne = (*Wallet).resume
