package server

import (
	"time"

	"kestrel.example/kestrel/internal/base/timing"
)

// Groups return to their preferred sites only in the first turnLength of each turnPeriod. Those that are
// ready then cost payments one pause between them, and its backlog has gone before the next turn.
const turnLength, turnPeriod = 500 * time.Millisecond, timing.GiveUp

// isTurn goes by the time of day. It must not be given one host's, which may have stopped.
func isTurn(wall time.Time) bool { return wall.Sub(wall.Truncate(turnPeriod)) < turnLength }
