//go:build long || race

package story

import (
	"testing"
)

func TestShuffle(t *testing.T) {
	paths := pathCounter{}
	for seed := *firstShuffle; seed < *firstShuffle+*shuffles; seed++ {
		if problem := runShuffle(seed, paths); problem != "" {
			t.Errorf("seed %d: %s", seed, problem)
		}
	}
	t.Log(paths)
}
