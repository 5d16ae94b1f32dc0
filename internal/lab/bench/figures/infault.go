package figures

import (
	"fmt"
	"io"
	"time"
)

// FlooderPart is the part of a record that has the payments of a provider which floods. They are not in [Record.All].
const FlooderPart = "flooder"

// InFault is what the cluster settled, in payments a second, during a fault and after it.
type InFault struct {
	SettledPerS float64 `json:"settled_in_fault_per_s"`
	// SettledAfterPerS is over the time from the fault's end until its backlog was gone, if that took a second or more.
	SettledAfterPerS float64 `json:"settled_after_fault_per_s,omitzero"`
}

// A FaultSummary is the figures of one of the faults that hosts made. Its waits and
// elections are those from the second before it began to the second before the next.
type FaultSummary struct {
	Fault
	InFault
	MaxMS     float64 `json:"max_ms"`
	Over2S    int64   `json:"over_2s"`
	Elections int     `json:"elections"` // if the logs were read
}

func (r *Record) inFault(t Trouble) InFault {
	var gone time.Duration
	for second, waits := range r.All {
		if time.Duration(second)*time.Second >= t.Ended && !isSlow(waits) {
			break
		}
		gone = max(gone, waits.LastAnswer)
	}
	figures := InFault{SettledPerS: r.settledPerS(t.Began, t.Ended)}
	if gone >= t.Ended+time.Second {
		figures.SettledAfterPerS = r.settledPerS(t.Ended, gone)
	}
	return figures
}

func (r *Record) settledPerS(from, to time.Duration) float64 {
	var confirmed int64
	for _, step := range window(r.Steps, stepOf(from), stepOf(to)) {
		confirmed += step.Confirmed
	}
	return per(float64(confirmed)/stepLength.Seconds(), int64(stepOf(to)-stepOf(from)))
}

func (r *Record) byFault() (all []FaultSummary) {
	secondBefore := func(f Fault) int { return max(int(f.Began/time.Second)-1, 0) }
	for i, f := range r.Faults {
		from, to := secondBefore(f), len(r.All)
		if i+1 < len(r.Faults) {
			to = secondBefore(r.Faults[i+1])
		}
		waits := window(r.All, from, to).latency()
		s := FaultSummary{Fault: f, InFault: r.inFault(f.Trouble), MaxMS: waits.MaxMS, Over2S: waits.Over2S}
		if r.Leadership != nil {
			s.Elections = countBetween(r.Leadership.Elections, from, to)
		}
		all = append(all, s)
	}
	return all
}

func (f InFault) describe() string {
	text := fmt.Sprintf("settled %.0f/s in the fault", f.SettledPerS)
	if f.SettledAfterPerS > 0 {
		text += fmt.Sprintf(", and %.0f/s until its backlog was gone", f.SettledAfterPerS)
	}
	return text
}

func (s *Summary) printFaults(out io.Writer) {
	if s.InFault != nil {
		fmt.Fprintln(out, s.InFault.describe())
	}
	if flooder, ok := s.Parts[FlooderPart]; ok {
		fmt.Fprintf(out, "the flooder had %d of %d payments confirmed\n", flooder.Payments-flooder.Unanswered, flooder.Payments)
	}
	for _, f := range s.ByFault {
		fmt.Fprintf(out, "%s %s: max %.0f ms, over 2 s %d, elections %d; %s\n", f.Began, f.Name, f.MaxMS, f.Over2S, f.Elections, f.describe())
	}
}
