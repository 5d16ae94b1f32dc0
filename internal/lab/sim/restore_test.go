//go:build long

package sim

import (
	"testing"

	"kestrel.example/kestrel/internal/lab/seed"
	restoring "kestrel.example/kestrel/internal/ops/restore"
	"kestrel.example/kestrel/internal/protocol/release"
)

func TestADisasterAmidFaultsIsRestored(t *testing.T) {
	first, paths := seed.Next(), Paths{}
	for seed := first; seed < first+40; seed++ {
		result := Run(seed, Options{Restore: true})
		if len(result.Violations) > 0 {
			t.Fatalf("kestrel-lab sim --restore --seed %d: %q", seed, result.Violations)
		}
		for path, count := range result.Paths {
			paths[path] += count
		}
	}
	if paths["a complete log"] == 0 || paths["a claim: "+string(restoring.Redone)] == 0 {
		t.Errorf("no log was complete, or no claim was redone: %v", paths)
	}
}

// A restore keeps the level, so only a cluster that has the newest is restored at it.
func TestADisasterAtTheNewestLevelIsRestored(t *testing.T) {
	first := seed.Next()
	for seed := first; seed < first+40; seed++ {
		if result := Run(seed, Options{Restore: true, Level: release.Newest}); len(result.Violations) > 0 {
			t.Fatalf("kestrel-lab sim --restore --level %d --seed %d: %q", release.Newest, seed, result.Violations)
		}
	}
}
