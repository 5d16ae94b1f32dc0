package node

import (
	"runtime/debug"
	"testing"
)

func TestSetAndHeapTogetherStayWithinAShardsLimit(t *testing.T) {
	original := debug.SetMemoryLimit(-1)
	for _, limit := range []int64{512 << 20, 2 << 30, 8 << 30} {
		memory := shareMemory(limit)
		memory.boundHeap()
		heap, limits := debug.SetMemoryLimit(original), memory.limits()
		if limits.SetBytes < limit/2 || heap >= limit-limits.SetBytes || int64(limits.ViewHashes)*32 >= heap {
			t.Errorf("a limit of %d gives a heap of %d and %+v", limit, heap, limits)
		}
	}
}
