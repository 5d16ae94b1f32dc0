package main

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"kestrel.example/kestrel/internal/lab/planted"
)

func TestAJobOvertakesALargeOneOnlyIfItDoesNotDelayIt(t *testing.T) {
	got := play(t, 16, sized("first", live, 6, 100), sized("large", live, 9, 90), sized("medium", live, 3, 80), sized("late", live, 3, 70), sized("short", live, 3, 20))
	if want := "map[first:0 large:100 late:190 medium:0 short:80]"; fmt.Sprint(got) != want {
		t.Errorf("the jobs began at %v, not at %v", got, want)
	}
}

func TestAJobThatHangsKeepsNoCoresIdle(t *testing.T) {
	hung, small := sized("hung", live, 6, 1000), sized("small", live, 3, 10)
	s := newScheduler(machineOf(16), []*job{hung, sized("large", live, 9, 90), small})
	s.start(hung)
	if s.advance(995 * time.Second); s.next() != nil {
		t.Error("the small job would have delayed the large one")
	}
	if s.advance(1251 * time.Second); s.next() != small {
		t.Error("the small job still waits")
	}
}

func TestSleepersCountInFullOnlyWhileTheyStart(t *testing.T) {
	got := play(t, 4, sized("a", live, 0.25, 300), sized("b", live, 0.25, 200), sized("c", live, 0.25, 100))
	if want := "map[a:0 b:6 c:12]"; fmt.Sprint(got) != want {
		t.Errorf("the jobs began at %v, not at %v", got, want)
	}
}

func TestSimulationsWaitUntilEveryBuildHasBegun(t *testing.T) {
	shared, build, test := sized("shared", computing, 1, 10), sized("build", computing, 1, 5), sized("test", live, 1, 5)
	shared.step, build.step, build.after, test.after = "build", "build", shared, build
	if got := play(t, 2, shared, build, test, sized("sums", computing, 2, 100)); fmt.Sprint(got) != "map[build:10 shared:0 sums:10 test:15]" {
		t.Errorf("the jobs began at %v", got)
	}
}

func TestOneWideSimulationDoesNotHoldUpTheOthers(t *testing.T) {
	got := play(t, 4, sized("wide", computing, 4, 100), sized("a", computing, 1, 30), sized("b", computing, 1, 20), sized("c", computing, 1, 10))
	if want := "map[a:0 b:0 c:20 wide:0]"; fmt.Sprint(got) != want {
		t.Errorf("the jobs began at %v, not at %v", got, want)
	}
}

func TestAReplayGivesComputingJobsOnlyTheCoresThatAreLeft(t *testing.T) {
	f := replay(machineOf(4), []*job{sized("cluster", live, 2, 100), sized("sums", computing, 4, 100), sized("timed", quiet, 4, 50)})
	if got := []time.Duration{f.live, f.computing - f.live, f.all - f.computing}; slices.ContainsFunc([]int{0, 1, 2}, func(i int) bool {
		return (got[i] - []time.Duration{100, 50, 50}[i]*time.Second).Abs() > 2*time.Second
	}) {
		t.Errorf("the phases took %v", got)
	}
}

func TestOnlyWhatFailedIsRunAgain(t *testing.T) {
	const missed = "trap05-refusal-is-a-vote"
	bugs, err := planted.Load(os.DirFS("../../.."))
	if err != nil {
		t.Fatal(err)
	}
	trial := &job{step: "planted", name: "bugs in simulations", output: "other  caught  TestA\n" + missed + "  FAILED  TestB\n"}
	path, long := filepath.Join(t.TempDir(), "failed"), []use{{step: "long"}}
	if err := (failures{"long wallet TestTwo": nil, trial.String(): trial.missedBugs()}).write(path, "7"); err != nil {
		t.Fatal(err)
	}
	p := &planner{machine: machineOf(2), bugs: bugs}
	if p.failed, err = readFailures(path); err != nil {
		t.Fatal(err)
	}
	jobs, err := p.choose(nil, []test{{"wallet", "TestOne", long}, {"wallet", "TestTwo", long}})
	jobs = slices.DeleteFunc(jobs, func(j *job) bool { return j.step == "build" })
	if err != nil || fmt.Sprint(jobs) != "[planted bugs in simulations long wallet TestTwo]" {
		t.Fatalf("got %v, %v", jobs, err)
	}
	if command := jobs[0].command; command[len(command)-1] != missed || command[len(command)-2] != "--remember=false" {
		t.Errorf("it runs %q", command)
	}
}
