//go:build !amd64

package hot

import "unsafe"

// Fetch brings two addresses into the cache. Its result keeps the reads from being
// optimised away.
//
//go:noinline
func Fetch(first, second unsafe.Pointer) byte { return *(*byte)(first) + *(*byte)(second) }
