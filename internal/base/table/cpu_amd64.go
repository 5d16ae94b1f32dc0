package table

// compare is [comparePortably] in SSE2. It takes the whole probe, because Go
// would copy two fields as one word, and so stall until both had been stored.
//
//go:noescape
func compare(p *probe)
