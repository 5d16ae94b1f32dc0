package main

import (
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"kestrel.example/kestrel/internal/lab/planted"
)

func TestBugsInVectorCodeArePlantedOnlyWhereItRunsAndTheSummarySaysSo(t *testing.T) {
	bugs, err := planted.Load(os.DirFS("../../.."), "cofactor-is-four", "vector-carry-is-skipped")
	if err != nil {
		t.Fatal(err)
	}
	for _, vectorUnit := range []bool{true, false} {
		p := &planner{machine: machineOf(2), bugs: bugs}
		p.vectorUnit = vectorUnit
		jobs := p.plantedBugs()
		tries := func(bug string) bool {
			return slices.ContainsFunc(jobs, func(j *job) bool { return j.lacks == "" && slices.Contains(j.command, bug) })
		}
		if tries("cofactor-is-four") != vectorUnit || !tries("vector-carry-is-skipped") { // the proofs need no vector unit
			t.Errorf("with a vector unit: %t; the wrong bugs are planted", vectorUnit)
		}
		var out strings.Builder
		failed := printSummary(&out, jobs, p.machine, "1", time.Now())
		for _, line := range []string{"NOT RUN: the verifier", "NOT RUN: planted bugs in vector code, since this processor lacks AVX-512 IFMA"} {
			if failed > 0 || strings.Contains(out.String(), line) == vectorUnit {
				t.Errorf("with a vector unit: %t; the summary is wrong about %q:\n%s", vectorUnit, line, &out)
			}
		}
	}
}
