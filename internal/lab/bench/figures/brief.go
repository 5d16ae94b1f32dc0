package figures

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
)

// briefSteps bounds the steps that are printed for one group in one timeline.
const briefSteps = 10

// PrintBrief prints the main figures and the timelines in a few lines.
func (s *Summary) PrintBrief(out io.Writer) {
	fmt.Fprintf(out, "seed %d: %.0f of %.0f/s; p50 %.0f p99 %.0f max %.0f ms; over 2 s %d, unanswered %d, try again %d, wrong %d, balanced %t\n",
		s.Seed, s.ConfirmedPerS, s.OfferedPerS, s.P50MS, s.P99MS, s.MaxMS, s.Over2S, s.Unanswered, s.TryAgains, s.WrongAnswers, s.AuditBalanced)
	if s.Sales != nil {
		fmt.Fprintf(out, "sales: p50 %.0f p99 %.0f max %.0f ms, unanswered %d\n", s.SaleP50MS, s.SaleP99MS, s.SaleMaxMS, s.SalesUnanswered)
	}
	if s.ServerCost != nil {
		fmt.Fprintf(out, "cpu %.1f us, %.0f writes/s, busiest site %.0f B, verified %.2f and stamped %.2f times; %s\n",
			s.CPUMicros, s.WritesPerS, s.BusiestSiteBytes, s.Verified, s.Stamped, s.DescribeHost())
	}
	s.printFaults(out)
	if s.Failover == nil {
		return
	}
	fmt.Fprintf(out, "elections %d, evictions %d, of sound leaders %d", s.Elections, s.Evictions, s.SoundLeadersEvicted)
	if s.Recovery != nil {
		fmt.Fprintf(out, "; struck %s, whole %t after %.1f s", cmp.Or(s.Struck, "no node"), s.WholeAtEnd, s.WholeAfterS)
	}
	if s.Change != nil {
		fmt.Fprintf(out, "; change done %t in %.1f s", s.Done, s.TookS)
		if s.BackupBehindS > 0 {
			fmt.Fprintf(out, ", and at most %.1f s behind", s.BackupBehindS)
		}
	}
	fmt.Fprintln(out)
	s.Failover.Print(out)
}

// DescribeHost says what, beside the cluster, may have shaped a local run's figures.
func (s *Summary) DescribeHost() string {
	return fmt.Sprintf("IFMA %t, steal %.1f cores (worst second %.1f), stall %.0f ms", s.IFMA, s.StealCores, s.WorstStealCores, s.Generator.MachineStallMS)
}

// Print prints the timelines. Each reason is printed once, at the end, and the steps give its number.
func (f *Failover) Print(out io.Writer) {
	var reasons []string
	for _, t := range f.Timelines {
		fmt.Fprintf(out, "%s:%s%s%s%s%s longest %d (%d..%d at %s)\n", t.From,
			times("detected", t.DetectedMS), times("candidate", t.CandidateMS), times("led", t.FirstLedMS, t.LastLedMS),
			times("confirming", t.FirstConfirmingMS, t.LastConfirmingMS), times("backlog gone", t.BacklogGoneMS),
			t.LongestAnsweredMS-t.LongestDueMS, t.LongestDueMS, t.LongestAnsweredMS, t.LongestSite)
		if t.BacklogGoneMS != nil {
			fmt.Fprintf(out, " %%/100ms %s\n", strings.Trim(fmt.Sprint(t.ConfirmedPercent), "[]"))
		}
		groups := map[string][]string{}
		for _, step := range t.Leaders {
			text := fmt.Sprint(step.MS, " ", step.Site, " ", step.What)
			if step.Why != "" {
				if !slices.Contains(reasons, step.Why) {
					reasons = append(reasons, step.Why)
				}
				text += fmt.Sprint("#", slices.Index(reasons, step.Why)+1)
			}
			groups[step.Group] = append(groups[step.Group], text)
		}
		for _, group := range slices.Sorted(maps.Keys(groups)) {
			steps := groups[group]
			if more := len(steps) - briefSteps; more > 0 {
				steps = append(steps[:briefSteps], fmt.Sprint(more, " more"))
			}
			fmt.Fprintf(out, " %s: %s\n", group, strings.Join(steps, ", "))
		}
	}
	for i, why := range reasons {
		fmt.Fprintf(out, "#%d %s\n", i+1, why)
	}
}

// times gives a name and its one or two times, or nothing if it has none.
func times(name string, ms ...*int64) string {
	first, last := ms[0], ms[len(ms)-1]
	switch {
	case first == nil:
		return ""
	case *first == *last:
		return fmt.Sprintf(" %s %d,", name, *first)
	}
	return fmt.Sprintf(" %s %d..%d,", name, *first, *last)
}
