package quota

import (
	"sync/atomic"
	"testing"
)

// hoard has a new caller take all that it can, and returns how much that was.
func hoard(p *Pool) int64 {
	var own atomic.Int64
	for p.Take(&own, 1) {
	}
	return own.Load()
}

func TestHoardersStayWithinTheWholeAndLeaveOthersTheirSureShare(t *testing.T) {
	p := Pool{Quota: Quota{Sure: 16, Most: 512, All: 2048}}
	if first := hoard(&p); first != p.Most {
		t.Errorf("a caller that is alone gets %d", first)
	}
	for callers := int64(2); callers < 1000; callers++ {
		if got := hoard(&p); got < p.Sure && callers <= p.All/2/p.Sure {
			t.Errorf("caller %d gets only %d", callers, got)
		}
	}
	if total := p.total.Load(); total != p.All {
		t.Errorf("all together hold %d", total)
	}
}
