//go:build long

package sim

import (
	"slices"
	"testing"
)

func TestTheIssuerChangesAmidFaultsAndEveryProofIsTrue(t *testing.T) {
	const leastSeeds, mostSeeds = 6, 60
	missed := []string{successionPath, heirMintsPath, proofPath, recoveredPath}
	for n := uint64(0); n < leastSeeds || len(missed) > 0; n++ {
		if n == mostSeeds {
			t.Fatalf("no seed has reached %q", missed)
		}
		result := Run(1+n*successionsEvery, Options{})
		requirePass(t, result)
		missed = slices.DeleteFunc(missed, func(path string) bool { return result.Paths[path] > 0 })
	}
}
