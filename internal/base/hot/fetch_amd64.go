package hot

import "unsafe"

// fetch starts to bring addresses into the cache, and does not wait for them.
//
//go:noescape
func fetch(addresses []unsafe.Pointer)
