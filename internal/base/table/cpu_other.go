//go:build !amd64

package table

func compare(p *probe) {
	p.tagged, p.free = comparePortably(p.buckets[0], p.buckets[1], p.tag, p.tagMask)
}

func aimQuickly([]search, [][]page) int { return 0 }

func compareAll(searches []search) bool { return compareAllPortably(searches) }
