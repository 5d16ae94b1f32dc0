package wallet

import (
	"context"
	"fmt"
	"slices"
	"time"

	"kestrel.example/kestrel/money"
	"kestrel.example/kestrel/wallet/internal/kv"
)

// A look asks the cluster for the marks of a later copy of the store. The rules are in fence.go.

// LookForLaterCopy asks the cluster whether another copy of the store has gone further, unless it has asked since the store was opened.
// If one has, every wallet becomes stale, and the callers that it revoked are revoked here. Calls that pay or sell do this by themselves.
// Call it before you trust [Store.CallerOf].
func (s *Store) LookForLaterCopy(ctx context.Context, c Cluster) error {
	if s.hasLooked() {
		return nil
	}
	came := time.Now()
	return s.inFencesTurn(ctx, c, func(ctx context.Context, c Cluster) error {
		if isFreshFor(s.fence.lookedAt.Load(), came) { // the call before has looked for both
			return nil
		}
		return s.look(ctx, c)
	})
}

// IsLookGoingOn reports whether the cluster is answering a [Store.LookForLaterCopy] that is too long for one call, as after idle weeks.
func (s *Store) IsLookGoingOn() bool {
	return !s.hasLooked() && isWithin(thoroughInterval, s.fence.answeredAt.Load())
}

func (s *Store) hasLooked() bool { return !s.fenced || s.fence.checked.Load() }

// isAnswered is for a call that has gone on whatever became of its look. While it is false, the absence of a row shows nothing.
func (s *Store) isAnswered() bool { return s.hasLooked() && s.fence.failedAt.Load() == nil }

// lookFirst is for a call that is about to take a row's absence for a fact, which it may not do after an error.
// Looks after the store's first find a copy that runs beside this one, or a machine that was put back with its memory.
func (s *Store) lookFirst(ctx context.Context, c Cluster) error {
	f := s.fence
	if !f.checked.Load() {
		err := s.LookForLaterCopy(ctx, c)
		if err != nil {
			f.failedAt.Store(new(time.Now()))
		}
		return err
	}
	must, may := f.chooseLook()
	if !must && !may {
		return nil
	}
	ctx, cancel := context.WithTimeoutCause(ctx, salePatience, errLate)
	defer cancel()
	if must {
		return s.lookAgain(ctx, c)
	}
	defer func() { f.looking.Store(false); <-f.turn }()
	if err := s.checkNetwork(c); err != nil {
		return err
	}
	return f.noteFailedLook(ctx, s.look(ctx, c))
}

// chooseLook reports whether a call must wait for a look, or else may make one, for which it then has the turn.
// If the turn is taken, the store is busy and has just looked. To queue for it would hold up every later call.
func (f *fence) chooseLook() (must, may bool) {
	f.choosing.Lock()
	defer f.choosing.Unlock()
	if f.awaitsLook() {
		return true, false
	}
	select {
	case f.turn <- struct{}{}:
		if may = f.looks.Allow(); may {
			f.looking.Store(true)
		} else {
			<-f.turn
		}
	default:
	}
	return false, may
}

// noteFailedLook returns a look's error, and notes it if there is one.
func (f *fence) noteFailedLook(ctx context.Context, err error) error {
	if err != nil {
		f.failedAt.Store(new(time.Now()))
		f.noteMiss(ctx)
	}
	return err
}

// lookAgain succeeds once a look has ended: its own, or another's that is fresh for it.
func (s *Store) lookAgain(ctx context.Context, c Cluster) error {
	f, came := s.fence, time.Now()
	if err := s.checkNetwork(c); err != nil {
		return err
	}
	if len(f.turn) > 0 && f.hasMissedWithin(thoroughInterval) && s.findsNothing(ctx, c) { // a mark that is failing may keep the turn for long
		return nil
	}
	err := s.inFencesTurn(ctx, c, func(ctx context.Context, c Cluster) error {
		if f.lookEnded.After(came) && isFreshFor(f.lookedAt.Load(), came) { // the call before has looked for both
			return nil
		}
		return s.look(ctx, c)
	})
	return f.noteFailedLook(ctx, err)
}

// findsNothing is a look that needs no turn, since it saves nothing. It begins at the committed row, as the one in memory may be ahead of what another look has found.
func (s *Store) findsNothing(ctx context.Context, c Cluster) bool {
	var row *fenceRow
	if s.db.View(func(tx *kv.Tx) error { row = fenceRowIn(tx); return nil }) != nil {
		return false
	}
	m := s.marksAt(c)
	seen, err := m.searchUpToNow(ctx, m.lookFrom(row))
	if err != nil || !seen.isLast || len(seen.expiries) > 0 {
		return false
	}
	s.fence.noteLook(seen.asked)
	return true
}

// lookBeforePaying is [Store.lookFirst] for a payment, which can be saved even in an outage. [Store.maySend] then holds it back.
func (w *Wallet) lookBeforePaying(ctx context.Context, c Cluster, isNew func(account) bool) error {
	s := w.store
	if !s.fenced || s.fence.checked.Load() && s.fence.looks.Tokens() < 1 && !s.fence.awaitsLook() {
		return nil
	}
	if needed, err := read(w, isNew); !needed {
		return err
	}
	ctx, cancel := briefly(ctx, thoroughPatience)
	defer cancel()
	if s.lookFirst(ctx, c) == nil || s.fence.row.Load().Unchecked || s.checkNetwork(c) != nil {
		return nil
	}
	return s.changeFence(func(row *fenceRow) { row.Unchecked = true })
}

// lookIf is [Store.lookFirst] for a call that would take what has no row for unpaid, and has no payment to hold back.
func (w *Wallet) lookIf(ctx context.Context, c Cluster, lacksRow func(account) bool) error {
	needed, err := read(w, lacksRow)
	if needed {
		err = w.store.lookFirst(ctx, c)
	}
	return maybePaid(err)
}

// maySend fails for a payment that may be an old copy's second try at a key or a debt.
func (s *Store) maySend(ctx context.Context, c Cluster, p money.Payment) error {
	if s.fence.row.Load().Unchecked && !s.isAnswered() {
		look := s.LookForLaterCopy
		if s.hasLooked() {
			look = s.lookAgain
		}
		if err := look(ctx, c); err != nil {
			return err
		}
	}
	if held := s.fence.row.Load().Held; len(held) > 0 && slices.Contains(held, p.Ref()) {
		return fmt.Errorf("an old copy of the wallet made it, perhaps for what was paid already, so %w", errInvalid)
	}
	return nil
}

// look needs the turn. It saves its progress, since a long one may take several calls under a rate limit.
func (s *Store) look(ctx context.Context, c Cluster) error { return s.lookAt(ctx, s.marksAt(c)) }

func (s *Store) lookAt(ctx context.Context, m marks) error {
	for from := m.lookFrom(s.fence.row.Load()); ; {
		seen, err := m.searchUpToNow(ctx, from)
		if err != nil {
			return err
		}
		s.fence.answeredAt.Store(new(time.Now()))
		// A new store saves where its first look began, since it could not tell that after a reboot.
		if row := s.fence.row.Load(); seen.next != from || row.Unchecked || row.Next.Expiry == 0 && row.Made != 0 {
			if err := s.record(ctx, m, seen); err != nil {
				return err
			}
		}
		if from = seen.next; seen.isLast {
			s.fence.lookEnded = time.Now()
			s.fence.noteLook(seen.asked)
			s.fence.checked.Store(true)
			return nil
		}
	}
}

// searchUpToNow is [marks.search] for a look. Answers that were held up, as by a pause of this process, may be older than
// another copy's marks, so it asks again. It does so only once, or a look over slow links would never end. See [isFreshFor] for who may then use it.
func (m marks) searchUpToNow(ctx context.Context, from markPlace) (sighting, error) {
	seen, err := m.search(ctx, from)
	if err == nil && seen.isLast && !isWithin(idleAfter, &seen.asked) {
		return m.search(ctx, from)
	}
	return seen, err
}

// lookFrom returns where a look begins. A store that knows of no mark goes by its host's clock, which may have been fast.
// So it looks as far back as it can, unless the cluster's time, less the uptime since it was made, bears that clock out.
func (m marks) lookFrom(row *fenceRow) markPlace {
	now, from := clusterTime(m.info).Unix(), row.Next
	switch {
	case from.Expiry != 0:
	case row.Made != 0:
		if age, known := row.Uptime.since(); known && timeOfDay(m.info).Add(-age).Sub(time.Unix(row.Made, 0)).Abs() <= clockTolerance {
			from.Expiry = m.roundUp(min(row.Made, now-int64(age/time.Second)))
		}
	default:
		from.Expiry = m.roundUp(min(m.lastLine, now) - clockErrorSteps*m.step())
	}
	if earliest := now - maxLookSteps*m.step(); from.Expiry < earliest {
		return markPlace{Expiry: m.roundUp(earliest)}
	}
	return from
}

// record saves what a look has shown, in one commit.
func (s *Store) record(ctx context.Context, m marks, seen sighting) error {
	var revoked []string
	for hash, caller := range *s.callers.Load() {
		reasons, err := m.ask(ctx, mapAll(seen.expiries, func(expiry int64) markName { return revoking(hash[:], expiry) })...)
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
			row.Next = seen.next
			if seen.isLast && isWithin(idleAfter, &seen.asked) { // older answers say nothing of a payment that was saved meanwhile
				row.Unchecked = false
			}
		})
		return nil
	})
}

func (s *Store) noteLaterCopy(tx *kv.Tx, row *fenceRow) {
	s.fence.marked.Store(s.fence.changes.Load())
	row.Owed = false
	for _, name := range ownersIn(tx) {
		a := s.account(tx, name)
		if o, _ := a.owner(); !o.Undated && a.mayPay() == nil { // one that is undated has been accepted, and doubts all up to now
			a.adjust(func(b *Balance) { b.Stale = OldCopy })
		}
		if row.Unchecked || s.fence.checked.Load() { // a running store saves payments between its looks
			row.Held = append(row.Held, a.pending(nil)...)
		}
	}
}
