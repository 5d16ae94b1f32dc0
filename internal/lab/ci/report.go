package main

import (
	"fmt"
	"io"
	"regexp"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"kestrel.example/kestrel/internal/lab/seed"
)

func printJobs(out io.Writer, m machine, jobs []*job) error {
	table := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "seconds\tcore-seconds\tcores\tlane\tjob")
	for _, j := range m.inOrder(jobs) {
		lane := [...]string{computing: "computing", live: "live", loaded: "loaded", quiet: "quiet"}[j.lane]
		fmt.Fprintf(table, "%.0f\t%.0f\t%.1f\t%s\t%s\n", j.usual.seconds, j.usual.coreSeconds, j.cores, lane, j)
	}
	f := replay(m, jobs)
	fmt.Fprintf(table, "At these costs the live jobs end after %.0f s, the computing ones after %.0f s, and all after %.0f s.\n", f.live.Seconds(), f.computing.Seconds(), f.all.Seconds())
	return table.Flush()
}

// progressLine matches what a job that failed has said of the tests that passed, and of the planted bugs that were caught.
var progressLine = regexp.MustCompile(`(?m)^ *(=== (RUN|PAUSE|CONT)|--- PASS:|[a-z0-9-]+  +caught ) .*\n`)

func printResult(out io.Writer, j *job, seedUsed string, began time.Time) {
	times := fmt.Sprintf("%.0f s, %.0f core-s, at %.0f s", j.spent.seconds, j.spent.coreSeconds, time.Since(began).Seconds())
	if j.err != nil {
		times += fmt.Sprintf(", with %.0f%% of the cores taken", 100*j.load.taken)
	}
	switch {
	case j.err == errNoProgram: // the build has said why
	case j.err != nil:
		fmt.Fprintf(out, "%sFAIL %s (%s): %v\n  to repeat it: %s\n", progressLine.ReplaceAllString(j.output, ""), j, times, j.err, j.again(seedUsed))
	case j.loud:
		fmt.Fprintf(out, "%sok   %s (%s)\n", j.output, j, times)
	default:
		fmt.Fprintf(out, "ok   %s (%s)\n", j, times)
	}
}

// printSummary returns the number of jobs that failed.
func printSummary(out io.Writer, jobs []*job, m machine, seedUsed string, began time.Time) (failed int) {
	fmt.Fprintln(out, "== summary")
	printSteps(out, jobs, m, began)
	if m.vectorUnit {
		fmt.Fprintln(out, "This processor has AVX-512 IFMA, so vector code can run.")
	} else {
		fmt.Fprintf(out, "NOT RUN: the verifiers' kernels for IFMA, since %s. Only their proofs can run here, and every other test used AVX2 or the libraries.\n", m.lacksVectorUnit())
	}
	inBulk := []string{lacksPriority, lacksTime}
	for _, reason := range inBulk {
		bySteps := map[string]int{}
		for _, j := range jobs {
			if j.lacks == reason && j.step != "build" {
				bySteps[j.step]++
			}
		}
		if len(bySteps) > 0 {
			fmt.Fprintf(out, "NOT RUN: so many jobs of each step, since %s: %s\n", reason, strings.TrimPrefix(fmt.Sprint(bySteps), "map"))
		}
	}
	for _, j := range jobs {
		if j.lacks != "" && !slices.Contains(inBulk, j.lacks) {
			fmt.Fprintf(out, "NOT RUN: %s, since %s\n", j, j.lacks)
		}
		for _, match := range skipped.FindAllStringSubmatch(j.output, -1) {
			fmt.Fprintf(out, "NOT RUN: %s %s, which skipped itself\n", j.step, match[1])
		}
	}
	for _, j := range jobs {
		if j.err == nil {
			continue
		}
		failed++
		switch {
		case j.err == errNoProgram:
		case j.step == "build":
			fmt.Fprintf(out, "FAILED: %s\n", j)
		default:
			fmt.Fprintf(out, "FAILED: %s, with %.0f%% of the time stolen\n  %s\n  to repeat it: %s\n", j, 100*j.load.stolen, lastWords(j.output), j.again(seedUsed))
		}
	}
	return failed
}

// again returns a command that repeats what failed in a job.
func (j *job) again(seedUsed string) string {
	if j.step == "build" {
		return strings.Join(j.command, " ")
	}
	words := []string{seed.Variable + "=" + seedUsed, ".ci/run", j.step}
	if _, test, found := strings.Cut(j.name, " "); found && j.judge != nil {
		test, _, _ = strings.Cut(test, "/")
		words = append(words, test)
	} else if missed := j.missedBugs(); missed != nil {
		words = append([]string{words[0], "RAPID_SEED=" + seedUsed, "go run ./cmd/kestrel-lab planted"}, missed...)
	} else if j.step != "planted" {
		for _, match := range failedOne.FindAllStringSubmatch(j.output, -1) {
			words = append(words, match[1])
		}
	}
	return strings.Join(words, " ")
}

// heading matches the lines with which the testing package says whose words follow, or how a test ended.
var heading = regexp.MustCompile(`^ *(===|---) (\w+):? +(\S*)`)

// lastWords returns the end of what the first test to fail said, or else of the whole output, for a reader who has only the end of the log.
func lastWords(output string) string {
	const most = 240
	said, speaker := map[string][]string{}, ""
	words := strings.Fields(output)
	for line := range strings.Lines(output) {
		if match := heading.FindStringSubmatch(line); match == nil {
			said[speaker] = append(said[speaker], strings.Fields(line)...)
		} else if speaker = match[3]; match[2] == "FAIL" && said[speaker] != nil {
			words = said[speaker]
			break
		}
	}
	text := []rune(strings.Join(words, " "))
	return string(text[max(len(text)-most, 0):])
}

func printSteps(out io.Writer, jobs []*job, m machine, began time.Time) {
	ran := slices.DeleteFunc(slices.Clone(jobs), func(j *job) bool { return j.began.IsZero() })
	slices.SortFunc(ran, func(a, b *job) int { return a.began.Compare(b.began) })
	table := tabwriter.NewWriter(out, 0, 0, 2, ' ', tabwriter.AlignRight)
	fmt.Fprintln(table, "step\tjobs\tfailed\tfrom, s\tto, s\tlongest job, s\tcore-seconds\t")
	var total float64
	for i, first := range ran {
		if slices.ContainsFunc(ran[:i], func(j *job) bool { return j.step == first.step }) {
			continue
		}
		var count, failed int
		var to, longest, coreSeconds float64
		for _, j := range ran {
			if j.step != first.step {
				continue
			}
			if count++; j.err != nil {
				failed++
			}
			to, longest, coreSeconds = max(to, j.ended.Sub(began).Seconds()), max(longest, j.spent.seconds), coreSeconds+j.spent.coreSeconds
		}
		total += coreSeconds
		fmt.Fprintf(table, "%s\t%d\t%d\t%.0f\t%.0f\t%.0f\t%.0f\t\n", first.step, count, failed, first.began.Sub(began).Seconds(), to, longest, coreSeconds)
	}
	table.Flush()
	fmt.Fprintf(out, "The jobs took %.0f core-seconds, which is %.0f%% of %d cores.\n", total, 100*total/time.Since(began).Seconds()/float64(len(m.cpus)), len(m.cpus))
}
