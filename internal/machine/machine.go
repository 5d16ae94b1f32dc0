// Package machine is what the coordinator and the shard have in common: each is
// a state machine that takes inputs and returns [Effects]. It starts no
// goroutine, reads no clock and opens no socket.
package machine

import (
	"math"
	"time"

	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/storage"
)

// Never is later than any moment.
const Never = time.Duration(math.MaxInt64)

// A Clock is what a machine knows of time.
type Clock struct {
	Now time.Duration // never goes back
	// Agreed is the latest Unix second that three replicas' clocks have reached.
	// It is zero if that is not known.
	Agreed int64
}

// Effects is what a machine wants done.
type Effects struct {
	Propose [][]byte // to the group's log, in this order
	Send    []Envelope
	Work    []Work
	Refetch []storage.Blob // found damaged
	Save    bool           // a checkpoint would free memory
	Broken  error          // the process must stop
	Wake    time.Duration  // when to step again if nothing else happens
}

// An Envelope is a message and its address.
type Envelope struct {
	To      protocol.Node
	Message protocol.Message
}

// Work is a slow job. Run must not touch the machine; Done may.
type Work struct{ Run, Done func() }

// Post adds a message to those to be sent.
func (e *Effects) Post(to protocol.Node, m protocol.Message) {
	e.Send = append(e.Send, Envelope{to, m})
}

// Take returns the effects so far, and starts afresh.
func (e *Effects) Take(wake time.Duration) Effects {
	taken := *e
	taken.Wake, *e = wake, Effects{}
	return taken
}

// A Pace lets something happen at once after a quiet spell, and under load once
// in an interval, so that work gathers into batches only when there is enough.
type Pace struct{ next time.Duration }

// Due reports whether it is time, and if so starts another interval.
func (p *Pace) Due(now, interval time.Duration) bool {
	if now < p.next {
		return false
	}
	p.next = now + interval
	return true
}

// Next returns the first moment at which Due will be true.
func (p *Pace) Next() time.Duration { return p.next }

// longestBeat bounds what [Beat] adds to a payment's wait.
const longestBeat = 25 * time.Millisecond

// Beat returns an interval that lengthens by each for every one of n. Where n
// counts peers, it keeps messages from growing as the square of the cluster.
// Where it counts work in hand, it trades a little waiting for CPU when that is scarce.
func Beat(least time.Duration, n int, each time.Duration) time.Duration {
	return max(least, min(time.Duration(n)*each, longestBeat))
}
