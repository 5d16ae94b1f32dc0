package wallet

import (
	"context"
	"encoding/json"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"kestrel.example/kestrel/internal/base/uptime"
	"kestrel.example/kestrel/money"
	"kestrel.example/kestrel/wallet/internal/kv"
)

// Release 1952eb96 left [marks] at the cluster in place of turns. They detect a copy, but do not exclude one that runs at the same moment.
// A store uses them until its first turn, which converts it.
//
//   - Until then every round looks for marks, since only they can show that it is already an old copy.
//   - A round that is to take a turn first leaves two marks, so that a copy which is not converted goes stale. That copy may have saved the number of one, and not sent it.
//   - Below level 3 those marks stand in for the turn.
//   - The first turn is saved with a row that every earlier release refuses.

const (
	// maxLookSteps bounds a look, in steps between marks. With the default window it is 35 days.
	// A store that has no [fenceRow] looks back to clockErrorSteps before its last line, which is a day.
	maxLookSteps, clockErrorSteps = 35 * 576, 576
	marksPerRound                 = 2
)

// marksRow is the part of a [fenceRow] that concerns marks.
type marksRow struct {
	// NoMarks says that the store is converted. The rest is then zero.
	NoMarks bool `json:"no_marks,omitempty"`
	// Outrun says that a later copy's marks have been found.
	Outrun bool `json:"outrun,omitempty"`
	// Next is the first mark of which the store knows nothing. Until it has one, Made may say when the store was made, in Unix seconds.
	Next markPlace `json:"next,omitzero"`
	Made int64     `json:"made,omitempty"`
	// Uptime is the host's uptime then, if it tells that.
	Uptime uptime.Reading `json:"uptime,omitzero"`
	// Revoked has the hash of each revoked token for which the cluster has no mark yet.
	Revoked [][]byte `json:"revoked,omitempty"`
}

type marksSeen struct {
	lastLine   int64                     // the time of the last that the store had as it was opened, or else of its last use, in Unix seconds
	answeredAt atomic.Pointer[time.Time] // when the cluster last answered a stretch of a look for marks
}

// IsLookGoingOn reports whether the cluster is answering a [Store.LookForLaterCopy] that is too long for one call.
// Only a store that has had no turn needs such a look, after idle weeks.
func (s *Store) IsLookGoingOn() bool {
	const lately = 30 * time.Second
	return !s.hasLooked() && isWithin(lately, s.fence.answeredAt.Load())
}

// lookForMarks saves its progress, since a long look may take several calls under a rate limit.
func (s *Store) lookForMarks(ctx context.Context, c Cluster) error {
	if s.fence.row.Load().NoMarks {
		return nil
	}
	m := s.marksAt(c)
	for from := m.lookFrom(s.fence.row.Load()); ; {
		seen, err := m.search(ctx, from)
		if err != nil {
			return err
		}
		s.fence.answeredAt.Store(new(time.Now()))
		// A new store saves where its first look began, since it could not tell that after a reboot.
		if row := s.fence.row.Load(); seen.next != from || row.Next.Expiry == 0 && row.Made != 0 {
			if err := s.noteMarks(ctx, m, seen); err != nil {
				return err
			}
		}
		if from = seen.next; seen.isLast {
			return nil
		}
	}
}

// lookFrom returns where a look begins. A store that knows of no mark goes by its host's clock, which may have been fast.
// So it looks as far back as it can, unless the cluster's time, less the uptime since it was made, bears that clock out.
func (m marks) lookFrom(row *fenceRow) markPlace {
	now, from := clusterTime(m.info).Unix(), row.Next
	switch {
	case from.Expiry != 0:
	case row.Made != 0:
		if age, known := row.Uptime.Age(); known && timeOfDay(m.info).Add(-age).Sub(time.Unix(row.Made, 0)).Abs() <= clockTolerance {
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

// noteMarks saves what a look has shown, in one commit.
func (s *Store) noteMarks(ctx context.Context, m marks, seen sighting) error {
	revoked := callers{}
	for hash, caller := range *s.callers.Load() {
		reasons, err := m.ask(ctx, mapAll(seen.expiries, func(expiry int64) markName { return revoking(hash[:], expiry) })...)
		if err != nil {
			return err
		} else if slices.ContainsFunc(reasons, isMarked) {
			revoked[hash] = caller
		}
	}
	return s.db.Update(func(tx *kv.Tx) error {
		s.fence.change(tx, func(row *fenceRow) {
			for hash, caller := range revoked {
				s.removeCaller(tx, caller.Name)
				row.RevokedTokens = row.RevokedTokens.With(hash)
			}
			if row.Next = seen.next; len(seen.expiries) > 0 {
				row.Outrun, row.Accepted = true, s.noteLaterCopy(tx, row, true)
			}
		})
		return nil
	})
}

// leaveMarks follows a look for marks, and reports whether it has met no other copy's. It fails if this host's clock has cut that look short.
func (s *Store) leaveMarks(ctx context.Context, c Cluster) (alone bool, _ error) {
	row := s.fence.row.Load()
	if row.NoMarks {
		return true, nil
	}
	m := s.marksAt(c)
	at := m.lookFrom(row)
	if expiry := m.expiry(); at.Expiry < expiry {
		at = markPlace{Expiry: expiry}
	}
	if err := m.checkNotEarly(ctx, at.Expiry); err != nil {
		return false, err
	}
	// Revocations go first, since a copy asks about them once it has found a numbered mark.
	revocations := mapAll(row.Revoked, func(hash []byte) markName { return revoking(hash, at.Expiry) })
	var failed [twins]error // a twin's marks are left in order, so one that has failed is left out from then on
	forEitherTwin := func(do func(context.Context, twin) error) error {
		forBothTwins(ctx, func(ctx context.Context, t twin) error {
			if failed[t] == nil {
				failed[t] = do(ctx, t)
			}
			return failed[t]
		})
		if slices.Contains(failed[:], nil) {
			return nil
		}
		return passing(errors.Join(errUnchecked, failed[0]))
	}
	err := forEitherTwin(func(ctx context.Context, t twin) error {
		lacking, err := m.lackingBefore(ctx, t, at)
		if err != nil {
			return err
		}
		return m.leave(ctx, t, slices.Concat(revocations, lacking)...)
	})
	for i := 0; i < marksPerRound && err == nil; i++ {
		if i > 0 { // the mark before may have been held up, while another copy sent that and the next
			if err := s.lookForMarks(ctx, c); err != nil {
				return false, err
			} else if row := s.fence.row.Load(); row.Next != at && !row.Outrun { // the look has only moved past the time that this host slept
				return s.leaveMarks(ctx, c)
			} else if row.Next != at {
				return false, nil
			}
		}
		name := numbered(at)
		at.Number++
		if err = s.changeFence(func(row *fenceRow) { row.Next = at }); err == nil {
			err = forEitherTwin(func(ctx context.Context, t twin) error { return m.leave(ctx, t, name) })
		}
	}
	return err == nil, err
}

// finishWithMarks saves what a turn would have, once marks have stood in for it. They have told of so many revocations.
func (s *Store) finishWithMarks(c Cluster, revoked int) error {
	row := s.fence.row.Load()
	if row.Outrun {
		if err := s.finishTakingOver(c); err != nil {
			return err
		}
	} else if !row.Accepted && revoked == 0 {
		return nil
	}
	return s.changeFence(func(row *fenceRow) { row.Outrun, row.Accepted, row.Revoked = false, false, row.Revoked[revoked:] })
}

// tooNew stands where an earlier release expects the issuer's address. It refuses the store, and quotes this.
const tooNew = "NOT DAMAGED: a later release of Kestrel has used this wallet, so upgrade this program"

type genesisRow struct {
	Network   money.Network `json:"network"`
	Issuer    string        `json:"issuer"`
	WithTurns *money.Owner  `json:"issuer_with_turns,omitempty"`
}

// saveWithTurns shuts out the releases that would pay without a turn.
func (g genesis) saveWithTurns(tx *kv.Tx) {
	save(tx, []byte{genesisTable}, genesisRow{g.Network, tooNew, &g.Issuer})
}

// UnmarshalJSON reads either form.
func (g *genesis) UnmarshalJSON(text []byte) error {
	var row genesisRow
	if err := json.Unmarshal(text, &row); err != nil {
		return err
	} else if g.Network = row.Network; row.WithTurns != nil {
		g.Issuer = *row.WithTurns
		return nil
	}
	return g.Issuer.UnmarshalText([]byte(row.Issuer))
}
