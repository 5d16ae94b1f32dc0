package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"syscall"
	"time"

	"kestrel.example/kestrel/internal/lab/cputime"
)

// A job is one command.
type job struct {
	step, name string
	command    []string
	dir        string                                // in which it runs, from the root of the repository
	after      *job                                  // the build that it needs
	judge      func(output string, exit error) error // if nil, the command must succeed
	lacks      string                                // why this machine cannot run it
	onRequest  bool                                  // it runs only if its step is named
	loud       bool                                  // its output is printed even if it passes
	yields     bool                                  // it is live, but mostly computes, and so gives way to the clusters
	reach      reach
	share      float64 // of its usual work that it does in this run, if not all
	lane       lane
	cores      float64 // that it counts for in its lane
	usual      cost

	cpus         []int // that it has to itself, in the quiet lane
	began, ended time.Time
	spent        cost
	load         load // of the whole machine, while it ran
	output       string
	err          error
}

func (j *job) String() string { return j.step + " " + j.name }

func (j *job) run(ctx context.Context, m machine, scratch string) {
	j.began = time.Now()
	before := cputime.Read()
	j.err = j.execute(ctx, append(m.wrapper(j), j.command...), scratch)
	j.ended, j.load = time.Now(), loadOf(cputime.Read().Since(before))
	j.spent.seconds = j.ended.Sub(j.began).Seconds()
	if j.judge != nil {
		j.err = j.judge(j.output, j.err)
	}
}

// execute sends the output to a file, since a pipe would stay open for as long as any process that the command left behind.
func (j *job) execute(ctx context.Context, command []string, scratch string) error {
	log, err := os.CreateTemp(scratch, "output")
	if err != nil {
		return err
	}
	defer log.Close()
	cmd := exec.CommandContext(ctx, command[0], command[1:]...)
	cmd.Dir, cmd.Stdout, cmd.Stderr = j.dir, log, log
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	cmd.Cancel = func() error { return syscall.Kill(-cmd.Process.Pid, syscall.SIGTERM) }
	exit := cmd.Run()
	if state := cmd.ProcessState; state != nil {
		j.spent.coreSeconds, j.spent.memoryGB = (state.UserTime() + state.SystemTime()).Seconds(), peakMemoryGB(state)
	}
	output, err := os.ReadFile(log.Name())
	j.output = string(output)
	return errors.Join(exit, err)
}

var (
	panicked  = regexp.MustCompile(`(?m)(^| )(panic|fatal error): `)
	assertion = regexp.MustCompile(`(?m)^ +\w+\.go:\d+`)
	passedOne = regexp.MustCompile(`--- (PASS|SKIP): `)
	failedOne = regexp.MustCompile(`(?m)^--- FAIL: (\w+)`)
	skipped   = regexp.MustCompile(`--- SKIP: (\S+)`)
)

func mustPass(output string, exit error) error {
	if exit == nil && (!passedOne.MatchString(output) || strings.Contains(output, "no tests to run")) {
		return errors.New("it ran no test")
	}
	return exit
}

// mustFail judges a test that shows an open bug. It must end in good order, after it has complained.
func mustFail(output string, exit error) error {
	status, _ := errors.AsType[*exec.ExitError](exit)
	var wrong string
	switch {
	case panicked.MatchString(output):
		wrong = "it panicked or ran out of time"
	case skipped.MatchString(output):
		wrong = "it was skipped"
	case exit == nil:
		wrong = "it passed: if its bug is mended, take the tag off"
	case status == nil || status.ExitCode() != 1, !failedOne.MatchString(output), !assertion.MatchString(output):
		wrong = "it ended without an assertion of its own"
	default:
		return nil
	}
	return fmt.Errorf("it should show an open bug, but %s", wrong)
}
