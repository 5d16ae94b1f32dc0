//go:build !amd64

package table

func compare(p *probe) {
	p.tagged, p.free = comparePortably(p.buckets[0], p.buckets[1], p.tag, p.tagMask)
}
