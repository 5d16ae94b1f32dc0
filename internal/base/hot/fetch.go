package hot

import "unsafe"

// A Burst is addresses that are to be brought into the cache together. Its zero value is empty.
//
// A fetch whose page the processor has to look up holds up what follows it. So fetches overlap well only if
// nothing comes between them, and it pays to work out all the addresses first.
type Burst struct {
	addresses [2 * Stride]unsafe.Pointer
	len       uint
}

// Add adds an address, of which a burst has room for twice [Stride].
func (b *Burst) Add(address unsafe.Pointer) {
	b.addresses[b.len] = address
	b.len++
}

// Fetch starts to fetch the addresses, and empties the burst.
func (b *Burst) Fetch() {
	fetch(b.addresses[:b.len])
	b.len = 0
}

// Fetch starts to fetch some addresses together. It suits a loop that has one address for each index, and so need not count them.
func Fetch(addresses []unsafe.Pointer) { fetch(addresses) }

// FetchBytes starts to fetch a few kilobytes that lie together.
func FetchBytes(memory []byte) {
	const lineBytes = 64
	var addresses [Stride]unsafe.Pointer
	lines := min(len(memory)/lineBytes, len(addresses))
	for i := range lines {
		addresses[i] = unsafe.Pointer(&memory[i*lineBytes])
	}
	fetch(addresses[:lines])
}
