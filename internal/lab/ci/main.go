// Command ci runs the project's checks on all the cores of one machine. Start it with .ci/run.
//
// A step, such as "lint" or "long", is a list of jobs (steps.go). A job is one command, and most run one test.
// Tests are found by their build tags (tests.go), and may be narrowed to what a change touches (scope.go).
// The jobs start longest first (schedule.go), by what they
// cost in an earlier run (costs.go). The size and the load (load.go) of the machine decide how many run at once, and never
// what a test demands, unless the closing summary says so.
package main

import (
	"cmp"
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/signal"
	"slices"
	"strings"
	"syscall"
	"time"

	"kestrel.example/kestrel/internal/lab/planted"
	"kestrel.example/kestrel/internal/lab/seed"
)

type options struct {
	list, record, failed bool
	since                string
	patience, limit      time.Duration
}

func main() {
	var o options
	// This shows where the time goes. It is off because it checks nothing. Use it to choose a step. See journal/ci.md.
	flag.BoolVar(&o.list, "list", false, "print the jobs with their usual costs, and run none")
	// This lets later runs start the longest jobs first. It is off because it writes to the source tree. Use it after adding a slow test. See journal/ci.md.
	flag.BoolVar(&o.record, "record", false, "write down what each job cost, and which seeds caught the planted bugs, to speed up later runs")
	// These three give an answer in minutes, and are off because they leave jobs out. Use --failed after a repair, and the others
	// before a merge, as `.ci/run quick` does. See "Packing the cores" in journal/ci.md.
	flag.BoolVar(&o.failed, "failed", false, "after a repair, run the jobs that failed in the latest whole run, with its seed")
	flag.StringVar(&o.since, "since", "", "run only what the changes since this commit can touch")
	flag.DurationVar(&o.limit, "for", 0, "run the nearest and cheapest jobs first, and start none that would end later than this")
	flag.DurationVar(&o.patience, "within", 75*time.Minute, "on a crowded machine run fewer jobs at once, for as long as the run can end within this")
	flag.Usage = func() {
		fmt.Fprintln(os.Stderr, "usage: .ci/run [FLAG...] [STEP...] [TEST...] [./PACKAGE...]")
		flag.PrintDefaults()
	}
	flag.Parse()
	if err := o.run(flag.Args()); err != nil {
		fmt.Fprintln(os.Stderr, "==", err)
		os.Exit(1)
	}
}

// scope returns the packages to check, and the words that name none.
func (o options) scope(words []string) (s scope, rest []string, err error) {
	isPackage := func(word string) bool { return word == "." || strings.HasPrefix(word, "./") }
	rest = slices.DeleteFunc(slices.Clone(words), isPackage)
	patterns := slices.DeleteFunc(slices.Clone(words), func(word string) bool { return !isPackage(word) })
	if o.since == "" && len(patterns) == 0 {
		return nil, rest, nil
	}
	all, err := readImports()
	switch {
	case err != nil:
		return nil, nil, err
	case o.since == "":
		s, err = all.named(patterns)
		return s, rest, err
	case len(patterns) > 0:
		return nil, nil, errors.New("give either --since or packages")
	}
	files, err := changedSince(o.since)
	return all.touchedBy(files), rest, err
}

func (o options) run(words []string) error {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	began, m := time.Now(), thisMachine(o.patience)
	if m.limit = o.limit; o.limit > 0 {
		m.patience = 0
	}
	scope, words, err := o.scope(words)
	if err != nil {
		return err
	}
	tests, err := findTests(".")
	if err != nil {
		return err
	}
	known, err := readCosts(costsFile)
	if err != nil {
		return err
	}
	bugs, err := planted.Load(os.DirFS("."))
	if err != nil {
		return err
	}
	scratch, err := os.MkdirTemp("", "kestrel-ci-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(scratch)
	p := &planner{machine: m, scratch: scratch, seed: fmt.Sprint(seed.Next()), record: o.record, bugs: bugs, scope: scope}
	if o.failed {
		if p.failed, err = readFailures(failuresFile); err != nil {
			return err
		}
	}
	whole := len(words) == 0 && scope == nil && !o.failed && o.limit == 0
	jobs, err := p.choose(words, tests)
	if err != nil {
		return err
	}
	for _, j := range jobs {
		j.expect(known, m)
	}
	if o.list {
		return printJobs(os.Stdout, m, jobs)
	}
	fmt.Printf("== %d jobs, with %s=%s, on %d cores\n", len(jobs), seed.Variable, p.seed, len(m.cpus))
	for name := range p.failed {
		if !slices.ContainsFunc(jobs, func(j *job) bool { return j.String() == name }) {
			fmt.Printf("NOT RUN: %s, which is not among them\n", name)
		}
	}
	soFar := failures{}
	schedule(ctx, m, jobs, func(j *job) { j.run(ctx, m, scratch) }, func(j *job) {
		printResult(os.Stdout, j, p.seed, began)
		if whole && j.err != nil {
			soFar[j.String()] = j.missedBugs()
			err = errors.Join(err, soFar.write(failuresFile, p.seed))
		}
	})
	failed := printSummary(os.Stdout, jobs, m, p.seed, began)
	if o.record {
		known.update(jobs, whole)
		err = errors.Join(err, known.write(costsFile))
	}
	if failed > 0 {
		return errors.Join(err, fmt.Errorf("%d jobs FAILED, after %.0f s", failed, time.Since(began).Seconds()))
	}
	if err = errors.Join(err, context.Cause(ctx)); err == nil {
		fmt.Printf("== passed in %.0f s\n", time.Since(began).Seconds())
	}
	return err
}

// choose returns the jobs of the steps and tests that some words name, with the builds that they need. No words mean everything.
func (p *planner) choose(words []string, tests []test) (jobs []*job, err error) {
	var steps []string
	for _, word := range words {
		if slices.ContainsFunc(tests, func(t test) bool { return t.name == word }) {
			p.only = append(p.only, word)
		} else {
			steps = append(steps, word)
		}
	}
	var all []string
	for _, j := range p.jobs(tests) {
		if !slices.Contains(all, j.step) {
			all = append(all, j.step)
		}
		if j.reach != untouched && p.failed.include(j) && (slices.Contains(steps, j.step) || len(steps) == 0 && !j.onRequest) {
			if p.yielding && j.lane != computing && !slices.Contains(patientSteps, j.step) {
				j.lacks = cmp.Or(j.lacks, lacksPriority)
			}
			for ; j != nil && !slices.Contains(jobs, j); j = j.after {
				jobs = append(jobs, j)
			}
		}
	}
	for _, step := range steps {
		if !slices.Contains(all, step) {
			return nil, fmt.Errorf("%s is neither a test nor one of these steps: %s", step, strings.Join(all, " "))
		}
	}
	return jobs, nil
}
