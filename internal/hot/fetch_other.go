//go:build !amd64

package hot

import "unsafe"

// fetch brings an address into the cache. Its result keeps the read from being
// optimised away.
//
//go:noinline
func fetch(address unsafe.Pointer) byte { return *(*byte)(address) }
