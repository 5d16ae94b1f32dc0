//go:build long || tooling

package sim

import (
	"testing"

	"kestrel.example/kestrel/internal/lab/fault"
	"kestrel.example/kestrel/internal/protocol/release"
)

// Each kind of undo is reached by over a quarter of all seeds, so this stops after a few.
func TestEntriesThatWereAppliedAheadAreReplaced(t *testing.T) {
	const wanted, mostSeeds = 1, 60
	replaced, saved := 0, 0
	for seed := uint64(0); min(replaced, saved) < wanted; seed++ {
		if seed == mostSeeds {
			t.Fatalf("entries were replaced in %d seeds, and undone for a checkpoint in %d", replaced, saved)
		}
		result := Run(seed, Options{Level: release.Newest, With: []fault.Kind{replacedEntries.kind}})
		if len(result.Violations) > 0 {
			t.Fatalf("seed %d: %v", seed, result.Violations)
		}
		replaced, saved = replaced+min(result.Paths[replacedPath], 1), saved+min(result.Paths[undoneToSavePath], 1)
	}
}
