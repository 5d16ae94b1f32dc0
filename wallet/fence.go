package wallet

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"kestrel.example/kestrel/internal/base/sleep"
	"kestrel.example/kestrel/internal/provider/turn"
	"kestrel.example/kestrel/money"
	"kestrel.example/kestrel/wallet/internal/kv"
)

// A copy of a store from just before a change has the same bytes as a store that crashed then. So a store that is no trial
// takes turns at the cluster (package turn), and only one copy can win each. This file says when, and turns.go says how.
//
//   - Save, win, act. A payment is sent or given to a device, an order is handed out, a sale is reported, and a list is given
//     up, only once this process has won a turn that it saved after that change. So whoever wins the next has the change.
//   - A store says that something was never paid only after a look, which finds that no copy has gone further since the call came.
//   - A store that loses is stale. Another copy may have done the same things otherwise, so its pending payments are never sent, and its open sales are doubtful.
//   - Only [Wallet.Accept] lets it take over, and only once. The copy that it deposes may still act on turns that it has won,
//     so the store then doubts all that came before it took over.
//
// See journal/one-fence.md.

const (
	// lookPatience is the longest that a call waits for a look or a turn that it can do without.
	lookPatience = 5 * time.Second
	// turnPatience is the longest that any other call but a payment waits, before it tells its caller to try again.
	turnPatience = 20 * time.Second
	// lookInterval is how often [Store.Maintain] has an idle store look, so that a copy which is deposed stops showing its balances as true.
	lookInterval = 5 * time.Second
)

var (
	errUnchecked = errors.New("the cluster has yet to say whether this wallet is an old copy: try again")
	errNoTurns   = errors.New(`this wallet has taken turns, which need a cluster of level 3: ask its operator to run "kestrel upgrade finalise"`)
)

// fenceRow is the row of fenceTable.
type fenceRow struct {
	// BeatenIn is the epoch of a copy that has gone further, until this one saves a turn to take over from it.
	BeatenIn uint64 `json:"beaten_in,omitempty"`
	// Accepted lets the store save that turn. TakingOver is set from then until it has won, and has dated its doubts.
	Accepted   bool `json:"accepted,omitempty"`
	TakingOver bool `json:"taking_over,omitempty"`
	// RevokedTokens has the tokens that any copy is known to have revoked.
	RevokedTokens turn.Filter `json:"revoked_tokens,omitzero"`
	// Held has the payments that are never to be sent.
	Held []money.Ref `json:"held,omitempty"`
	marksRow
}

func (row *fenceRow) isBeaten() bool { return row.BeatenIn != 0 || row.Outrun }

// A fence is what an open store knows of its turns.
type fence struct {
	row      atomic.Pointer[fenceRow]
	lookedAt atomic.Pointer[time.Time] // when the cluster last answered a look or a turn
	owed     atomic.Bool               // some change that nobody waits for has no turn after it
	cleared  sync.Map                  // the refs of the pending payments that this process has won a turn for
	rounds
	marksSeen
}

func fenceRowIn(tx *kv.Tx) *fenceRow {
	row := new(fenceRow)
	load(tx, []byte{fenceTable}, row)
	return row
}

// change needs an update that runs alone.
func (f *fence) change(tx *kv.Tx, change func(*fenceRow)) {
	tx.Alone()
	row := fenceRowIn(tx)
	change(row)
	save(tx, []byte{fenceTable}, row)
	f.row.Store(row)
}

func (s *Store) changeFence(change func(*fenceRow)) error {
	return s.db.Update(func(tx *kv.Tx) error { s.fence.change(tx, change); return nil })
}

// briefly leaves a call at least half of its time.
func briefly(ctx context.Context, patience time.Duration) (context.Context, context.CancelFunc) {
	if deadline, has := ctx.Deadline(); has {
		patience = min(patience, time.Until(deadline)/2)
	}
	return context.WithTimeout(ctx, patience)
}

// takeTurn succeeds once the wallet may act on all that it has saved. It gives [ErrStale] if it may not.
// A stale wallet takes no turn, or trying an old copy out could depose the latest.
func (w *Wallet) takeTurn(ctx context.Context, c Cluster) error {
	if !w.store.fenced {
		return nil
	} else if err := w.view(account.mayPay); err != nil {
		return err
	}
	err := w.store.awaitRound(ctx, c, true)
	if errors.Is(err, ErrStale) {
		return cmp.Or(w.view(account.mayPay), err)
	} else if err != nil {
		w.store.fence.owed.Store(true)
	}
	return err
}

// takeTurnSoon is [Wallet.takeTurn] for a call that would rather be repeated than wait out an outage.
func (w *Wallet) takeTurnSoon(ctx context.Context, c Cluster) error {
	ctx, cancel := context.WithTimeout(ctx, turnPatience)
	defer cancel()
	return w.takeTurn(ctx, c)
}

// tryTurn follows a change that can do no harm twice, but that an old copy should not go on without.
func (w *Wallet) tryTurn(ctx context.Context, c Cluster) {
	ctx, cancel := briefly(ctx, lookPatience)
	defer cancel()
	w.takeTurn(ctx, c)
}

// maySend fails for a saved payment that may be an old copy's second try at a key or a debt.
func (w *Wallet) maySend(ctx context.Context, c Cluster, saved money.Ref) error {
	f := w.store.fence
	if _, cleared := f.cleared.Load(saved); !cleared && !slices.Contains(f.row.Load().Held, saved) {
		if err := w.takeTurn(ctx, c); err != nil {
			return err
		}
		f.cleared.Store(saved, true)
	}
	if err := w.view(account.mayPay); err != nil || !slices.Contains(f.row.Load().Held, saved) {
		return err
	}
	return fmt.Errorf("an old copy of the wallet made it, perhaps for what was paid already, so %w", errInvalid)
}

// look asks whether another copy has gone further, and if so makes every wallet stale. It changes nothing at the cluster, unless the store has been accepted.
func (s *Store) look(ctx context.Context, c Cluster) error {
	if !s.fenced {
		return nil
	} else if s.fence.row.Load().NoMarks { // or else it may be long, and goes as far as the caller lets it
		var cancel func()
		ctx, cancel = context.WithTimeout(ctx, turnPatience)
		defer cancel()
	}
	return s.awaitRound(ctx, c, false)
}

// LookForLaterCopy asks the cluster whether another copy of the store has gone further, unless it has asked since the store was opened.
// If one has, every wallet becomes stale, and the callers that it revoked are revoked here. Calls that pay or sell do this by themselves.
// Call it before you trust [Store.CallerOf].
func (s *Store) LookForLaterCopy(ctx context.Context, c Cluster) error {
	if s.hasLooked() {
		return nil
	}
	return s.look(ctx, c)
}

func (s *Store) hasLooked() bool { return !s.fenced || s.fence.lookedAt.Load() != nil }

// needsLook reports whether a call that is about to save a payment or a sale should look first. Its turn would
// be safe without that. But a store that has yet to learn that it is stale, or to take over, could then only leave it in doubt.
func (s *Store) needsLook() bool {
	return !s.hasLooked() || s.isTakingOver()
}

func (s *Store) isTakingOver() bool {
	row := s.fence.row.Load()
	return s.fenced && (row.Accepted || row.TakingOver)
}

func (s *Store) lookBeforeSelling(ctx context.Context, c Cluster) error {
	if !s.needsLook() {
		return nil
	}
	return s.look(ctx, c)
}

// lookBeforePaying lets a payment be saved even in an outage. [Wallet.maySend] then holds it back.
func (w *Wallet) lookBeforePaying(ctx context.Context, c Cluster, isNew func(account) bool) error {
	if !w.store.needsLook() {
		return nil
	} else if needed, err := read(w, isNew); !needed {
		return err
	}
	ctx, cancel := briefly(ctx, lookPatience)
	defer cancel()
	if err := w.store.look(ctx, c); errors.Is(err, errNoTurns) {
		return err
	}
	return nil
}

// takeOverFirst keeps a payment that is about to be saved from being held, as all are that come before an accepted store has taken over.
func (s *Store) takeOverFirst(ctx context.Context, c Cluster) {
	if s.isTakingOver() {
		s.tryLook(ctx, c)
	}
}

// tryLook is for a call that goes on without an answer.
func (s *Store) tryLook(ctx context.Context, c Cluster) {
	ctx, cancel := briefly(ctx, lookPatience)
	defer cancel()
	s.look(ctx, c)
}

// lookIf is for a call that would take what has no row for unpaid, and has no payment to hold back.
func (w *Wallet) lookIf(ctx context.Context, c Cluster, lacksRow func(account) bool) error {
	needed, err := read(w, lacksRow)
	if needed {
		err = w.store.look(ctx, c)
	}
	return maybePaid(err)
}

// doubtRefusal is for the error of a call that has found no row for its key or its debt, and has saved none. That says that they are unpaid, unless a look shows otherwise.
func (w *Wallet) doubtRefusal(ctx context.Context, c Cluster, refusal error) error {
	if !w.store.fenced || maybePaid(refusal) == refusal {
		return refusal
	}
	ctx, cancel := briefly(ctx, lookPatience)
	defer cancel()
	if w.store.look(ctx, c) != nil {
		return maybePaid(refusal)
	} else if stale := w.view(account.mayPay); stale != nil {
		return maybePaid(stale)
	}
	return refusal
}

// noteLaterCopy makes the store stale, and reports whether it has spared any owner. One that is undated has been accepted
// with no word from the cluster since, and so doubts all up to now.
func (s *Store) noteLaterCopy(tx *kv.Tx, row *fenceRow, sparesUndated bool) (spared bool) {
	for _, name := range ownersIn(tx) {
		a := s.account(tx, name)
		if o, _ := a.owner(); a.mayPay() != nil {
			continue
		} else if o.Undated && sparesUndated {
			spared = true
		} else {
			a.adjust(func(b *Balance) { b.Stale = OldCopy })
		}
	}
	row.holdPending(tx)
	return spared
}

// holdPending forgets the payments that are pending no more.
func (row *fenceRow) holdPending(tx *kv.Tx) {
	row.Held = decodeAll[money.Ref](tx.Ascend([]byte{pendingTable}, nil))
}

// noteLoss saves what the cluster has said of a copy that has gone further, unless that is no news.
func (s *Store) noteLoss(lost turn.Answer) error {
	if row := s.fence.row.Load(); row.BeatenIn == lost.Epoch && row.RevokedTokens.Union(lost.Revoked) == row.RevokedTokens {
		return nil
	}
	return s.db.Update(func(tx *kv.Tx) error {
		for hash, caller := range *s.callers.Load() {
			if lost.Revoked.Has(hash) {
				s.removeCaller(tx, caller.Name)
			}
		}
		s.fence.change(tx, func(row *fenceRow) {
			if row.RevokedTokens = row.RevokedTokens.Union(lost.Revoked); row.BeatenIn != lost.Epoch {
				row.BeatenIn, row.TakingOver, row.Accepted = lost.Epoch, false, s.noteLaterCopy(tx, row, row.Accepted)
			}
		})
		return nil
	})
}

// noteAccepted is for the change that accepts a stale wallet.
func (s *Store) noteAccepted(tx *kv.Tx) {
	if row := s.fence.row.Load(); !row.Accepted && (row.isBeaten() || s.fence.lookedAt.Load() == nil) {
		s.fence.change(tx, func(row *fenceRow) { row.Accepted = true })
	}
}

// finishTakingOver follows the turn that has deposed the other copy, which may have acted until then.
func (s *Store) finishTakingOver(c Cluster) error {
	return s.db.Update(func(tx *kv.Tx) error {
		info := c.Info()
		for _, name := range ownersIn(tx) {
			a := s.account(tx, name)
			a.date(info)
			o, _ := a.owner()
			o.StaleAt = max(o.StaleAt, clusterTime(info).Unix())
			a.setOwner(o)
		}
		s.fence.change(tx, func(row *fenceRow) {
			row.TakingOver = false
			row.holdPending(tx)
		})
		return nil
	})
}

// SendOwedMarks takes a turn if the store has any change that an old copy could not yet learn of, such as a [Store.Revoke] or a [Wallet.Accept].
// [Store.Maintain] does so by itself.
func (s *Store) SendOwedMarks(ctx context.Context, c Cluster) error {
	ctx, cancel := context.WithTimeout(ctx, turnPatience)
	defer cancel()
	if s.isTakingOver() {
		return s.look(ctx, c)
	} else if !s.fenced || !s.fence.owed.Load() {
		return nil
	}
	w, err := s.Wallet(DefaultOwner) // which is stale whenever any owner is found so
	if err != nil {
		return err
	}
	if err = w.takeTurn(ctx, c); errors.Is(err, ErrStale) {
		return nil
	}
	return err
}

// keepFence takes the turns that are owed, and has an idle store look.
func (s *Store) keepFence(ctx context.Context, c Cluster, report func(error)) {
	defer func() {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), lookPatience)
		defer cancel()
		s.SendOwedMarks(ctx, c)
	}()
	for s.fenced && sleep.For(ctx, maintainInterval) {
		var err error
		if !isWithin(lookInterval, s.fence.lookedAt.Load()) {
			ctx, cancel := context.WithTimeout(ctx, maintainTimeout)
			err = s.look(ctx, c)
			cancel()
		} else {
			err = s.SendOwedMarks(ctx, c)
		}
		report(err)
	}
}

func isWithin(span time.Duration, at *time.Time) bool { return at != nil && time.Since(*at) < span }
