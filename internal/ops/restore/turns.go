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

// restoredTurns names this restore by its log time, so that each store may skip the turns that it has won since the backup.
func (w *Ledger) restoredTurns() []turn.Held {
	turns := slices.Clone(w.turns)
	for i := range turns {
		turns[i].Restore = uint64(w.Report.LogTime)
	}
	return turns
}
