//go:build findings

package sim

import (
	"testing"

	"kestrel.example/kestrel/internal/lab/fault"
)

// Seed 1 limits the links, and seed 2 the processors.
func TestTheClusterRecoversFromEachNamedFault(t *testing.T) {
	for _, kind := range fault.Recovery {
		t.Run(string(kind), func(t *testing.T) {
			t.Parallel()
			for seed := uint64(1); seed <= 2; seed++ {
				requirePass(t, Run(seed, Options{Fault: kind, Size: 1, Load: namedLoad}))
			}
		})
	}
}
