package wallet

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"errors"
	"fmt"
	"sync"
	"time"

	"kestrel.example/kestrel/internal/base/sleep"
	"kestrel.example/kestrel/internal/base/timing"
	"kestrel.example/kestrel/internal/provider/turn"
	"kestrel.example/kestrel/wallet/internal/kv"
)

// A store talks to the cluster about its turn in rounds, one at a time. The calls that come during one share the next, so a store
// takes about ten turns a second however busy it is. A turn is an ordinary row, and commits are in order, so a mirror or a
// database that has a turn has every change before it.
//
// A store has one turn open at most. It saves the next only once it has heard that it won that, which a process that has just begun has not.

// turnRow is the store's last advance. It is zero until the first.
type turnRow struct{ From, To turn.Turn }

var turnKey = []byte{fenceTable, 't'}

// turnPart is no owner's name.
const turnPart = "\x00turn"

func (r *turnRow) fields(p *packer) {
	for _, t := range []*turn.Turn{&r.From, &r.To} {
		number(p, &t.Epoch)
		number(p, &t.Number)
		p.fixed(t.Tag[:])
		p.fixed(t.Revoked[:])
	}
}

func turnRowIn(tx *kv.Tx) (r turnRow) {
	if row := tx.Get(turnKey); row != nil {
		unpack(row, r.fields)
	}
	return r
}

type rounds struct {
	key ed25519.PrivateKey

	mu      sync.Mutex
	next    *round // which calls join
	running bool

	// These belong to the round that is running.
	saved   turnRow
	won     bool // this process has heard so of saved.To
	onMarks bool // the cluster is below the level that has turns
}

// A round runs apart from its callers, so that an impatient one cuts it short for no other.
type round struct {
	ctx     context.Context
	cancel  func() // once nobody waits
	cluster Cluster
	waiting int
	takes   bool // a new turn; or else it only looks

	done chan struct{}
	err  error
	won  bool // a new turn
}

var errBeaten = mark(errors.New("another copy of the wallet has gone further"), ErrStale)

func (s *Store) loadFence(tx *kv.Tx) {
	f := s.fence
	f.row.Store(fenceRowIn(tx))
	f.key = ed25519.NewKeyFromSeed(s.seed.derive("turn", s.genesis.Network.String()))
	f.saved = turnRowIn(tx)
	row := f.row.Load()
	f.owed.Store(row.NoMarks && row.RevokedTokens != f.saved.To.Revoked || len(row.Revoked) > 0)
}

// awaitRound waits for one that begins after the call. If it is to take a turn and the store has lost, it gives [ErrStale].
func (s *Store) awaitRound(ctx context.Context, c Cluster, takes bool) error {
	if err := s.checkNetwork(c); err != nil {
		return err
	}
	f := s.fence
	f.mu.Lock()
	if f.next == nil {
		f.next = &round{cluster: c, done: make(chan struct{})}
		f.next.ctx, f.next.cancel = context.WithCancel(context.WithoutCancel(ctx))
	}
	r := f.next
	if r.waiting, r.takes = r.waiting+1, r.takes || takes; !f.running {
		f.running = true
		go s.runRounds()
	}
	f.mu.Unlock()
	select {
	case <-r.done:
		if takes && r.err == nil && !r.won {
			return errBeaten
		}
		return r.err
	case <-ctx.Done():
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	if r.waiting--; r.waiting == 0 {
		if r.cancel(); f.next == r {
			f.next = nil
		}
	}
	return passing(errors.Join(errUnchecked, context.Cause(ctx)))
}

func (s *Store) runRounds() {
	for f := s.fence; ; {
		f.mu.Lock()
		r := f.next
		f.next, f.running = nil, r != nil
		f.mu.Unlock()
		if r == nil {
			return
		}
		// A turn that needs marks waits out an outage, as any other does in [askUntilDecided].
		for again := true; again; again = r.takes && errors.Is(r.err, errMarksUnanswered) && sleep.For(r.ctx, askAgainInterval) {
			r.won, r.err = s.runRound(r.ctx, r.cluster, r.takes)
		}
		r.cancel()
		close(r.done)
	}
}

func (s *Store) runRound(ctx context.Context, c Cluster, takes bool) (won bool, _ error) {
	f := s.fence
	if err := s.db.Err(); err != nil { // what is in memory may then never have been saved
		return false, err
	}
	err := s.lookForMarks(ctx, c)
	if err == nil && (!takes || !f.won) {
		err = s.advance(ctx, c, takes)
	}
	if row := f.row.Load(); err != nil || !row.Accepted && (!takes || row.isBeaten()) {
		return false, err
	}
	owed := f.owed.Swap(false)
	if won, err = s.takeNextTurn(ctx, c, takes); owed && !won {
		f.owed.Store(true)
	}
	return won, err
}

func (s *Store) takeNextTurn(ctx context.Context, c Cluster, insists bool) (won bool, _ error) {
	f := s.fence
	revoked := len(f.row.Load().Revoked)
	if alone, err := s.leaveMarks(ctx, c); err != nil || !alone {
		return false, err
	} else if f.onMarks {
		err = s.finishWithMarks(c, revoked)
		return err == nil, err
	}
	err := s.saveNextTurn()
	if err == nil {
		err = s.advance(ctx, c, insists)
	}
	return err == nil && f.won, err
}

// saveNextTurn follows a turn that is won, or else one that is lost by a store that has been accepted since.
func (s *Store) saveNextTurn() error {
	f := s.fence
	next := turnRow{From: f.saved.To, To: turn.Turn{Epoch: max(f.saved.To.Epoch, 1), Number: f.saved.To.Number + 1}}
	rand.Read(next.To.Tag[:])
	err := s.db.UpdatePart(turnPart, func(tx *kv.Tx) error {
		if row := f.row.Load(); row.Accepted || !row.NoMarks {
			f.change(tx, func(row *fenceRow) {
				if row.isBeaten() {
					next.To.Epoch, row.TakingOver = max(row.BeatenIn, next.From.Epoch)+1, true
				}
				for _, hash := range row.Revoked {
					row.RevokedTokens = row.RevokedTokens.With([32]byte(hash))
				}
				row.BeatenIn, row.Accepted, row.marksRow = 0, false, marksRow{NoMarks: true}
			})
			s.genesis.saveWithTurns(tx)
		}
		next.To.Revoked = f.row.Load().RevokedTokens
		tx.Set(turnKey, pack(next.fields))
		return nil
	})
	if err == nil {
		f.saved, f.won = next, false
	}
	return err
}

// advance sends the store's last advance, which is only a look if that has been won, and saves what follows from the answer.
func (s *Store) advance(ctx context.Context, c Cluster, insists bool) error {
	f := s.fence
	a, beaten := turn.Advance{From: f.saved.From, To: f.saved.To}, f.row.Load().BeatenIn != 0
	if beaten {
		a = turn.Advance{} // the turn that it lost could be won after a restore of the cluster
	}
	answer, err := askUntilDecided(ctx, c, a, f.key, insists)
	if err != nil {
		return passing(errors.Join(errUnchecked, err))
	}
	switch f.onMarks = answer.Verdict == turn.NotInUse; answer.Verdict {
	case turn.Won:
		if f.won = !beaten; f.row.Load().TakingOver {
			err = s.finishTakingOver(c)
		}
	case turn.Lost:
		f.won, err = false, s.noteLoss(answer)
	case turn.Full:
		return errors.New("the cluster has no room for this wallet's turn: ask its operator to add a shard")
	case turn.NotInUse:
		if f.row.Load().NoMarks { // as after a restore from before the upgrade
			return errNoTurns
		}
	default:
		return fmt.Errorf("the cluster gave the wallet's turn verdict %d: upgrade this program", answer.Verdict)
	}
	if err == nil {
		f.lookedAt.Store(new(time.Now()))
	}
	return err
}

// askUntilDecided gives up at once on a cluster that it cannot reach, unless it insists.
func askUntilDecided(ctx context.Context, c Cluster, a turn.Advance, key ed25519.PrivateKey, insists bool) (turn.Answer, error) {
	for tries := 0; ; tries++ {
		answer, err := c.Advance(ctx, a.Sign(key).Encode())
		switch {
		case err != nil && !(insists && errors.Is(err, turn.ErrUnanswered)):
			return answer, err
		case answer.Verdict == turn.Restored:
			a.Restore = answer.Restore
		case answer.Verdict != turn.Unknown:
			return answer, nil
		}
		if !sleep.For(ctx, timing.Backoff(timing.Tick, askAgainInterval, tries)) {
			return answer, cmp.Or(err, context.Cause(ctx))
		}
	}
}
