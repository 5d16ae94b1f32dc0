package coinkey

import (
	"encoding/binary"
	"math"

	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/money"
)

// Unreadable stands for the value of a hash that names no known key version.
const Unreadable = math.MaxUint64

// AppendValues appends the value of each hash.
func (h *Hasher) AppendValues(values []uint64, hashes []protocol.Hash) []uint64 {
	h.Flush()
	for len(hashes) > 0 {
		number := hashes[0][nameBytes]
		if int(number) >= len(h.versions) {
			values, hashes = append(values, Unreadable), hashes[1:]
			continue
		}
		v := &h.versions[number]
		for ; len(hashes) > 0 && hashes[0][nameBytes] == number && v.waiting < maxWaiting; hashes = hashes[1:] {
			fold(&v.pads[v.waiting], &hashes[0])
			v.values[v.waiting] = binary.BigEndian.Uint64(hashes[0][nameBytes:]) & money.MaxValue
			v.waiting++
		}
		values = append(values, v.mask()...)
	}
	h.Check()
	return values
}
