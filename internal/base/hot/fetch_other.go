//go:build !amd64

package hot

import "unsafe"

// fetch brings addresses into the cache. Its loop is so short that the reads
// overlap, and its result keeps them from being optimised away.
//
//go:noinline
func fetch(addresses []unsafe.Pointer) (sum byte) {
	for _, address := range addresses {
		sum += *(*byte)(address)
	}
	return sum
}
