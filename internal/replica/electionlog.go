package replica

import (
	"log/slog"

	"kestrel.example/kestrel/internal/replica/leadership"
	"kestrel.example/kestrel/internal/replica/peers"
)

// An electionLog logs a replica's part in an election. A replica that is cut off asks for
// pre-votes for as long as that lasts, so only its first request is logged.
type electionLog struct {
	asked     bool   // since it last had a leader
	stoodIn   uint64 // a term
	complaint uint64
}

func (l *electionLog) ask(log *slog.Logger, term uint64) {
	if !l.asked {
		l.asked = true
		log.Info(AskingMessage, "term", term)
	}
}

func (l *electionLog) observe(log *slog.Logger, own *peers.Heartbeat, state *leadership.State) {
	l.asked = l.asked && !state.HasLeader()
	if own.Complaint != 0 && own.Complaint != l.complaint { // once for each term, or a leader that is barely late would fill the log
		l.complaint = own.Complaint
		log.Info(ComplainingMessage, "term", own.Complaint)
	}
	if own.Stands && own.Term != l.stoodIn {
		l.stoodIn = own.Term
		log.Info(StandingMessage, "term", own.Term)
	}
}
