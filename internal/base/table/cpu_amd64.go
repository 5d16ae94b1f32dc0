package table

// compare is [comparePortably] in SSE2. It takes the whole probe, because Go
// would copy two fields as one word, and so stall until both had been stored.
//
//go:noescape
func compare(p *probe)

// aimQuickly does what [search.aim] does for each of the first searches, and starts to fetch their buckets.
// It returns how many those are. It stops at a part with no index, and at a page that the pool lacks.
//
//go:noescape
func aimQuickly(searches []search, regions [][]page) int

// compareAll compares each search's tags, and sets its position to that in the first slot that has its tag. It reports whether any has.
//
//go:noescape
func compareAll(searches []search) bool
