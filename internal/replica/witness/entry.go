package witness

import (
	"encoding/binary"
	"errors"

	"github.com/cespare/xxhash/v2"

	"kestrel.example/kestrel/internal/protocol/release"
	"kestrel.example/kestrel/internal/protocol/wire"
)

// An entry waits in its leader's memory before it is sent, and every replica would have the same results from
// one that was damaged there. So it ends with a checksum, which its machine takes as it makes the entry.
const checksumBytes = 8

var errChecksum = errors.New("it has changed since it was made")

// Encode returns a log entry, which is expected to have about the given size.
func Encode(usualBytes int, code func(*wire.Codec)) []byte {
	entry := wire.Marshal(make([]byte, 0, usualBytes+checksumBytes), code)
	return binary.LittleEndian.AppendUint64(entry, xxhash.Sum64(entry))
}

// Decode is the inverse of [Encode], for an entry that begins with a [Request]. One of an unknown
// format gives [wire.ErrVersion], unless its checksum shows that it is only its first byte which has changed.
func Decode(entry []byte, code func(*wire.Codec)) error {
	if len(entry) == 0 {
		return errChecksum
	}
	if isIntact(entry, entry[0]) {
		return wire.Unmarshal(entry[:len(entry)-checksumBytes], code)
	}
	for format := byte(wire.BaseFormat); format <= wire.BaseFormat+byte(release.Newest); format++ {
		if entry[0] == format || isIntact(entry, format) {
			return errChecksum
		}
	}
	return wire.Unmarshal(entry, new(Request).Code)
}

// isIntact reports whether an entry would match its checksum, if its first byte were version.
func isIntact(entry []byte, version byte) bool {
	end := len(entry) - checksumBytes
	if end < 1 {
		return false
	}
	sum := xxhash.New()
	sum.Write([]byte{version})
	sum.Write(entry[1:end])
	return sum.Sum64() == binary.LittleEndian.Uint64(entry[end:])
}
