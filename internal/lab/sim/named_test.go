//go:build long

package sim

import (
	"testing"

	"kestrel.example/kestrel/internal/lab/fault"
)

func TestTheClusterRecoversFromEachNamedFault(t *testing.T) {
	for _, kind := range fault.Recovery {
		t.Run(string(kind), func(t *testing.T) {
			t.Parallel()
			load := namedLoad
			if kind == fault.Noisy || kind == fault.OnePort {
				load = peakLoad
			}
			for seed := uint64(1); seed <= 2; seed++ {
				requirePass(t, Run(seed, Options{Fault: kind, Size: 1, Load: load}))
			}
		})
	}
}
