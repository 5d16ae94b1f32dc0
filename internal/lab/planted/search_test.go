package planted

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestASearchEndsSoonAfterItHasEnoughAndAtAnError(t *testing.T) {
	var seeds []uint64
	for seed := range uint64(1000) {
		seeds = append(seeds, seed+1)
	}
	for _, c := range []struct {
		every, broken, mostRuns uint64
		want                    []uint64
	}{
		{1, 0, 3, []uint64{1, 2, 3}},
		{100, 0, 335, []uint64{100, 200, 300}},
		{400, 0, 1000, []uint64{400, 800}},
		{100, 100, 115, nil},
	} {
		synctest.Test(t, func(t *testing.T) {
			var runs atomic.Uint64
			found, err := search(t.Context(), seeds, 3, func(_ context.Context, seed uint64) (bool, error) {
				runs.Add(1)
				if time.Sleep(time.Second + time.Duration(seed)); seed == c.broken {
					return true, errHung
				}
				return seed%c.every == 0, nil
			})
			if !slices.Equal(found, c.want) || errors.Is(err, errHung) != (c.broken > 0) || runs.Load() > c.mostRuns {
				t.Errorf("%+v gave %v and %v, in %d runs", c, found, err, runs.Load())
			}
		})
	}
}
