package server

import (
	"time"

	"kestrel.example/kestrel/internal/base/timing"
)

// Groups return to their preferred sites only in the first turnLength of each turnPeriod. Those that are
// ready then cost payments one pause between them, and its backlog has gone before the next turn.
const turnLength, turnPeriod = 500 * time.Millisecond, timing.GiveUp

// Spread groups are many, become ready one by one, and gain only room by returning. So those that have work share one turn in spreadPeriod.
const spreadPeriod = 20 * turnPeriod

func (s *Server) hasTurn(wall time.Time) bool {
	return isTurn(wall) && (!s.replica.Spread() || wall.Sub(wall.Truncate(spreadPeriod)) < turnLength || s.askingSites() == 0)
}

// isTurn goes by the time of day. It must not be given one host's, which may have stopped.
func isTurn(wall time.Time) bool { return wall.Sub(wall.Truncate(turnPeriod)) < turnLength }
