package hot

import "unsafe"

// fetch starts to bring the 64 bytes at an address into the cache, and does not
// wait for them. They need not exist.
//
//go:noescape
func fetch(address unsafe.Pointer)
