package env

import (
	"time"

	"kestrel.example/kestrel/internal/protocol"
)

// A Line is one of the queues in which events wait for a busy node.
type Line uint8

// The lines, the most urgent first. Work that finishes payments goes before work that starts them or asks about them,
// since the second can only grow while the first waits.
const (
	RaftLine    Line = iota // heartbeats, votes, entries, acknowledgements, and writes that have finished
	OtherLine               // orders, votes, testimonies, answers and all else
	NewWorkLine             // payments, and questions about them and about coins
	Lines       = 3
)

// LineOf returns the line in which a frame waits.
func LineOf(frame []byte) Line {
	switch protocol.KindOf(frame) {
	case protocol.KindRaftUrgent, protocol.KindRaftLog:
		return RaftLine
	case protocol.KindSubmit, protocol.KindAsk, protocol.KindLookup:
		return NewWorkLine
	}
	return OtherLine
}

// PaymentBytes returns what a frame adds to [Env.Crowded].
func PaymentBytes(frame []byte) int {
	if protocol.KindOf(frame) != protocol.KindSubmit {
		return 0
	}
	return len(frame)
}

// Turns shares a busy node's time among its lines. While a more urgent line waits, a line gets at most a third.
// So a heartbeat waits for one event of each other line, however long those are, and yet none of them is starved.
type Turns struct {
	dueAt [Lines]time.Duration
}

// Next returns the line whose turn it is, given which have something waiting. At least one must.
func (t *Turns) Next(now time.Duration, waits func(Line) bool) (next Line) {
	for line := NewWorkLine; line < Lines; line-- {
		if !waits(line) {
			continue
		}
		if next = line; now >= t.dueAt[line] {
			break
		}
	}
	return next
}

// Took notes when the work on one event began and ended. Raft's line is then next, unless that work took no time.
func (t *Turns) Took(line Line, began, ended time.Duration) {
	t.dueAt[line] = ended + 2*(ended-began)
}
