package main

import (
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"testing/fstest"
	"testing/synctest"
	"time"
)

func TestBuildTagsPutATestInItsSteps(t *testing.T) {
	for _, c := range []struct{ dir, tags, want string }{
		{"wallet", "go1.1", "tests race+detector"},
		{"wallet", "!race", "tests"},
		{"wallet", "long", "long"},
		{"wallet", "long && !race", "long"},
		{"wallet", "long && tooling", "long"},
		{"wallet", "long || race", "long+detector"},
		{"wallet", "long || tooling", "race+detector long"},
		{"wallet", "tooling", "race+detector"},
		{"wallet", "long && timed", "timed"},
		{"wallet", "long && findings", "findings"},
		{"wallet", "privileged", "privileged"},
		{"wallet", "privileged && (long || race)", "privileged+detector"},
		{"wallet", "stalls", "accidents"},
		{"wallet", "stalls && timed", "accidents"},
		{"wallet", "lnog", "no step runs TestIt"},
		{"internal/lab/stalls", "stalls", "stalls"},
		{"internal/lab/chaos", "long || race", "recorded+detector"},
		{"internal/replica", "go1.1", "tests"},
		{"internal/replica", "long || race", "simulated"},
	} {
		root, source := t.TempDir(), "//go:build "+c.tags+"\n\npackage p\nfunc TestMain() {}\nfunc Testbed() {}\nfunc TestIt() {}"
		if err := os.CopyFS(root, fstest.MapFS{c.dir + "/p_test.go": {Data: []byte(source)}}); err != nil {
			t.Fatal(err)
		}
		var got []string
		tests, err := findTests(root)
		if err != nil {
			got = strings.Split(err.Error(), ":")[:1]
		}
		for _, test := range tests {
			for _, u := range test.uses {
				got = append(got, u.step+map[bool]string{true: "+detector"}[u.race])
			}
		}
		if strings.Join(got, " ") != c.want {
			t.Errorf("%q in %s gave %q, not %q", c.tags, c.dir, got, c.want)
		}
	}
}

func machineOf(cores int) machine {
	m := machine{memoryGB: 64, privileged: true}
	for cpu := range cores {
		m.cpus = append(m.cpus, cpu)
	}
	return m
}

func TestNamingATestRunsItAloneAndAMistypedNameIsRefused(t *testing.T) {
	long := []use{{step: "long"}}
	tests := []test{{"wallet", "TestOne", long}, {"wallet", "TestTwo", long}}
	jobs, err := (&planner{machine: machineOf(2)}).choose([]string{"TestTwo"}, tests)
	if jobs = machineOf(2).inOrder(jobs); err != nil || len(jobs) != 3 || jobs[2].String() != "long wallet TestTwo" {
		t.Errorf("got %v, %v: want two builds and the test", jobs, err)
	}
	if jobs, err := (&planner{machine: machineOf(2)}).choose([]string{"TestThree"}, tests); err == nil {
		t.Errorf("a test that does not exist gave %v", jobs)
	}
}

// play runs jobs that take their usual time, and returns the second at which each began.
func play(t *testing.T, cores int, jobs ...*job) map[string]int {
	return playOn(t, machineOf(cores), jobs...)
}

func playOn(t *testing.T, m machine, jobs ...*job) map[string]int {
	starts := map[string]int{}
	synctest.Test(t, func(t *testing.T) {
		began := time.Now()
		schedule(t.Context(), m, jobs, func(j *job) {
			j.began = time.Now()
			time.Sleep(time.Duration(j.usual.seconds) * time.Second)
			if j.name == "broken" {
				j.err = errors.New("it failed")
			}
		}, func(j *job) {
			if !j.began.IsZero() {
				starts[j.name] = int(j.began.Sub(began).Seconds())
			}
		})
	})
	return starts
}

func sized(name string, lane lane, cores, seconds float64) *job {
	return &job{name: name, lane: lane, cores: cores, usual: cost{seconds: seconds, coreSeconds: cores * seconds}}
}

func TestLongJobsStartFirstAndQuietOnesLastOnCoresOfTheirOwn(t *testing.T) {
	one, other := sized("one", quiet, 2, 500), sized("other", quiet, 2, 400)
	got := play(t, 4, sized("short", live, 2, 10), sized("long", live, 2, 100), sized("sums", computing, 4, 150), one, other, sized("third", quiet, 2, 1))
	if want := "map[long:0 one:150 other:150 short:100 sums:0 third:550]"; fmt.Sprint(got) != want {
		t.Errorf("the jobs began at %v, not at %v", got, want)
	}
	if all := slices.Concat(one.cpus, other.cpus); !slices.Equal(all, []int{0, 1, 2, 3}) {
		t.Errorf("two quiet jobs had the cores %v", all)
	}
}

func TestACrowdedMachineRunsFewerJobsAtOnceWhileThereIsTime(t *testing.T) {
	for _, c := range []struct {
		load     load
		patience time.Duration
		want     string
	}{
		{load{}, time.Hour, "map[a:0 b:0 c:100 d:106]"},
		{load{taken: 0.9, stolen: 0.4}, time.Hour, "map[a:0 b:100 c:190 d:270]"},
		{load{taken: 0.9, stolen: 0.4}, 300 * time.Second, "map[a:0 b:100 c:190 d:222]"},
		{load{taken: 0.9, stolen: 0.4}, time.Minute, "map[a:0 b:0 c:100 d:100]"},
	} {
		m := machineOf(16)
		m.load, m.patience = func() load { return c.load }, c.patience
		got := playOn(t, m, sized("a", live, 2, 100), sized("b", live, 2, 90), sized("c", quiet, 2, 80), sized("d", quiet, 2, 70))
		if fmt.Sprint(got) != c.want {
			t.Errorf("with the load %v and %v to end in, the jobs began at %v, not at %v", c.load, c.patience, got, c.want)
		}
	}
}

func TestTheSummaryQuotesAFailure(t *testing.T) {
	const output = `=== RUN   TestIt/a
    a_test.go:12: too slow
=== NAME  TestIt/b
    a_test.go:14: fine
--- FAIL: TestIt (0s)
    --- PASS: TestIt/b (0s)
    --- FAIL: TestIt/a (0s)
FAIL
`
	if got := lastWords(output); got != "a_test.go:12: too slow" {
		t.Errorf("it quotes %q", got)
	}
}

func TestJobsThatDoNotFitInMemoryTogetherRunInTurn(t *testing.T) {
	one, other := sized("one", computing, 1, 20), sized("other", computing, 1, 10)
	one.usual.memoryGB, other.usual.memoryGB = 40, 40
	if got := play(t, 4, one, other); got["other"] != 20 {
		t.Errorf("the jobs began at %v", got)
	}
}

func TestAJobWhoseProgramDoesNotBuildFailsAndTheOthersRun(t *testing.T) {
	build, test := sized("broken", computing, 1, 5), sized("test", live, 1, 5)
	build.step, test.after = "build", build
	jobs := []*job{build, test, sized("other", quiet, 1, 5)}
	if got := play(t, 2, jobs...); fmt.Sprint(got) != "map[broken:0 other:5]" {
		t.Errorf("the jobs began at %v", got)
	}
	if failed := printSummary(io.Discard, jobs, machineOf(2), "1", time.Now()); failed != 2 {
		t.Errorf("%d jobs count as failed", failed)
	}
}

func TestTheSummarySaysWhatDidNotRunAndHowToRepeatAFailure(t *testing.T) {
	var out strings.Builder
	printSummary(&out, []*job{
		{step: "privileged", name: "wallet TestDisk", lacks: machine{}.lacksRoot()},
		{step: "race", name: "client", judge: mustPass, output: "--- SKIP: TestWarm (0s)\n--- FAIL: TestDial (1s)\n", err: errors.New("it failed")},
	}, machineOf(2), "7", time.Now())
	for _, want := range []string{"NOT RUN: privileged wallet TestDisk, since it needs root", "NOT RUN: race TestWarm", "KESTREL_SEED=7 .ci/run race TestDial\n", "IFMA"} {
		if !strings.Contains(out.String(), want) {
			t.Errorf("the summary lacks %q:\n%s", want, &out)
		}
	}
}

func TestOnlyAnAssertionShowsAnOpenBugAndOnlyATestThatRanPasses(t *testing.T) {
	const complaint = "    a_test.go:12: too slow\n--- FAIL: TestIt (0s)\n"
	exit := exec.Command("false").Run()
	for output, c := range map[string]struct {
		exit           error
		passes, isOpen bool
	}{
		"--- PASS: TestIt (0s)\n":                   {nil, true, false},
		"testing: warning: no tests to run\nPASS\n": {nil, false, false},
		complaint:                                   {exit, false, true},
		complaint + "panic: test timed out\n":       {exit, false, false},
		complaint + "    --- SKIP: TestIt/a (0s)\n": {exit, false, false},
		"--- FAIL: TestIt (0s)\n":                   {exit, false, false},
	} {
		if passes, isOpen := mustPass(output, c.exit) == nil, mustFail(output, c.exit) == nil; passes != c.passes || isOpen != c.isOpen {
			t.Errorf("%q passes: %t, and shows an open bug: %t", output, passes, isOpen)
		}
	}
}

func TestRecordedCostsAreReadBack(t *testing.T) {
	path, spent := filepath.Join(t.TempDir(), "costs"), cost{60, 90, 1.5}
	ran := &job{step: "long", name: "wallet TestIt", lane: live, began: time.Now(), spent: spent}
	known := costs{"long wallet TestGone": spent}
	known.update([]*job{ran}, true)
	if err := known.write(path); err != nil {
		t.Fatal(err)
	}
	if read, err := readCosts(path); err != nil || len(read) != 1 || read.of(ran) != spent {
		t.Errorf("got %v, %v", read, err)
	}
}
