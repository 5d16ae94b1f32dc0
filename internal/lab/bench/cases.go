package bench

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"kestrel.example/kestrel/internal/lab/bench/figures"
	"kestrel.example/kestrel/internal/lab/fault"
	"kestrel.example/kestrel/internal/protocol"
)

// The bounds on waits.
const (
	oneFaultWait         = 1500 * time.Millisecond
	calmP50MS, calmP99MS = 200, 350
	doubtMS, backlogS    = 10_000, 30
)

// The lengths of runs, in seconds.
const (
	// faultSeconds gives a fault a whole cycle of [fault.Mute]. The load goes on by itself until its end has been seen.
	faultSeconds = 15
	calmSeconds  = 60
	// learningSeconds is how long a cluster with a wrong rating has before it must keep the calm bounds.
	learningSeconds = 10
	// outageSeconds makes an outage of half a minute.
	outageSeconds = 90
)

// A Case is one run, and the bounds that it must keep.
type Case struct {
	Row, Name string
	Seconds   int
	// Adjust makes the case from a calm run at the peak, with capped links.
	Adjust func(*Trial)
	Bounds []Bound
}

// A Trial is a case that is ready to run.
type Trial struct {
	Local
	Phases []figures.Phase
	// TopRate is the payments a second that the capped links can carry.
	TopRate int
}

// A Bound returns a figure beside its limit, and whether it keeps that.
type Bound func(*Trial, *figures.Summary) (text string, kept bool)

// These rows have the cases that need [Trial.TopRate].
const OverloadRow, ScarcityRow = "overload", "scarcity"

// Cases lists every case, row by row.
func Cases() (cases []Case) {
	add := func(row, name string, seconds int, adjust func(*Trial), bounds ...Bound) {
		cases = append(cases, Case{row, name, seconds, adjust, bounds})
	}
	addFaults := func(row, prefix string, kinds []fault.Kind, adjust func(*Trial), bounds ...Bound) {
		for _, kind := range kinds {
			add(row, prefix+string(kind), faultSeconds, func(t *Trial) { t.Fault = kind; adjust(t) }, bounds...)
		}
	}
	asItIs, twoSeconds := func(*Trial) {}, longestWait(figures.Promised)

	add("site", "none", faultSeconds, asItIs, longestWait(oneFaultWait))
	addFaults("site", "", fault.OnOneMachine, asItIs, longestWait(oneFaultWait))
	addFaults("machine", "", fault.OfAMachine, asItIs, longestWait(oneFaultWait), noSoundLeaderEvicted)

	add("calm", "calm-payday", calmSeconds, asItIs, calmWaits, noElection)
	add("calm", "calm-retail", calmSeconds, func(t *Trial) { t.Phases[0].Workload = "retail" }, calmWaits, noElection)
	add("calm", "calm-uncapped", calmSeconds, func(t *Trial) { t.SiteMbit = 0 }, calmWaits, noElection)
	add("lossy", "lossy", calmSeconds, func(t *Trial) { t.WAN = "lossy" }, longestWait(oneFaultWait), noElection)

	addFaults("tenth", "tenth+", fault.OnOneMachine, func(t *Trial) { t.Rating = t.Phases[0].Rate; t.Phases[0].Rate = max(t.Rating/10, 1) }, twoSeconds)
	addFaults("layout", "layout+", fault.OnOneMachine, func(t *Trial) { t.Layout = protocol.Layout{Validators: 2, Coordinators: 3, Shards: 4} }, twoSeconds)
	addFaults("conflict", "conflict+", fault.OnOneMachine, func(t *Trial) { t.Phases[0].Workload = "conflict" }, twoSeconds)

	for _, change := range Changes {
		bound := twoSeconds
		if change == restart {
			bound = longestWait(fault.RobbedWait)
		}
		add("change", change, faultSeconds, func(t *Trial) { t.Change = change }, bound)
		addFaults("change", change+"+", []fault.Kind{fault.TwoSites}, func(t *Trial) { t.Change = change }, twoSeconds)
	}
	addFaults("change", "", []fault.Kind{fault.PartialCut}, asItIs, twoSeconds)

	addRating := func(name string, rating func(rate int) int) {
		add("rating", name, learningSeconds, func(t *Trial) {
			t.Rating, t.Phases = rating(t.Phases[0].Rate), append(t.Phases, t.Phases[0])
			t.Phases[0].Seconds = learningSeconds
		}, calmWaits, noElection)
	}
	addRating("no-rating", func(int) int { return NoRating })
	addRating("high-rating", func(rate int) int { return rate * 10 })
	addRating("low-rating", func(rate int) int { return max(rate/10, 1) })

	add("noise", string(fault.Noisy), 2*faultSeconds, func(t *Trial) { t.Fault = fault.Noisy }, twoSeconds, noElection)
	add("noise", string(fault.BusyHost), 2*faultSeconds, func(t *Trial) { t.Fault = fault.BusyHost }, longestWait(fault.RobbedWait), noElection)
	for _, kind := range []fault.Kind{fault.Burst, fault.OnePort, fault.Outage, fault.LateReturn} {
		seconds := faultSeconds
		if kind == fault.Outage {
			seconds = outageSeconds
		}
		add("recovery", string(kind), seconds, func(t *Trial) { // at 100,000 a second, where the peak is 170,000
			t.Fault, t.SiteMbit, t.Rating = kind, 0, t.Phases[0].Rate
			t.Phases[0].Rate = max(t.Rating*10/17, 1)
		}, recovers)
	}
	addScarcity := func(name string, kind fault.Kind, lasts time.Duration, bounds ...Bound) {
		add(ScarcityRow, name, faultSeconds, func(t *Trial) { t.Fault, t.FaultFor = kind, lasts }, append(bounds, checksOnce)...)
	}
	addScarcity("robbed", fault.Robbed, fault.ScarcityLength, longestWait(fault.RobbedWait))
	addScarcity("robbed-some", fault.RobbedSome, fault.LongScarcityLength, longestWait(fault.RobbedWait))
	addScarcity("robbed-two-sites", fault.RobbedTwoSites, fault.ScarcityLength, twoSeconds)
	addScarcity("long-overload", fault.Overload, fault.LongScarcityLength, keepsItsTopRate, noElection)
	addScarcity("half-cores", fault.HalfCores, fault.ScarcityLength, keepsUp, noElection)
	addScarcity("flood", fault.Flood, fault.ScarcityLength, longestWait(fault.FloodWait), noRefusal)
	add(OverloadRow, OverloadRow, faultSeconds, func(t *Trial) {
		t.Rating = t.Phases[0].Rate
		t.suit(t.Rating)
		t.Coins, t.Phases[0].Rate = 0, 2*t.TopRate
	}, settlesNearItsTop, noElection)
	return cases
}

// ChooseCases returns the cases that have one of some names, or are in a row that has one.
func ChooseCases(names []string) (chosen []Case, _ error) {
	all := Cases()
	for _, name := range names {
		before := len(chosen)
		for _, c := range all {
			if name == c.Row || name == c.Name || name == "all" {
				chosen = append(chosen, c)
			}
		}
		if len(chosen) == before {
			return nil, fmt.Errorf("%q is not a row or a case: use all, or any of these:\n%s", name, ListCases())
		}
	}
	return chosen, nil
}

// ListCases has a line for each row, with the names of its cases.
func ListCases() string {
	var text strings.Builder
	row := ""
	for _, c := range Cases() {
		if c.Row != row {
			row = c.Row
			fmt.Fprintf(&text, "\n  %-9s", row)
		}
		fmt.Fprint(&text, " ", c.Name)
	}
	return text.String()[1:]
}

// Judge describes a case's run in one line, and reports whether it kept its bounds. Every case
// must also give right answers, end its change, and be whole after its fault.
func (c Case) Judge(t *Trial, s *figures.Summary) (line string, kept bool) {
	var texts []string
	kept = true
	note := func(text string, ok bool) {
		if kept = kept && ok; !ok {
			text += " MISSED"
		}
		texts = append(texts, text)
	}
	for _, bound := range c.Bounds {
		note(bound(t, s))
	}
	for _, duty := range []struct {
		name string
		done bool
	}{
		{"right answers", s.WrongAnswers == 0},
		{"balanced audit", s.AuditBalanced},
		{"every payment answered", s.Unanswered == 0 || c.Row == OverloadRow},
		{"whole at the end", s.Recovery == nil || s.WholeAtEnd},
		{"change done", s.Change == nil || s.Done},
	} {
		if !duty.done {
			note(duty.name, false)
		}
	}
	return strings.Join(texts, "; "), kept
}

// longestWait does not count the time for which the machine itself stalled, but shows it.
func longestWait(limit time.Duration) Bound {
	return func(_ *Trial, s *figures.Summary) (string, bool) {
		text := fmt.Sprintf("max %.0f/%d ms", s.MaxMS, limit.Milliseconds())
		if s.MaxUnstalledMS < s.MaxMS {
			text += fmt.Sprintf(" (%.0f without stalls)", s.MaxUnstalledMS)
		}
		return text, s.MaxUnstalledMS <= float64(limit.Milliseconds())
	}
}

// calmWaits judges the last phase.
func calmWaits(_ *Trial, s *figures.Summary) (string, bool) {
	waits := s.Latency
	if len(s.Phases) > 0 {
		waits = s.Phases[len(s.Phases)-1].Latency
	}
	return fmt.Sprintf("p50 %.0f/%d, p99 %.0f/%d ms", waits.P50MS, calmP50MS, waits.P99MS, calmP99MS), waits.P50MS <= calmP50MS && waits.P99MS <= calmP99MS
}

func noElection(_ *Trial, s *figures.Summary) (string, bool) {
	return fmt.Sprintf("elections %d/0", s.Elections), s.Elections == 0
}

func noSoundLeaderEvicted(_ *Trial, s *figures.Summary) (string, bool) {
	return fmt.Sprintf("sound leaders evicted %d/0", s.SoundLeadersEvicted), s.SoundLeadersEvicted == 0
}

func recovers(_ *Trial, s *figures.Summary) (string, bool) {
	return fmt.Sprintf("doubt %.0f/%d ms, backlog %.0f/%d s, relapses %d/0", s.LongestDoubtMS, doubtMS, s.BacklogGoneS, backlogS, s.Relapses),
		s.LongestDoubtMS <= doubtMS && s.BacklogGoneS <= backlogS && s.Relapses == 0
}

// settlesNearItsTop also wants the rest refused, but the load generator cannot see how quickly that was done.
func settlesNearItsTop(t *Trial, s *figures.Summary) (string, bool) {
	least := fault.LeastShare * float64(t.TopRate)
	return fmt.Sprintf("settled %.0f/%.0f a second, %d refusals", s.ConfirmedPerS, least, s.TryAgains), s.ConfirmedPerS >= least && s.TryAgains > 0
}

func keepsItsTopRate(t *Trial, s *figures.Summary) (string, bool) {
	return settlesAtLeast(fault.LeastShare*float64(t.TopRate), s)
}

// keepsUp goes by the load, and so is missed by a machine whose cores cannot carry that.
func keepsUp(t *Trial, s *figures.Summary) (string, bool) {
	return settlesAtLeast(fault.LeastShare*float64(t.Phases[0].Rate), s)
}

func settlesAtLeast(least float64, s *figures.Summary) (string, bool) {
	after := cmp.Or(s.SettledAfterPerS, s.SettledPerS) // if there was no backlog
	return fmt.Sprintf("settled %.0f and then %.0f/%.0f a second", s.SettledPerS, after, least), min(s.SettledPerS, after) >= least
}

func noRefusal(_ *Trial, s *figures.Summary) (string, bool) {
	return fmt.Sprintf("refusals %d/0", s.TryAgains), s.TryAgains == 0
}

func checksOnce(_ *Trial, s *figures.Summary) (string, bool) {
	return fmt.Sprintf("verified %.2f and stamped %.2f/%.2f times", s.Verified, s.Stamped, fault.MostChecks), max(s.Verified, s.Stamped) <= fault.MostChecks
}

// NeedsTopRate reports whether any of the cases does.
func NeedsTopRate(cases []Case) bool {
	return slices.ContainsFunc(cases, func(c Case) bool { return c.Row == OverloadRow || c.Row == ScarcityRow })
}
