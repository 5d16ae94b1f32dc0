package restore

import (
	"slices"

	"kestrel.example/kestrel/internal/provider/turn"
)

// noteTurns takes turns that stores have had.
func (w *Ledger) noteTurns(in *[]turn.Held, turns ...turn.Held) {
	w.mu.Lock()
	defer w.mu.Unlock()
	*in = append(*in, turns...)
}

// takeClaimedTurn reports whether a store has signed the advance. Its turn may be later than the backup's.
func (w *Ledger) takeClaimedTurn(raw []byte) bool {
	signed, err := turn.Decode(raw)
	if err != nil || signed.Verify() != nil {
		return false
	}
	w.noteTurns(&w.claimedTurns, turn.Held{Key: signed.Key, Turn: signed.To})
	return true
}

// restoredTurns names this restore by its log time, so that each store may skip the turns that it has won since the backup.
// A key may come twice, and its new shard keeps the latest.
func (w *Ledger) restoredTurns() []turn.Held {
	turns := slices.Concat(w.loggedTurns, w.claimedTurns)
	for i := range turns {
		turns[i].Restore = uint64(w.Report.LogTime)
	}
	return turns
}

// unclaimedStores lists those whose latest copies have given no claims. A store takes a turn before it pays, and claims its last with its payments.
func (w *Ledger) unclaimedStores() (stores []StoreReport) {
	claims := latestTurns(w.claimedTurns)
	for _, logged := range latestTurns(w.loggedTurns) {
		claimed, found := claims.Of(logged.Key)
		if order := claimed.Compare(logged.Turn); order < 0 || order == 0 && claimed.Tag != logged.Tag {
			stores = append(stores, StoreReport{logged.Key.String(), found})
		}
	}
	return stores
}

func latestTurns(all []turn.Held) (latest turn.Table) {
	byKey := func(a, b turn.Held) int { return slices.Compare(a.Key[:], b.Key[:]) }
	for _, h := range slices.SortedStableFunc(slices.Values(all), byKey) { // so that each goes at the end
		latest.Keep(h)
	}
	return latest
}
