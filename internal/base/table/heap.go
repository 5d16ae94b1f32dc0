package table

import "runtime"

// PreferHugeHeap asks for huge pages beneath the next so many bytes by which Go's heap grows. It takes no memory until they are used.
// A heap that grows by small pages takes two faults for each, and the second interrupts every other core, just when a backlog needs them.
func PreferHugeHeap(bytes int) {
	preferHugePages(make([]byte, bytes))
	runtime.GC() // the advice stays with the addresses, which the heap will use again
}
