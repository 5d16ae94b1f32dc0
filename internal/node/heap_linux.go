package node

import (
	"runtime"

	"golang.org/x/sys/unix"
)

// hugeHeapBytes covers the heap of a busy node.
const hugeHeapBytes = 192 << 20

// useHugePages asks for huge pages under the next part of the heap. A node touches each frame's memory once or twice, so with
// small pages much of its time goes on faults and on misses in the TLB. The runtime has no such setting, but it reuses the
// lowest free addresses first, and those keep the advice. No page is resident before it is used.
func useHugePages() {
	_ = unix.Madvise(make([]byte, hugeHeapBytes), unix.MADV_HUGEPAGE) // only a hint
	runtime.GC()
}
