package hot

import "unsafe"

// fetch starts to bring two addresses into the cache, and does not wait for them.
//
//go:noescape
func fetch(first, second unsafe.Pointer)
