package table

import "golang.org/x/sys/cpu"

var hasAVX2 = cpu.X86.HasAVX2 && cpu.X86.HasPOPCNT

func compare(searches []search) (even bool) {
	if hasAVX2 {
		return compareAVX2(searches)
	}
	return comparePortably(searches)
}

//go:noescape
func compareAVX2(searches []search) (even bool)

// fetchBuckets starts to bring the searches' buckets into the cache.
//
//go:noescape
func fetchBuckets(searches []search)
