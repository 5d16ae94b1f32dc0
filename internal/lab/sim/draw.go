package sim

import (
	"math"
	"math/rand/v2"
)

func pick[T any](r *rand.Rand, from ...T) T { return from[r.IntN(len(from))] }

// shuffled returns a copy of items in random order.
func shuffled[T any](r *rand.Rand, items []T) []T {
	out := make([]T, len(items))
	for i, j := range r.Perm(len(items)) {
		out[i] = items[j]
	}
	return out
}

// spread draws from [least, most] so that every order of magnitude is as likely.
func spread[T ~int | ~int64](r *rand.Rand, least, most T) T {
	return min(most, T(float64(least)*math.Pow(float64(most+1)/float64(least), r.Float64())))
}

// drawMix returns a list to pick from, in which each option occurs a few times
// or not at all. Leaving options out finds bugs that their presence would hide,
// as frequent restarts hide a leak.
func drawMix[T any](r *rand.Rand, options ...T) []T {
	mix := []T{pick(r, options...)}
	for _, option := range options {
		for range pick(r, 0, 0, 1, 1, 3) {
			mix = append(mix, option)
		}
	}
	return mix
}
