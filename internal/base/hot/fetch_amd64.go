package hot

import "unsafe"

// Fetch starts to bring two addresses into the cache, and does not wait for them.
//
//go:noescape
func Fetch(first, second unsafe.Pointer)
