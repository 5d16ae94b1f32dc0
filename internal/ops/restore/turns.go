package restore

import (
	"slices"

	"kestrel.example/kestrel/internal/provider/turn"
)

// noteTurns takes turns that stores have had. A key may come several times, and its new shard keeps the latest.
func (w *Ledger) noteTurns(turns []turn.Held) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.turns = append(w.turns, turns...)
}

// takeClaimedTurn reports whether a store has signed the advance. Its turn may be later than the backup's.
func (w *Ledger) takeClaimedTurn(raw []byte) bool {
	signed, err := turn.Decode(raw)
	if err != nil || signed.Verify() != nil {
		return false
	}
	w.noteTurns([]turn.Held{{Key: signed.Key, Turn: signed.To}})
	return true
}

// restoredTurns names this restore by its log time, so that each store may skip the turns that it has won since the backup.
func (w *Ledger) restoredTurns() []turn.Held {
	turns := slices.Clone(w.turns)
	for i := range turns {
		turns[i].Restore = uint64(w.Report.LogTime)
	}
	return turns
}
