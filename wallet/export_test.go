package wallet

import (
	"context"
	"errors"
	"testing"

	"kestrel.example/kestrel/api/walletapi"
	"kestrel.example/kestrel/internal/base/uptime"
)

// SetNonces replaces the source of payments' nonces, until a test ends.
func SetNonces(t *testing.T, next func() uint64) {
	usual := newNonce
	newNonce = next
	t.Cleanup(func() { newNonce = usual })
}

// ResumeOne is one of the calls that [Wallet.Resume] makes side by side, so that a test can choose their order.
var ResumeOne = (*Wallet).resume

// HoldUp keeps the owner's other calls waiting while do runs.
func (w *Wallet) HoldUp(do func()) error { return w.view(func(account) error { do(); return nil }) }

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

// SkipMarks lets a test of turns begin with a store that is converted.
func (s *Store) SkipMarks() error {
	return s.changeFence(func(row *fenceRow) { row.marksRow = marksRow{NoMarks: true} })
}

// IsConverted reports whether a store knows that it is done with marks.
func (s *Store) IsConverted() bool { return s.fence.row.Load().NoMarks }

// ForgetMarks makes a store that has taken no turn one that 1bac1a95 wrote.
func (s *Store) ForgetMarks() error { return s.changeFence(func(row *fenceRow) { *row = fenceRow{} }) }

// LeaveMarks does what 1952eb96 did after a sale.
func (s *Store) LeaveMarks(ctx context.Context, c Cluster) error {
	unseen := s.lookForMarks(ctx, c)
	_, err := s.leaveMarks(ctx, c)
	return errors.Join(unseen, err)
}

// LookAsOf1952eb96 makes a store stale if that release would find a later copy's marks.
func (s *Store) LookAsOf1952eb96(ctx context.Context, c Cluster) error { return s.lookForMarks(ctx, c) }

// MakeInAnotherBoot makes a store one that was made under a clock that was so fast, before its host last started.
func (s *Store) MakeInAnotherBoot(fastSeconds int64) error {
	return s.changeFence(func(row *fenceRow) { row.Made, row.Uptime = row.Made+fastSeconds, uptime.Reading{Boot: "another"} })
}

// AsEarlierRelease leaves a list that begin begins as 1bac1a95 would have: with no number, and not in the row of the lists.
func (w *Wallet) AsEarlierRelease(key string, begin func()) error {
	before := must(read(w, account.lists))
	begin()
	return w.update(func(a account) error {
		use, _ := a.keyRow(key)
		save(a.tx, a.key(keyTable, []byte(key)), keyUse{Terms: use.Terms, Began: use.Began})
		save(a.tx, a.key(listsTable), before)
		return nil
	})
}

// EarlierReleaseKnowsList reports whether 1bac1a95 would go on with a list, which it does if the row has just that list's terms.
func (w *Wallet) EarlierReleaseKnowsList(key string) bool {
	return must(read(w, func(a account) bool {
		var use struct{ Terms terms }
		return load(a.tx, a.key(keyTable, []byte(key)), &use) && use.Terms == terms{Amount: use.Terms.Amount, List: use.Terms.List}
	}))
}

// MakeStaleUnheard makes a wallet an old copy that does not know how fast its host's clock is.
func (w *Wallet) MakeStaleUnheard() error {
	return w.update(func(a account) error {
		a.noteOldCopy()
		save(a.tx, []byte{heardTable}, heard{})
		w.store.heard.Store(new(heard))
		return nil
	})
}

// ShowRequest is the service's GetRequest.
func (w *Wallet) ShowRequest(ctx context.Context, c Cluster, reference string) (doubtful bool, _ error) {
	out, err := handler{cluster: c}.getRequest(ctx, w, &walletapi.GetRequestRequest{Reference: reference})
	return out.GetRequest().GetDoubtful(), err
}

// MakeWithNoUptime makes a store one that was made on a system with no /proc, under a clock that was so fast.
func (s *Store) MakeWithNoUptime(fastSeconds int64) error {
	return s.changeFence(func(row *fenceRow) { row.Made, row.Uptime = row.Made+fastSeconds, uptime.Reading{} })
}
