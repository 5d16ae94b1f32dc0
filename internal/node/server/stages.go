package server

import (
	"time"

	"kestrel.example/kestrel/internal/protocol/health"
	"kestrel.example/kestrel/internal/protocol/release"
)

// logWaits times a replica's entries. Those that a leader proposes are applied in that order, or else its term ends.
type logWaits struct {
	quorum, apply health.Meter
	proposedAt    []time.Duration // of each entry that waits for a majority
}

func (w *logWaits) proposed(now time.Duration) { w.proposedAt = append(w.proposedAt, now) }

func (w *logWaits) termEnded() { w.proposedAt = nil }

func (w *logWaits) applied(began, ended time.Duration) {
	w.apply.Add(ended, ended-began, 1)
	if len(w.proposedAt) > 0 {
		w.quorum.Add(began, began-w.proposedAt[0], 1)
		w.proposedAt = w.proposedAt[1:]
	}
}

func (w *logWaits) report(now time.Duration) []health.StageWaits {
	quorum := w.quorum.Report(health.Replicating, now)
	for _, at := range w.proposedAt {
		quorum.Open.Add(now-at, 1)
	}
	return []health.StageWaits{quorum, w.apply.Report(health.Applying, now)}
}

func (h hosted) Apply(entry []byte) {
	began := h.server.env.Now()
	h.Machine.Apply(entry)
	h.server.waits.applied(began, h.server.env.Now())
}

// ApplyAhead declines until the node may send a testimony that names its term.
func (h hostedUndoer) ApplyAhead(entry []byte, term uint64) bool {
	began := h.server.env.Now()
	applied := h.server.env.Level() >= release.Columns && h.Undoer.ApplyAhead(entry, term)
	if applied {
		h.server.waits.applied(began, h.server.env.Now())
	}
	return applied
}
