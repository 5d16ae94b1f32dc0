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

// ForgetDigest makes a receipt's row one that an earlier release wrote.
func (w *Wallet) ForgetDigest(r Receipt) error {
	return w.update(func(a account) error {
		var e entry
		load(a.tx, a.coinKey(r.Coin, r.Ref.Expiry), &e)
		clear(e.Digest[:])
		save(a.tx, a.coinKey(r.Coin, r.Ref.Expiry), e)
		return nil
	})
}

// SendNoMarks is for a test whose cluster must be called from one goroutine.
func (s *Store) SendNoMarks() { s.fenced = false }

// ForgetMarks makes a store one that an earlier release wrote.
func (s *Store) ForgetMarks() error { return s.changeFence(func(row *fenceRow) { *row = fenceRow{} }) }
