//go:build long || tooling

package sim

import (
	"testing"

	"kestrel.example/kestrel/internal/protocol/release"
)

func TestStoresTakeTurnsThroughFaultsAndARestore(t *testing.T) {
	t.Parallel()
	paths := Paths{}
	for seed := range uint64(6) {
		result := Run(seed, Options{Level: release.Columns, Restore: seed >= 3})
		requirePass(t, result)
		for path, count := range result.Paths {
			paths[path] += count
		}
	}
	for _, path := range []string{wonTurnPath, lostTurnPath, tookOverPath, restoredTurnPath} {
		if paths[path] == 0 {
			t.Errorf("no run reached %q", path)
		}
	}
}
