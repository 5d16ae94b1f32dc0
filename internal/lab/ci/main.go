// Command ci runs the project's checks on all the cores of one machine. Start it with .ci/run.
//
// A step, such as "lint" or "long", is a list of jobs (steps.go). A job is one command, and most run one test.
// Tests are found by their build tags (tests.go). The jobs start longest first (schedule.go), by what they
// cost in an earlier run (costs.go). The size and the load (load.go) of the machine decide how many run at once, and never
// what a test demands, unless the closing summary says so.
package main

import (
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

func main() {
	// This shows where the time goes. It is off because it checks nothing. Use it to choose a step. See journal/ci.md.
	list := flag.Bool("list", false, "print the jobs with their usual costs, and run none")
	// This lets later runs start the longest jobs first. It is off because it writes to the source tree. Use it after adding a slow test. See journal/ci.md.
	record := flag.Bool("record", false, "write down what each job cost, and which seeds caught the planted bugs, to speed up later runs")
	patience := flag.Duration("within", 75*time.Minute, "on a crowded machine run fewer jobs at once, for as long as the run can end within this")
	flag.Usage = func() {
		fmt.Fprintln(os.Stderr, "usage: .ci/run [--list] [--record] [--within TIME] [STEP...] [TEST...]")
		flag.PrintDefaults()
	}
	flag.Parse()
	if err := run(flag.Args(), *list, *record, *patience); err != nil {
		fmt.Fprintln(os.Stderr, "==", err)
		os.Exit(1)
	}
}

func run(words []string, list, record bool, patience time.Duration) error {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	began, m := time.Now(), thisMachine(patience)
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
	p := &planner{machine: m, scratch: scratch, seed: fmt.Sprint(seed.Next()), record: record, bugs: bugs}
	jobs, err := p.choose(words, tests)
	if err != nil {
		return err
	}
	for _, j := range jobs {
		j.expect(known, m)
	}
	if list {
		return printJobs(os.Stdout, jobs)
	}
	fmt.Printf("== %d jobs, with %s=%s, on %d cores\n", len(jobs), seed.Variable, p.seed, len(m.cpus))
	schedule(ctx, m, jobs, func(j *job) { j.run(ctx, m, scratch) }, func(j *job) { printResult(os.Stdout, j, began) })
	failed := printSummary(os.Stdout, jobs, m, p.seed, began)
	if record {
		known.update(jobs, len(words) == 0)
		err = known.write(costsFile)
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
		if slices.Contains(steps, j.step) || len(steps) == 0 && !j.onRequest {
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
