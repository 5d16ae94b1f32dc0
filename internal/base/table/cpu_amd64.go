package table

import "unsafe"

// fetch starts to bring addresses into the cache, and does not wait for them.
//
//go:noescape
func fetch(addresses []unsafe.Pointer)

// compare is [comparePortably] in SSE2. It takes the whole probe, because Go
// would copy two fields as one word, and so stall until both had been stored.
//
//go:noescape
func compare(p *probe)
