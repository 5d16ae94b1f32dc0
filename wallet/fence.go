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

	"golang.org/x/time/rate"

	"kestrel.example/kestrel/internal/base/sleep"
	"kestrel.example/kestrel/money"
	"kestrel.example/kestrel/wallet/internal/kv"
)

// When a whole machine is put back, nothing on it shows that. So a store that is no trial counts its changes at the cluster, in [marks].
//
//   - After it saves what must not happen twice, and before it reports that, it saves the number of a new mark, and sends the mark.
//   - A mark that the cluster has, and whose number the store has not saved, is a later copy's. The store is then stale.
//   - Until it has looked for such a mark since it was opened, it makes no sale, and sends no new payment for a key or a debt.
//     Nor does it once it has idled or a call's look has failed, until another look has succeeded.
//   - A look is as old as its last questions, however late their answers are read. See [isFreshFor].
//   - It saves a number only once the mark before has arrived, or has an earlier expiry. So a store that dies has at most one unsent, and
//     would take another copy's mark of that number for its own. A store that has just been opened, or has idled, therefore sends two.
//
// One mark shows every copy that is older than it, so the calls that are waiting share the next. A sale is not reported without one: see [Wallet.markSale].
// A payment is, since it has been sent by then.
// [Store.Maintain] or [Store.Close] sends the mark that is then owed. See journal/wallet-marks.md.

const (
	// A store is thorough over thoroughBurst marks at will, and then over one in each thoroughInterval. It looks for others' before as many calls.
	// For the rest it takes one site's word, which halves a busy store's wait.
	thoroughBurst    = 16
	thoroughInterval = 30 * time.Second
	// These are the longest that a call waits for a thorough mark, and for another. It may need a group that the call's own coins do not.
	thoroughPatience, quickPatience = 5 * time.Second, time.Second
	// salePatience is the longest that a sale then goes on waiting, before it tells its caller to try again.
	salePatience = 20 * time.Second
	// lookLasts is how long a call's look also serves for its mark.
	lookLasts = time.Second
	// idleAfter is how long a store can go without a look, before every call waits for the next.
	// After as long without a mark, another copy may have saved the next number.
	idleAfter = 5 * lookLasts
	// maxLookSteps bounds a look, in steps between marks. With the default window it is 35 days.
	// A store that has no [fenceRow] looks back to clockErrorSteps before its last line, which is a day.
	maxLookSteps, clockErrorSteps = 35 * 576, 576
)

// fenceRow is the row of fenceTable.
type fenceRow struct {
	// Next is the first mark of which the store knows nothing. Until it has one, Made may say when the store was made, in Unix seconds.
	Next markPlace `json:"next"`
	Made int64     `json:"made,omitempty"`
	// Uptime is the host's uptime then, if it tells that.
	Uptime uptime `json:"uptime,omitzero"`
	// Revoked has the hash of each revoked token for which the cluster has no mark yet.
	Revoked [][]byte `json:"revoked,omitempty"`
	// Owed says that some change has no mark after it.
	Owed bool `json:"owed,omitempty"`
	// Unchecked says that a payment may have been saved before a look, as in an outage.
	// Held has those that were pending if the look then showed an old copy. They are never sent.
	Unchecked bool        `json:"unchecked,omitempty"`
	Held      []money.Ref `json:"held,omitempty"`
}

// A fence is what an open store knows of its marks.
type fence struct {
	row             atomic.Pointer[fenceRow]
	lastLine        int64 // the time of the last that the store had as it was opened, or else of its last use, in Unix seconds
	looks, thorough *rate.Limiter
	checked         atomic.Bool                   // a look has succeeded
	failedAt        atomic.Pointer[time.Time]     // when a call's look last failed, unless one that is fresh for that call has succeeded since
	choosing        sync.Mutex                    // see [fence.chooseLook]
	looking         atomic.Bool                   // a call has begun a look
	selling         atomic.Int32                  // the sales that wait for a mark; each is counted here before it is in changes
	changes, marked atomic.Uint64                 // how many have needed a mark, and how many of those need one no more
	shown           atomic.Uint64                 // how many of them come before a mark of which the cluster has at least one twin
	tried           atomic.Pointer[chan struct{}] // closed when the next try at a mark ends
	markedAt        atomic.Pointer[time.Time]     // when a twin of a new mark last arrived
	missedAt        atomic.Pointer[time.Time]     // when a mark last failed or was late, unless one has been left since
	answeredAt      atomic.Pointer[time.Time]     // when the cluster last answered a stretch of a look
	lookedAt        atomic.Pointer[time.Time]     // when the last questions were asked of a look that has ended, with all that it found saved
	lookTook        atomic.Int64                  // nanoseconds from then until it ended
	cluster         atomic.Pointer[Cluster]       // the last that a mark was meant for

	turn      chan struct{}    // holds a token during a look or a mark; it guards the rest
	lookEnded time.Time        // the last that succeeded
	arrived   [twins]markPlace // the cluster is known to have that twin of the mark before this one
}

func newFence() *fence {
	every := rate.Every(thoroughInterval)
	f := &fence{looks: rate.NewLimiter(every, thoroughBurst), thorough: rate.NewLimiter(every, thoroughBurst), turn: make(chan struct{}, 1)}
	f.tried.Store(new(make(chan struct{})))
	return f
}

func (f *fence) hasMissedWithin(span time.Duration) bool { return isWithin(span, f.missedAt.Load()) }

// awaitsLook reports whether a call must wait for a look: another call has begun one, one has failed, or the store has idled. A busy store's marks look all the time.
func (f *fence) awaitsLook() bool {
	return f.looking.Load() || f.failedAt.Load() != nil || !f.hasRecentLook()
}

func (f *fence) hasRecentLook() bool { return isWithin(idleAfter, f.lookedAt.Load()) }

// isFreshFor reports whether a call may go by the answers to a look's questions: they were asked lately, or else after the call came.
// Over slow links no answers are recent, so there each call waits for a look that asks after it came.
func isFreshFor(asked *time.Time, came time.Time) bool {
	return isWithin(idleAfter, asked) || asked != nil && !asked.Before(came)
}

func (f *fence) noteLook(asked time.Time) {
	f.lookedAt.Store(&asked)
	f.lookTook.Store(int64(time.Since(asked)))
	if failed := f.failedAt.Load(); failed != nil && isFreshFor(&asked, *failed) {
		f.failedAt.CompareAndSwap(failed, nil)
	}
}

func isWithin(span time.Duration, at *time.Time) bool { return at != nil && time.Since(*at) < span }

func fenceRowIn(tx *kv.Tx) *fenceRow {
	row := new(fenceRow)
	load(tx, []byte{fenceTable}, row)
	row.Owed = row.Owed || len(unmarkedIn(tx)) > 0
	return row
}

func unmarkedIn(tx *kv.Tx) (keys [][]byte) {
	for key := range tx.Ascend([]byte{unmarkedTable}, nil) {
		keys = append(keys, key)
	}
	return keys
}

// oweMark is for the change that makes a sale, so that a crash does not forget its mark. A payment needs none, since it is marked whenever it is sent.
func (w *Wallet) oweMark(a account) {
	if w.store.fenced && a.mayPay() == nil {
		save(a.tx, a.key(unmarkedTable), true)
	}
}

// change needs an update that runs alone.
func (f *fence) change(tx *kv.Tx, change func(*fenceRow)) {
	row := fenceRowIn(tx)
	if change(row); !row.Owed {
		for _, key := range unmarkedIn(tx) {
			tx.Set(key, nil)
		}
	}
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
	select {
	case s.fence.turn <- struct{}{}:
		defer func() { <-s.fence.turn }()
		return do(ctx, c)
	case <-ctx.Done():
		return passing(errors.Join(errUnchecked, ctx.Err()))
	}
}

// briefly leaves a call at least half of its time.
func briefly(ctx context.Context, patience time.Duration) (context.Context, context.CancelFunc) {
	if deadline, has := ctx.Deadline(); has && time.Until(deadline)/2 < patience {
		return context.WithTimeout(ctx, time.Until(deadline)/2)
	}
	return context.WithTimeoutCause(ctx, patience, errLate)
}

var errLate = fmt.Errorf("the cluster is late: %w", context.DeadlineExceeded)

// noteMiss passes over a call that has merely run out of its own time, or one impatient caller would stop all others from waiting.
func (f *fence) noteMiss(ctx context.Context) {
	if ctx.Err() == nil || context.Cause(ctx) == errLate {
		f.missedAt.Store(new(time.Now()))
	}
}

// markChange follows the commit of what must not happen twice. A stale wallet does no such thing, and must not make the latest copy stale.
//
// In a quiet store it returns once the mark is left. While others' marks are under way, waiting would double a payment's
// time, and pass two seconds in a failover. It then returns at once, and the caller must wait before it reports the change.
func (w *Wallet) markChange(ctx context.Context, c Cluster) (wait func()) {
	if !w.store.fenced || w.view(account.mayPay) != nil {
		return func() {}
	}
	return w.store.beginMark(ctx, c, w.store.fence.changes.Add(1))
}

func (s *Store) beginMark(ctx context.Context, c Cluster, change uint64) (wait func()) {
	f := s.fence
	f.cluster.Store(new(c))
	quiet := change == f.marked.Load()+1
	thorough := (quiet || f.hasMissedWithin(thoroughInterval) && len(f.turn) == 0) && f.thorough.Allow()
	var marking sync.WaitGroup
	marking.Go(func() {
		if s.awaitMark(ctx, c, change, thorough); f.marked.Load() < change && !f.row.Load().Owed {
			s.changeFence(func(row *fenceRow) { row.Owed = true })
		}
	})
	if quiet {
		marking.Wait()
	}
	return marking.Wait
}

// awaitMark waits for a mark that follows a change, and sends it unless another call does. While marks are failing, only a thorough one is awaited.
func (s *Store) awaitMark(ctx context.Context, c Cluster, change uint64, thorough bool) {
	f, patience := s.fence, quickPatience
	if thorough {
		patience = thoroughPatience
	}
	ctx, cancel := briefly(ctx, patience)
	defer cancel()
	waits := func() bool { return f.marked.Load() < change && (thorough || !f.hasMissedWithin(thoroughInterval)) }
	for tried := f.tried.Load(); waits(); tried = f.tried.Load() {
		select {
		case <-*tried:
		case f.turn <- struct{}{}:
			if waits() {
				s.sendMarks(ctx, c, markMode{thorough: thorough, hurried: true})
			}
			<-f.turn
			return
		case <-ctx.Done():
			f.noteMiss(ctx)
			return
		}
	}
}

// markAfterOutage is for a payment that has just been confirmed. If the last try at a mark failed a while ago, what stopped it may be over.
func (s *Store) markAfterOutage(ctx context.Context, c Cluster) {
	if f := s.fence; f.missedAt.Load() != nil && !f.hasMissedWithin(quickPatience) && len(f.turn) == 0 && f.thorough.Allow() {
		ctx, cancel := briefly(ctx, thoroughPatience) // however slow the link, since the payment's caller is waiting
		defer cancel()
		if s.owesMark() {
			s.inFencesTurn(ctx, c, func(ctx context.Context, c Cluster) error { return s.sendMarks(ctx, c, markMode{thorough: true}) })
		}
	}
}

// owesMark does not go by a stale store's row, since a later copy has sent what that asks for.
func (s *Store) owesMark() bool {
	if s.fence.marked.Load() < s.fence.changes.Load() {
		return true
	}
	if row := s.fence.row.Load(); !s.fenced || !row.Owed && len(row.Revoked) == 0 {
		return false
	}
	w, err := s.Wallet(DefaultOwner)
	return err == nil && w.view(account.mayPay) == nil
}

// SendOwedMarks tells the cluster of any change that an old copy of the store could not yet learn of, such as a [Store.Revoke].
// [Store.Maintain] does so by itself.
func (s *Store) SendOwedMarks(ctx context.Context, c Cluster) error {
	if !s.owesMark() {
		return nil
	}
	patience, cancel := briefly(ctx, thoroughPatience)
	defer cancel()
	return s.inFencesTurn(patience, c, func(patience context.Context, c Cluster) error {
		return s.sendMarksWhileAnswered(ctx, patience, c, markMode{thorough: true})
	})
}

// A markMode says how marks are sent.
type markMode struct {
	thorough bool // two sites must say that each has arrived
	hurried  bool // a payment may be waiting, so a second mark is left owing, unless a sale waits too
}

// sendMarks needs the turn.
func (s *Store) sendMarks(ctx context.Context, c Cluster, how markMode) (err error) {
	f := s.fence
	defer func() {
		if err == nil {
			f.missedAt.Store(nil)
		} else {
			f.noteMiss(ctx)
		}
		close(*f.tried.Swap(new(make(chan struct{}))))
	}()
	if err := s.db.Err(); err != nil { // the row in memory may then have a number that was never saved
		return err
	}
	m := s.marksAt(c)
	if err = s.lookAndMark(ctx, m, how); !errors.Is(err, errMistimed) {
		return err
	}
	// The client has yet to follow a step of its host's clock, which may also have cut the look short.
	wrongBy, err := m.clockError(ctx)
	if err != nil || wrongBy == 0 {
		return cmp.Or(err, errMistimed)
	}
	m.info.ClockOffset, f.lookEnded = m.info.ClockOffset+wrongBy, time.Time{}
	return s.lookAndMark(ctx, m, how)
}

// lookAndMark needs the turn.
func (s *Store) lookAndMark(ctx context.Context, m marks, how markMode) (err error) {
	f := s.fence
	if s.owesMark() && (time.Since(f.lookEnded) > lookLasts || !f.hasRecentLook()) { // or the new number could hide another copy's marks
		if err := s.lookAt(ctx, m); err != nil {
			return err
		}
	}
	if !s.owesMark() { // another call has sent it, or the look has shown this to be an old copy
		return nil
	}
	changes := f.changes.Load()
	if err = s.leaveNextMark(ctx, m, changes, how); err == nil {
		f.marked.Store(changes)
	} else {
		s.changeFence(func(row *fenceRow) { row.Owed = true }) // as it was before the number was saved
	}
	return err
}

// leaveNextMark needs the turn. The mark follows so many changes.
func (s *Store) leaveNextMark(ctx context.Context, m marks, changes uint64, how markMode) error {
	f := s.fence
	at := m.lookFrom(f.row.Load())
	if expiry := m.expiry(); at.Expiry < expiry {
		at = markPlace{Expiry: expiry}
	}
	if at.Number == 0 {
		if err := m.checkNotEarly(ctx, at.Expiry); err != nil {
			return err
		}
	}
	// A sale's first mark and its second go together, so that a twin whose coordinator is away is awaited only once.
	isHurried := how.hurried && f.selling.Load() == 0
	count, owesSecond := 1, !isWithin(idleAfter, f.markedAt.Load())
	if owesSecond && !isHurried {
		count, owesSecond = 2, false
	}
	names, next := numberedFrom(at, count), markPlace{at.Expiry, at.Number + uint64(count)}
	saves := mapAll(places(count), func(i int) func() error {
		return sync.OnceValue(func() error {
			return s.changeFence(func(row *fenceRow) {
				row.Next, row.Owed = markPlace{at.Expiry, at.Number + uint64(i) + 1}, owesSecond || i < count-1
			})
		})
	})
	revoked := f.row.Load().Revoked
	revocations := mapAll(revoked, func(hash []byte) markName { return revoking(hash, at.Expiry) })
	err := forBothTwins(ctx, func(ctx context.Context, t twin) (err error) {
		leave := func(all ...markName) error {
			began := time.Now()
			if err := m.leave(ctx, t, how.thorough || len(revoked) > 0, all...); err != nil || isHurried || time.Since(began) <= lookLasts {
				return err
			}
			return f.checkNotOvertaken(ctx, m)
		}
		var lacking []markName
		if at != f.arrived[t] {
			if lacking, err = m.lackingBefore(ctx, t, at); err != nil {
				return err
			}
		}
		// Revocations go first, since a copy asks about them once it has found a numbered mark.
		if err := leave(slices.Concat(revocations, lacking)...); err != nil {
			return err
		}
		for i, name := range names {
			if err := saves[i](); err != nil {
				return err
			} else if err := leave(name); err != nil {
				return err
			}
			f.markedAt.Store(new(time.Now()))
		}
		f.arrived[t] = next
		f.shown.Store(changes)
		return nil
	})
	if err != nil || len(revoked) == 0 {
		return err
	}
	return s.changeFence(func(row *fenceRow) { row.Revoked = row.Revoked[len(revoked):] })
}

// checkNotOvertaken follows a mark that was held up, since another copy may have sent it meanwhile. If it fails, the next look shows that copy.
func (f *fence) checkNotOvertaken(ctx context.Context, m marks) error {
	row := f.row.Load()
	seen, err := m.search(ctx, m.lookFrom(row))
	if err == nil && len(seen.expiries) > 0 && f.row.Load().Next == row.Next { // or else it is the other twin of this store's next mark
		return errUnchecked
	}
	return err
}

// keepMarking finishes a first look that is too long for any one call, looks again before the next would be long, and sends the marks that calls have left owing.
func (s *Store) keepMarking(ctx context.Context, c Cluster, report func(error)) {
	defer s.SendOwedMarks(context.WithoutCancel(ctx), c)
	run := func(do func(context.Context, Cluster) error) {
		ctx, cancel := context.WithTimeout(ctx, maintainTimeout)
		defer cancel()
		report(s.inFencesTurn(ctx, c, do))
	}
	last := s.fence.row.Load().Next
	for looked := time.Now(); s.fenced && sleep.For(ctx, maintainInterval); {
		if !s.fence.checked.Load() || time.Since(looked) > max(c.Info().AdmissionWindow, thoroughInterval) {
			run(s.look)
			looked = time.Now()
		} else if last.Number > 0 { // a crash may have come between saving that number and sending its mark
			run(func(ctx context.Context, c Cluster) error {
				reasons, err := s.marksAt(c).ask(ctx, numbered(markPlace{last.Expiry, last.Number - 1}))
				if err != nil {
					return err
				} else if last = (markPlace{}); isMarked(reasons[0]) {
					return nil
				}
				return s.changeFence(func(row *fenceRow) { row.Owed = true })
			})
		} else if s.owesMark() && !s.fence.hasMissedWithin(quickPatience) {
			run(func(ctx context.Context, c Cluster) error {
				return s.sendMarks(ctx, c, markMode{thorough: s.fence.thorough.Allow()})
			})
		}
	}
}
