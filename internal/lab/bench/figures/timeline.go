package figures

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	"kestrel.example/kestrel/internal/coordinator"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/protocol/health"
	"kestrel.example/kestrel/internal/replica"
)

const (
	// A timeline's backlog is gone once calmSteps in a row are not slow.
	calmSteps = int(2 * time.Second / stepLength)
	// shownSteps is for how many steps a timeline gives the confirmations.
	shownSteps = int(2 * time.Second / stepLength)
)

// Failover says how the leaders and the waits fared in a run whose logs were read.
type Failover struct {
	// SoundLeadersEvicted counts the leaders that were evicted, or stepped down, after a fault
	// began, and that the fault did not strike.
	SoundLeadersEvicted int        `json:"sound_leaders_evicted"`
	Timelines           []Timeline `json:"timelines"`
}

// A Timeline runs from one moment of a run to the next. Those are the start of the load, the start
// of a change, the start of a fault, and its end. Its times are milliseconds from its own moment,
// and are nil for what did not happen.
type Timeline struct {
	From string `json:"from"`
	// DetectedMS is the first sign that a replica doubts its leader, or that a leader is leaving.
	DetectedMS  *int64 `json:"detected_ms,omitempty"`
	CandidateMS *int64 `json:"candidate_ms,omitempty"`
	// These two go by the first new leader of each group that got one.
	FirstLedMS *int64 `json:"first_led_ms,omitempty"`
	LastLedMS  *int64 `json:"last_led_ms,omitempty"`
	// These two go by the first payment that a new leader confirmed, in each coordinator.
	FirstConfirmingMS *int64 `json:"first_confirming_ms,omitempty"`
	LastConfirmingMS  *int64 `json:"last_confirming_ms,omitempty"`
	// BacklogGoneMS is when the first backlog's last payment was answered. A backlog is of the tenths of a
	// second whose payments had a p99 of 500 ms or more, and ends at two seconds that have no such tenth.
	BacklogGoneMS *int64 `json:"backlog_gone_ms,omitempty"`
	// These describe its longest wait. A wait belongs to the timeline in which it reached 500 ms, or else ended.
	LongestDueMS      int64  `json:"longest_due_ms"`
	LongestAnsweredMS int64  `json:"longest_answered_ms"`
	LongestSite       string `json:"longest_site"`
	// ConfirmedPercent is the confirmations in each 100 ms of the first two seconds, as a share of the load.
	ConfirmedPercent []int        `json:"confirmed_percent"`
	Leaders          []LeaderStep `json:"leaders,omitempty"`
}

// A LeaderStep is one step of a change of leader.
type LeaderStep struct {
	MS    int64  `json:"ms"`
	Group string `json:"group"`
	What  string `json:"what"` // one of the words in stepNames
	// Site is the leader's if the step ends a term, and else that of the replica which took the step.
	Site string `json:"site"`
	Why  string `json:"why,omitempty"`
}

// stepNames has the log's messages that are steps of a change of leader.
var stepNames = map[string]string{
	replica.ComplainingMessage: "complains", replica.AskingMessage: "asks",
	replica.EvictingMessage: "evicted", replica.SteppingDownMessage: "resigns", replica.HandingOverMessage: "hands-over",
	replica.StandingMessage: "stands", replica.LeadingMessage: "leads", coordinator.ConfirmingMessage: "confirms",
}

func (r *Record) failover() *Failover {
	type moment struct {
		name string
		at   time.Duration
	}
	f, moments := new(Failover), []moment{{"start", 0}}
	if r.Change != nil && r.Change.BeganS > 0 {
		moments = append(moments, moment{"change", time.Duration(r.Change.BeganS * float64(time.Second))})
	}
	if r.Trouble != nil {
		moments = append(moments, moment{"fault", r.Trouble.Began}, moment{"end", r.Trouble.Ended})
		f.SoundLeadersEvicted = r.soundLeadersEvicted()
	}
	for _, fault := range r.Faults {
		moments = append(moments, moment{fmt.Sprint(fault.Began, " ", fault.Name, " at ", fault.Struck), fault.Began})
		if fault.Ended > fault.Began {
			moments = append(moments, moment{"end", fault.Ended})
		}
	}
	slices.SortStableFunc(moments, func(a, b moment) int { return cmp.Compare(a.at, b.at) })
	moments = append(moments, moment{at: math.MaxInt64})
	for i, m := range moments[:len(moments)-1] {
		t := Timeline{From: m.name}
		t.addLeaders(r, m.at, moments[i+1].at)
		t.addWaits(r, m.at, moments[i+1].at)
		f.Timelines = append(f.Timelines, t)
	}
	return f
}

func (r *Record) soundLeadersEvicted() int {
	ended := map[groupTerm]bool{}
	for _, e := range r.Events {
		deposed := e.Message == replica.EvictingMessage || e.Message == replica.SteppingDownMessage
		if leader, known := r.leaderEndedBy(e); deposed && e.At >= r.Trouble.Began && !(known && slices.Contains(r.Victims, leader)) {
			ended[e.groupTerm()] = true
		}
	}
	return len(ended)
}

// leaderEndedBy returns the leader whose term an event ends. One that won, but never came to lead, is known by its candidacy.
func (r *Record) leaderEndedBy(end Event) (leader protocol.Node, known bool) {
	if end.Message != replica.EvictingMessage {
		return end.Node, true
	}
	for _, message := range []string{replica.LeadingMessage, replica.StandingMessage} {
		if i := slices.IndexFunc(r.Events, func(e Event) bool { return e.Message == message && e.groupTerm() == end.groupTerm() }); i >= 0 {
			return r.Events[i].Node, true
		}
	}
	return leader, false
}

func (t *Timeline) addLeaders(r *Record, from, to time.Duration) {
	first := func(time **int64, ms int64) {
		if *time == nil {
			*time = &ms
		}
	}
	led, confirming := map[protocol.Node]bool{}, map[protocol.Node]bool{}
	for _, e := range r.Events {
		group, ms := e.Node.At(0), (e.At - from).Milliseconds()
		if e.At < from || e.At >= to || e.Message == coordinator.ConfirmingMessage && !led[group] {
			continue
		}
		step := LeaderStep{ms, health.GroupName(group), stepNames[e.Message], "?", e.Why}
		if node, known := r.leaderEndedBy(e); known {
			step.Site = node.Site.String()
		}
		t.Leaders = append(t.Leaders, step)
		first(&t.DetectedMS, ms)
		switch {
		case e.Message == replica.StandingMessage:
			first(&t.CandidateMS, ms)
		case e.Message == replica.LeadingMessage && !led[group]:
			first(&t.FirstLedMS, ms)
			t.LastLedMS, led[group] = &ms, true
		case e.Message == coordinator.ConfirmingMessage && !confirming[group]:
			first(&t.FirstConfirmingMS, ms)
			t.LastConfirmingMS, confirming[group] = &ms, true
		}
	}
}

func (t *Timeline) addWaits(r *Record, from, to time.Duration) {
	var longest Wait
	lastSlow := -1
	for i, step := range r.Steps {
		if when := min(step.Longest.Answered, step.Longest.Due+calmP99MS*time.Millisecond); when < from || when >= to {
			continue
		}
		longest = longer(longest, step.Longest)
		if step.isSlow() && (lastSlow < 0 || i <= lastSlow+calmSteps) {
			gone := (step.LastAnswer - from).Milliseconds()
			if lastSlow = i; t.BacklogGoneMS == nil || gone > *t.BacklogGoneMS {
				t.BacklogGoneMS = &gone
			}
		}
	}
	if longest.length() > 0 {
		t.LongestDueMS, t.LongestAnsweredMS, t.LongestSite = (longest.Due - from).Milliseconds(), (longest.Answered - from).Milliseconds(), longest.Site.String()
	}
	offered := float64(r.rateAt(from)) * stepLength.Seconds()
	for _, step := range window(r.Steps, stepOf(from), stepOf(from)+shownSteps) {
		t.ConfirmedPercent = append(t.ConfirmedPercent, int(math.Round(100*float64(step.Confirmed)/offered)))
	}
}

// rateAt returns the rate of the phase that holds a time, or else of the last.
func (r *Record) rateAt(t time.Duration) (rate int) {
	for _, phase := range r.Phases {
		if rate, t = phase.Rate, t-time.Duration(phase.Seconds)*time.Second; t < 0 {
			break
		}
	}
	return max(rate, 1)
}
