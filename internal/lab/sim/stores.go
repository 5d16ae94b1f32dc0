package sim

import (
	"crypto/ed25519"
	"encoding/binary"
	"time"

	"kestrel.example/kestrel/internal/protocol/release"
	"kestrel.example/kestrel/internal/provider/claims"
	"kestrel.example/kestrel/internal/provider/turn"
	"kestrel.example/kestrel/internal/validator/dispatch"
)

const (
	// Half of the stores have a twin, which races for each turn.
	storeCount = 6
	// storePause is the longest that a copy waits between turns.
	storePause = time.Second

	wonTurnPath, lostTurnPath, tookOverPath, restoredTurnPath = "a store won a turn", "a twin lost a turn", "a twin took over", "a store's turn was restored"
)

// stores are wallets' stores that take turns through whatever befalls the cluster. A store's history must never fork or go back, and one with no twin must never lose.
type stores struct {
	*run
	all     []*store
	tags    uint64
	busy    int // copies that await an answer
	stopped bool
}

type store struct {
	key     ed25519.PrivateKey
	hasTwin bool
	latest  turn.Turn // that any copy has been told it won
	claimed bool      // that, in a restore
}

// startStores does nothing in a run that stays below the level that has turns.
func (r *run) startStores() {
	r.stores = &stores{run: r}
	for i := 0; i < storeCount && (r.Level >= release.Columns || r.Finalise); i++ {
		seed := binary.BigEndian.AppendUint64(make([]byte, ed25519.SeedSize-8), r.Rand.Uint64())
		st := &store{key: ed25519.NewKeyFromSeed(seed), hasTwin: i%2 == 1}
		r.stores.all = append(r.stores.all, st)
		if r.stores.goOn(st, turn.Turn{}, 1); st.hasTwin {
			r.stores.goOn(st, turn.Turn{}, 1)
		}
	}
}

// goOn has a copy ask for the turn after one, in some epoch.
func (s *stores) goOn(st *store, from turn.Turn, epoch uint64) {
	s.After(s.Between(0, storePause), func() {
		if s.stopped {
			return
		}
		s.tags, s.busy = s.tags+1, s.busy+1
		to := turn.Turn{Epoch: epoch, Number: from.Number + 1}
		binary.BigEndian.PutUint64(to.Tag[:], s.tags)
		s.ask(st, turn.Advance{From: from, To: to})
	})
}

// ask repeats an advance at one validator after another, until it is won or lost.
func (s *stores) ask(st *store, a turn.Advance) {
	latestThen, answered, v := st.latest, false, pick(s.Rand, s.cluster.validators...)
	if t := v.local.topology; s.Finalise && (t == nil || t.Level < release.Columns) { // as its gateway would say; the map may never be finalised
		s.After(storePause, func() {
			if s.stopped {
				s.busy--
			} else {
				s.ask(st, a)
			}
		})
		return
	}
	take := func(answer turn.Answer) {
		if answered || s.all == nil {
			return
		}
		answered = true
		switch answer.Verdict {
		case turn.Won:
			if a.To.Compare(latestThen) < 0 || a.To.Compare(st.latest) == 0 && a.To != st.latest {
				s.violate("a copy won turn %v after another had won %v", a.To, st.latest)
			} else if a.To.Compare(st.latest) > 0 {
				st.latest = a.To
			}
			if s.reach(wonTurnPath); a.To.Epoch > max(a.From.Epoch, 1) {
				s.reach(tookOverPath)
			}
			s.busy--
			s.goOn(st, a.To, a.To.Epoch)
		case turn.Lost:
			if s.reach(lostTurnPath); !st.hasTwin {
				s.violate("a store with no twin lost turn %v", a.To)
			}
			if s.busy--; s.Chance(0.3) {
				s.goOn(st, a.From, answer.Epoch+1) // it is accepted
			} else {
				s.goOn(st, st.latest, max(st.latest.Epoch, 1)) // it is copied afresh
			}
		default:
			s.After(storePause/10, func() { s.ask(st, a) })
		}
	}
	s.After(2*storePause, func() { take(turn.Answer{}) }) // the validator may be down
	if d, up := v.Process().(*dispatch.Dispatcher); up {
		v.Do(func() { d.Advance(a.Sign(st.key), take) })
	}
}

// stop returns whether every advance has had its answer. A timed run has no stores.
func (s *stores) stop() (done func() bool) {
	if s == nil {
		return func() bool { return true }
	}
	s.stopped = true
	return func() bool { return s.busy == 0 }
}

// claims returns the latest turn of each store.
func (s *stores) claims() (all []claims.Claim) {
	for _, st := range s.all {
		st.claimed, all = true, append(all, claims.Claim{Turn: turn.Advance{To: st.latest}.Sign(st.key).Encode()})
	}
	return all
}

// checkRestored has each store that has no twin go on in a restored cluster. Whichever of its turns came back, it must win.
func (s *stores) checkRestored(r *run) {
	all := s.all
	s.all = nil
	for _, st := range all {
		if st.hasTwin || st.latest.Epoch == 0 {
			continue
		}
		a := turn.Advance{From: st.latest, To: st.latest}
		a.From.Number, a.To.Number = a.From.Number+2, a.To.Number+3 // it may have won a turn of which it never heard
		ask := func(a turn.Advance) turn.Answer {
			return insist(r, []turn.Signed{a.Sign(st.key)}, func(a turn.Answer) bool { return a.Verdict != turn.Unknown },
				func(d *dispatch.Dispatcher, signed []turn.Signed, reply func(int, turn.Answer)) {
					d.Advance(signed[0], func(a turn.Answer) { reply(0, a) })
				})[0]
		}
		answer := ask(a)
		if answer.Verdict == turn.Restored {
			r.reach(restoredTurnPath)
			a.Restore = answer.Restore
			older := turn.Advance{From: turn.Turn{Epoch: 1, Number: st.latest.Number - 1}, To: turn.Turn{Epoch: 1, Number: st.latest.Number}, Restore: a.Restore}
			if st.claimed && ask(older).Verdict != turn.Lost {
				r.violate("after the restore, a copy from before the turn that its store claimed did not lose")
			}
			answer = ask(a)
		}
		if answer.Verdict != turn.Won {
			r.violate("after the restore, the latest copy of a store was told %+v", answer)
		}
	}
}
