package figures

import (
	"time"

	"kestrel.example/kestrel/internal/protocol"
)

// stepLength is the time that one [Step] covers.
const stepLength = 100 * time.Millisecond

// A Step is a tenth of a second of the load, for a [Timeline]. Times run from the start of the load.
type Step struct {
	// Confirmed counts the confirmations that came in it. The rest is about the answered payments that were due in it.
	Confirmed  int64         `json:"confirmed,omitzero"`
	Due        int64         `json:"due,omitzero"`
	Slow       int64         `json:"slow,omitzero"` // those that waited 500 ms or more
	LastAnswer time.Duration `json:"last_answer_ns,omitzero"`
	Longest    Wait          `json:"longest,omitzero"`
}

// A Wait is that of one payment.
type Wait struct {
	Due      time.Duration `json:"due_ns"`
	Answered time.Duration `json:"answered_ns"`
	Site     protocol.Site `json:"site"` // of its provider
}

func (w Wait) length() time.Duration { return w.Answered - w.Due }

func longer(a, b Wait) Wait {
	if b.length() > a.length() {
		return b
	}
	return a
}

// NoteAnswer counts a payment's final answer in the steps.
func (r *Record) NoteAnswer(w Wait, confirmed bool) {
	if confirmed {
		at(&r.Steps, stepOf(w.Answered)).Confirmed++
	}
	one := Step{Due: 1, LastAnswer: w.Answered, Longest: w}
	if w.length() >= calmP99MS*time.Millisecond {
		one.Slow = 1
	}
	at(&r.Steps, stepOf(w.Due)).add(one)
}

func stepOf(t time.Duration) int { return int(max(t, 0) / stepLength) }

func (s *Step) add(other Step) {
	s.Confirmed, s.Due, s.Slow = s.Confirmed+other.Confirmed, s.Due+other.Due, s.Slow+other.Slow
	s.LastAnswer, s.Longest = max(s.LastAnswer, other.LastAnswer), longer(s.Longest, other.Longest)
}

// isSlow reports whether its p99 is that of a backlog.
func (s Step) isSlow() bool { return 100*s.Slow > s.Due }
