package main

import (
	"fmt"
	"os"
	"slices"
	"testing"
	"time"

	"kestrel.example/kestrel/internal/lab/planted"
)

var someImports = imports{".": {"."}, "a": {"a"}, "a/b": {"a/b", "a"}, "ab": {"ab"}}

func TestAChangeTouchesItsPackageAndThoseThatImportIt(t *testing.T) {
	for file, want := range map[string][]reach{
		"a/a.go":         {near, far, untouched},
		"a/a_test.go":    {near, untouched, untouched},
		"a/b/testdata/x": {untouched, near, untouched},
		"docs/page.md":   {untouched, untouched, untouched},
		"go.mod":         {far, far, far},
	} {
		s := someImports.touchedBy([]string{file})
		if got := []reach{s.of("a"), s.of("a/b"), s.of("ab")}; !slices.Equal(got, want) {
			t.Errorf("%s gave %v, not %v", file, got, want)
		}
	}
}

func TestPackagesAreNamedAsTheGoCommandNamesThem(t *testing.T) {
	for pattern, want := range map[string]int{"./a": 1, "./a/...": 2, "./...": 4, "./c": 0} {
		if s, err := someImports.named([]string{pattern}); len(s) != want || (err != nil) != (want == 0) {
			t.Errorf("%s gave %v, %v", pattern, s, err)
		}
	}
}

func TestOnlyTheBugsOfAScopeArePlanted(t *testing.T) {
	bugs, err := planted.Load(os.DirFS("../../.."), "cofactor-is-four", "trap05-refusal-is-a-vote")
	if err != nil {
		t.Fatal(err)
	}
	p := &planner{machine: machineOf(2), bugs: bugs, scope: scope{bugs[1].Paths()[1]: near}}
	jobs, err := p.choose([]string{"planted"}, nil)
	jobs = slices.DeleteFunc(jobs, func(j *job) bool { return j.step == "build" })
	if err != nil || len(jobs) != 1 || !slices.Contains(jobs[0].command, bugs[1].Name) {
		t.Errorf("got %v, %v", jobs, err)
	}
}

func TestALimitedRunTakesTheNearJobsAndThenTheCheapOnes(t *testing.T) {
	m, dear, cheap := machineOf(1), sized("dear", computing, 1, 30), sized("cheap", computing, 1, 10)
	m.limit, dear.reach, cheap.reach = time.Minute, far, far
	if got := playOn(t, m, dear, cheap, sized("near", computing, 1, 40)); fmt.Sprint(got) != "map[cheap:40 near:0]" || dear.lacks != lacksTime {
		t.Errorf("the jobs began at %v", got)
	}
}
