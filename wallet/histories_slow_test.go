//go:build long || tooling

package wallet_test

import (
	"maps"
	"testing"
)

// Each history is fixed by its seed. Run one with -run 'TestRandomHistories$/^17$' -v to see its steps.
func TestRandomHistories(t *testing.T) { runHistories(t, 0, 32) }

func TestAHistoryIsFixedByItsSeed(t *testing.T) {
	for seed := range uint64(4) {
		if !maps.Equal(runHistory(t, seed), runHistory(t, seed)) {
			t.Errorf("two runs of seed %d left different coins", seed)
		}
	}
}
