package outcome

import (
	"fmt"
	"slices"
	"unsafe"

	"golang.org/x/sys/unix"

	"kestrel.example/kestrel/internal/replica/witness/guard"
)

const (
	// heapBytes is what an arena takes from the Go heap before it maps any region, so that a small bucket costs no system call and no huge page.
	heapBytes   = 1 << 20
	regionBytes = 8 << 20
)

// An arena hands out zeroed memory that holds no pointers. The collector would double the cost of so much on the Go heap.
// A region is unmapped once all that came from it has been given back, so what is taken together should be given back together.
type arena struct {
	regions  []*region
	fromHeap int // bytes, ever
}

type region struct {
	memory     []byte
	used, lent guard.Value[int] // bytes, and pieces
}

// take returns n items. Like the Go runtime, it stops the process if there is no memory.
func take[T any](a *arena, n int) []T {
	size := n * int(unsafe.Sizeof(*new(T)))
	if len(a.regions) == 0 && a.fromHeap+size <= heapBytes {
		a.fromHeap += size
		return make([]T, n)
	}
	if last := len(a.regions) - 1; last < 0 || a.regions[last].used.Get()+size > len(a.regions[last].memory) {
		memory, err := unix.Mmap(-1, 0, max(size, regionBytes), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON)
		if err != nil {
			panic(fmt.Sprintf("outcome: out of memory: %v", err))
		}
		preferHugePages(memory)
		a.regions = append(a.regions, &region{memory: memory})
	}
	r := a.regions[len(a.regions)-1]
	at := r.used.Get()
	r.used.Set(at + size)
	r.lent.Set(r.lent.Get() + 1)
	return unsafe.Slice((*T)(unsafe.Pointer(&r.memory[at])), n)
}

// giveBack ends the use of what [take] returned.
func giveBack[T any](a *arena, items []T) {
	address := uintptr(unsafe.Pointer(unsafe.SliceData(items)))
	a.regions = slices.DeleteFunc(a.regions, func(r *region) bool {
		if address-uintptr(unsafe.Pointer(&r.memory[0])) >= uintptr(len(r.memory)) {
			return false
		}
		if r.lent.Set(r.lent.Get() - 1); r.lent.Get() > 0 {
			return false
		}
		r.unmap()
		return true
	})
}

func (r *region) unmap() {
	if err := unix.Munmap(r.memory); err != nil {
		panic(fmt.Sprintf("outcome: unmapping a region: %v", err))
	}
}

// bytes returns how much has been handed out, and is not yet free again.
func (a *arena) bytes() int64 {
	n := int64(a.fromHeap)
	for _, r := range a.regions {
		n += int64(r.used.Get())
	}
	return n
}

func (a *arena) close() {
	for _, r := range a.regions {
		r.unmap()
	}
	*a = arena{}
}
