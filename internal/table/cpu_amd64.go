package table

import "unsafe"

// fetch starts to bring addresses into the cache, and does not wait for them.
//
//go:noescape
func fetch(addresses []unsafe.Pointer)

// compare is [comparePortably] in SSE2.
//
//go:noescape
func compare(first, second *bucket, tag, tagMask uint32) (tagged, free slots)
