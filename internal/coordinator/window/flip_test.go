//go:build long || tooling

package window

import (
	"testing"
	"time"
	"unsafe"
)

// Bug 1346. A path has nothing but numbers of 64 bits.
func TestNoFlippedBitOfAPathStopsPayments(t *testing.T) {
	const words = unsafe.Sizeof(path{}) / 8
	for word := range words {
		for _, bit := range []int{0, 24, 40, 62, 63} {
			r := warmRig(1)
			q := r.senders[0]
			(*[words]uint64)(unsafe.Pointer(&q.paths[0]))[word] ^= 1 << bit
			if r.offer(1000, 10*time.Second); q.Backlog(r.now) > time.Second {
				t.Errorf("after a flip of bit %d of word %d payments wait", bit, word)
			}
		}
	}
}

// Bug 1346.
func TestAFlippedBitInTheBytesInFlightStopsNoPayments(t *testing.T) {
	r := warmRig(1)
	q := r.senders[0]
	q.paths[0].flying ^= 1 << 40
	if r.offer(1000, 10*time.Second); q.Holding() {
		t.Error("payments wait")
	}
}
