package env

import (
	"time"

	"kestrel.example/kestrel/internal/protocol"
)

// IsNewWork reports whether a frame brings payments, and so waits in a line of its own; see [Turns].
func IsNewWork(frame []byte) bool { return protocol.KindOf(frame) == protocol.KindSubmit }

// Turns shares a busy node's time between new work and all else, such as its log, its heartbeats and its votes.
// While both wait, new work gets a third. With more, a burst would make a sound leader late merely by arriving.
// With none, a leader whose processor is too slow for the usual load would look well to its followers.
type Turns struct {
	newWorkAt time.Duration
}

// NewWorkIsNext reports whether new work, if any waits, goes before whatever else does.
func (t *Turns) NewWorkIsNext(now time.Duration, othersWait bool) bool {
	return !othersWait || now >= t.newWorkAt
}

// TookNewWork notes when the work on one such frame began and ended.
func (t *Turns) TookNewWork(began, ended time.Duration) { t.newWorkAt = ended + 2*(ended-began) }
