package coordinator

import (
	"time"

	"kestrel.example/kestrel/internal/machine"
)

// trial names a rule to run in place of the usual one, so that the two can be
// measured side by side. It is set when linking:
//
//	go build -ldflags "-X kestrel.example/kestrel/internal/coordinator.trial=two-rounds" ./cmd/kestrel-lab
var trial string

// twoRounds treats a confirmation as a choice like any other: neither the
// provider nor a shard hears of it until its Decide is in the log.
func twoRounds() bool { return trial == "two-rounds" }

// By size, a batch leaves when it has fullBatch payments, or has lingered.
const (
	fullBatch = 512
	linger    = 20 * time.Millisecond
)

// flushDue reports whether the work in hand should leave now, or else when to ask again.
func (l *leader) flushDue() (bool, time.Duration) {
	switch trial {
	case "one-in-flight":
		return l.proposed-l.committed < 1, machine.Never
	case "four-in-flight":
		return l.proposed-l.committed < 4, machine.Never
	case "by-size":
		if l.lingerUntil == 0 {
			l.lingerUntil = l.now + linger
		}
		if len(l.queue) < fullBatch && l.now < l.lingerUntil {
			return false, l.lingerUntil
		}
		l.lingerUntil = 0
		return true, machine.Never
	}
	due := l.pace.Due(l.now, l.Limits.Pace)
	return due, l.pace.Next()
}

// lastTurn is the rest of the rival with the highest tag there can be.
const lastTurn = 320 * time.Millisecond

// restFor returns how long a payment that found a hash busy is held back.
func restFor(f *flight, usual time.Duration) time.Duration {
	switch trial {
	case "at-once":
		return 0
	case "by-tag": // rivals come back in the same order every time
		return lastTurn * time.Duration(f.swap.Tag[15]) / 256
	}
	return usual
}
