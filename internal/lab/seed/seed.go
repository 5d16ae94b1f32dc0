// Package seed gives a randomized test its seed.
package seed

import (
	"fmt"
	"math/rand/v2"
	"os"
	"strconv"
)

// Variable is the environment variable that fixes the seed. CI sets it from the hash of
// the tree, so that each change meets new seeds, and yet a failure can be repeated.
const Variable = "KESTREL_SEED"

// Next returns the value of [Variable], or else a fresh seed that is exact in any reader of JSON.
func Next() uint64 {
	text := os.Getenv(Variable)
	if text == "" {
		return rand.Uint64N(1 << 48)
	}
	seed, err := strconv.ParseUint(text, 10, 64)
	if err != nil {
		panic(fmt.Sprintf("%s is %q: set it to a whole number, or unset it", Variable, text))
	}
	return seed
}
