package wallet

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"kestrel.example/kestrel/internal/base/sleep"
	"kestrel.example/kestrel/money"
	"kestrel.example/kestrel/wallet/internal/kv"
)

// When a whole machine is put back, nothing on it shows that. So a store that has a mirror counts its changes at the cluster, in [marks].
//
//   - After it saves what must not happen twice, and before that takes effect, it saves the number of a new mark, and sends the mark.
//   - A mark that the cluster has, and whose number the store has not saved, is a later copy's. The store is then stale.
//   - Until it has looked for such a mark since it was opened, it makes no sale, and sends no new payment for a key or a debt.
//
// One mark shows every copy that is older than it. So a busy store need not send one for each change, and a call does not fail for want of one.
// [Store.Maintain] or [Store.Close] sends the mark that is then owed. See journal/wallet-marks.md.

const (
	// A store sends markBurst marks at will, and then one in each markInterval. It looks for others' as often.
	markBurst    = 16
	markInterval = 30 * time.Second
	// markPatience is the longest that a call waits for a mark, which may need a shard that the call's own coins do not.
	markPatience = 5 * time.Second
	// lookLasts is how long a call's look also serves for its mark.
	lookLasts = time.Second
	// These bound a look, in steps between marks. With the default window they are 35 days, and a day for a store that has no [fenceRow].
	maxLookSteps, firstLookSteps = 35 * 576, 576
)

// fenceRow is the row of fenceTable.
type fenceRow struct {
	// Next is the first mark of which the store knows nothing. In a new store it has the time of day.
	Next markPlace `json:"next"`
	// Revoked has the hash of each revoked token for which the cluster has no mark yet.
	Revoked [][]byte `json:"revoked,omitempty"`
	// Owed says that a call has ended with no mark after its change.
	Owed bool `json:"owed,omitempty"`
	// Unchecked says that a payment may have been saved before a look, as in an outage.
	// Held has those that were pending if the look then showed an old copy. They are never sent.
	Unchecked bool        `json:"unchecked,omitempty"`
	Held      []money.Ref `json:"held,omitempty"`
}

// A fence is what an open store knows of its marks.
type fence struct {
	row          atomic.Pointer[fenceRow]
	looks, marks *rate.Limiter
	checked      atomic.Bool             // a look has succeeded
	owed         atomic.Bool             // some change has no mark after it
	cluster      atomic.Pointer[Cluster] // the last that a mark was meant for

	turn *semaphore.Weighted // for one look or mark at a time; it guards the rest
	// These are of the last look that succeeded.
	lookBegan, lookEnded time.Time
	arrived              markPlace // the cluster is known to have the mark before this one
}

func newFence() *fence {
	return &fence{looks: rate.NewLimiter(rate.Every(markInterval), markBurst), marks: rate.NewLimiter(rate.Every(markInterval), markBurst), turn: semaphore.NewWeighted(1)}
}

func fenceRowIn(tx *kv.Tx) *fenceRow {
	row := new(fenceRow)
	load(tx, []byte{fenceTable}, row)
	return row
}

// change needs an update that runs alone.
func (f *fence) change(tx *kv.Tx, change func(*fenceRow)) {
	row := fenceRowIn(tx)
	change(row)
	save(tx, []byte{fenceTable}, row)
	f.row.Store(row)
}

func (s *Store) changeFence(change func(*fenceRow)) error {
	return s.db.Update(func(tx *kv.Tx) error { s.fence.change(tx, change); return nil })
}

func (s *Store) inFencesTurn(ctx context.Context, c Cluster, do func(context.Context, Cluster) error) error {
	if err := s.checkNetwork(c); err != nil {
		return err
	}
	if err := s.fence.turn.Acquire(ctx, 1); err != nil {
		return passing(errors.Join(errUnchecked, err))
	}
	defer s.fence.turn.Release(1)
	return do(ctx, c)
}

// briefly leaves a call at least half of its time.
func briefly(ctx context.Context) (context.Context, context.CancelFunc) {
	if deadline, has := ctx.Deadline(); has {
		return context.WithTimeout(ctx, min(time.Until(deadline)/2, markPatience))
	}
	return context.WithTimeout(ctx, markPatience)
}

// LookForLaterCopy asks the cluster whether another copy of the store has gone further, unless it has asked since the store was opened.
// If one has, every wallet becomes stale, and the callers that it revoked are revoked here. Calls that pay or sell do this by themselves.
// Call it before you trust [Store.CallerOf].
func (s *Store) LookForLaterCopy(ctx context.Context, c Cluster) error {
	if s.hasLooked() {
		return nil
	}
	return s.inFencesTurn(ctx, c, func(ctx context.Context, c Cluster) error {
		if s.fence.checked.Load() {
			return nil
		}
		return s.look(ctx, c)
	})
}

// hasLooked is false while the absence of a row shows nothing.
func (s *Store) hasLooked() bool { return !s.fenced || s.fence.checked.Load() }

// lookFirst is for a call that is about to take a row's absence for a fact. Only the store's first look must
// succeed. Later ones find a copy that runs beside this one, or a machine that was put back with its memory.
func (s *Store) lookFirst(ctx context.Context, c Cluster) error {
	if s.fence.checked.Load() && s.fence.looks.Allow() {
		ctx, cancel := briefly(ctx)
		defer cancel()
		asked := time.Now()
		s.inFencesTurn(ctx, c, func(ctx context.Context, c Cluster) error {
			if s.fence.lookBegan.After(asked) { // the call before has looked for both
				return nil
			}
			return s.look(ctx, c)
		})
	}
	return s.LookForLaterCopy(ctx, c)
}

// lookBeforePaying is [Store.lookFirst] for a payment, which can be saved even in an outage. [Store.maySend] then holds it back.
func (w *Wallet) lookBeforePaying(ctx context.Context, c Cluster, isNew func(account) bool) error {
	s := w.store
	if !s.fenced || s.fence.checked.Load() && s.fence.looks.Tokens() < 1 {
		return nil
	}
	if needed, err := read(w, isNew); !needed {
		return err
	}
	ctx, cancel := briefly(ctx)
	defer cancel()
	if s.lookFirst(ctx, c) == nil || s.fence.row.Load().Unchecked || s.checkNetwork(c) != nil {
		return nil
	}
	return s.changeFence(func(row *fenceRow) { row.Unchecked = true })
}

// lookIfUnknown is [Store.lookFirst] for a call that would take a key with no row for unused, and has no payment to hold back.
func (w *Wallet) lookIfUnknown(ctx context.Context, c Cluster, key callerKey) error {
	needed, err := read(w, key.isNew)
	if needed {
		err = w.store.lookFirst(ctx, c)
	}
	return maybePaid(err)
}

// maySend fails for a payment that may be an old copy's second try at a key or a debt.
func (s *Store) maySend(ctx context.Context, c Cluster, p money.Payment) error {
	if s.fence.row.Load().Unchecked {
		if err := s.LookForLaterCopy(ctx, c); err != nil {
			return err
		}
	}
	if held := s.fence.row.Load().Held; len(held) > 0 && slices.Contains(held, p.Ref()) {
		return fmt.Errorf("an old copy of the wallet made it, perhaps for what was paid already, so %w", errInvalid)
	}
	return nil
}

// look needs the turn. It saves its progress, since a long one may take several calls under a rate limit.
func (s *Store) look(ctx context.Context, c Cluster) error {
	m, began := s.marksAt(c), time.Now()
	for from := m.lookFrom(s.fence.row.Load().Next); ; {
		seen, err := m.search(ctx, from)
		if err != nil {
			return err
		}
		if seen.next != from || s.fence.row.Load().Unchecked {
			if err := s.record(ctx, m, seen); err != nil {
				return err
			}
		}
		if from = seen.next; seen.isLast {
			s.fence.lookBegan, s.fence.lookEnded = began, time.Now()
			s.fence.checked.Store(true)
			return nil
		}
	}
}

// lookFrom returns where a look begins, given [fenceRow.Next].
func (m marks) lookFrom(next markPlace) markPlace {
	now := clusterTime(m.info).Unix()
	switch earliest := now - maxLookSteps*m.step(); {
	case next.Expiry == 0:
		return markPlace{Expiry: m.roundUp(now - firstLookSteps*m.step())}
	case next.Expiry < earliest:
		return markPlace{Expiry: m.roundUp(earliest)}
	case next.Number == 0: // it may be from a clock that was fast
		return markPlace{Expiry: m.roundUp(min(next.Expiry, now))}
	}
	return next
}

// record saves what a look has shown, in one commit.
func (s *Store) record(ctx context.Context, m marks, seen sighting) error {
	var revoked []string
	for hash, caller := range *s.callers.Load() {
		reasons, err := m.ask(ctx, mapAll(seen.expiries, func(expiry int64) money.Payment { return m.revoking(hash[:], expiry) })...)
		if err != nil {
			return err
		} else if slices.ContainsFunc(reasons, isMarked) {
			revoked = append(revoked, caller.Name)
		}
	}
	return s.db.Update(func(tx *kv.Tx) error {
		for _, name := range revoked {
			s.removeCaller(tx, name)
		}
		s.fence.change(tx, func(row *fenceRow) {
			if len(seen.expiries) > 0 {
				s.noteLaterCopy(tx, row)
			}
			row.Next, row.Unchecked = seen.next, row.Unchecked && !seen.isLast
		})
		return nil
	})
}

func (s *Store) noteLaterCopy(tx *kv.Tx, row *fenceRow) {
	s.fence.owed.Store(false)
	row.Owed = false
	for _, name := range ownersIn(tx) {
		a := s.account(tx, name)
		if o, _ := a.owner(); !o.Undated && a.mayPay() == nil { // one that is undated has been accepted, and doubts all up to now
			a.adjust(func(b *Balance) { b.Stale = OldCopy })
		}
		if row.Unchecked {
			row.Held = append(row.Held, a.pending(nil)...)
		}
	}
}

// markChange follows the commit of what must not happen twice. A stale wallet does no such thing, and must not make the latest copy stale.
func (w *Wallet) markChange(ctx context.Context, c Cluster) {
	s := w.store
	if !s.fenced || s.fence.owed.Load() && s.fence.row.Load().Owed && s.fence.marks.Tokens() < 1 || w.view(account.mayPay) != nil {
		return
	}
	ctx, cancel := briefly(ctx)
	defer cancel()
	if s.fence.owed.Store(true); s.fence.marks.Allow() {
		s.fence.cluster.Store(new(c))
		s.inFencesTurn(ctx, c, s.sendMarks)
	}
	if s.fence.owed.Load() && !s.fence.row.Load().Owed {
		s.changeFence(func(row *fenceRow) { row.Owed = true })
	}
}

// owesMark does not go by a stale store's row, since a later copy has sent what that asks for.
func (s *Store) owesMark() bool {
	if row := s.fence.row.Load(); !s.fenced || !row.Owed && len(row.Revoked) == 0 {
		return s.fence.owed.Load()
	}
	w, err := s.Wallet(DefaultOwner)
	return s.fence.owed.Load() || err == nil && w.view(account.mayPay) == nil
}

// markNow sends any mark that is owed, however many the store has sent.
func (s *Store) markNow(ctx context.Context, c Cluster) {
	ctx, cancel := briefly(ctx)
	defer cancel()
	if s.owesMark() {
		s.inFencesTurn(ctx, c, s.sendMarks)
	}
}

// sendMarks needs the turn.
func (s *Store) sendMarks(ctx context.Context, c Cluster) (err error) {
	if !s.owesMark() { // the call before has sent one for both
		return nil
	}
	if err := s.db.Err(); err != nil { // the row in memory may then have a number that was never saved
		return err
	}
	if time.Since(s.fence.lookEnded) > lookLasts { // or the new number could hide another copy's marks
		if err := s.look(ctx, c); err != nil {
			return err
		}
	}
	m := s.marksAt(c)
	at := m.lookFrom(s.fence.row.Load().Next)
	if expiry := m.expiry(); at.Expiry < expiry {
		at = markPlace{Expiry: expiry}
	} else if at.Number > 0 && at != s.fence.arrived {
		if err := m.ensure(ctx, m.numbered(markPlace{at.Expiry, at.Number - 1})); err != nil {
			return err
		}
	}
	if !s.owesMark() { // the look has shown this to be an old copy
		return nil
	}
	s.fence.owed.Store(false)
	defer func() { s.fence.owed.CompareAndSwap(false, err != nil) }()
	var revoked [][]byte
	next := markPlace{at.Expiry, at.Number + 1}
	if err := s.changeFence(func(row *fenceRow) { row.Next, row.Owed, revoked = next, false, row.Revoked }); err != nil {
		return err
	}
	for _, hash := range revoked { // first, since a copy asks about them once it has found the numbered mark
		if err := m.leave(ctx, m.revoking(hash, at.Expiry)); err != nil {
			return err
		}
	}
	if err := m.leave(ctx, m.numbered(at)); err != nil {
		return err
	}
	if s.fence.arrived = next; len(revoked) == 0 {
		return nil
	}
	return s.changeFence(func(row *fenceRow) { row.Revoked = row.Revoked[len(revoked):] })
}

// keepMarking finishes a first look that is too long for any one call, looks again before the next would be long, and sends the marks that calls have left owing.
func (s *Store) keepMarking(ctx context.Context, c Cluster, report func(error)) {
	defer s.markNow(context.WithoutCancel(ctx), c)
	run := func(do func(context.Context, Cluster) error) {
		ctx, cancel := context.WithTimeout(ctx, maintainTimeout)
		defer cancel()
		report(s.inFencesTurn(ctx, c, do))
	}
	for looked := time.Now(); s.fenced && sleep.For(ctx, maintainInterval); {
		if !s.fence.checked.Load() || time.Since(looked) > max(c.Info().AdmissionWindow, markInterval) {
			run(s.look)
			looked = time.Now()
		} else if s.owesMark() && s.fence.marks.Allow() {
			run(s.sendMarks)
		}
	}
}
