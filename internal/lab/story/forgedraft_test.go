package story

import (
	"bytes"
	"encoding/binary"
)

// numberAt returns where a replica's frame has its i'th number, after its kind and tag.
func numberAt(frame []byte, i int) int {
	at := 2
	for ; i > 0 && at < len(frame); i-- {
		_, size := binary.Uvarint(frame[at:])
		at += max(size, 1)
	}
	return at
}

// withinPadding reports whether a byte is one of a heartbeat's padding, other than the first. Nobody reads those.
func withinPadding(frame []byte, at int) bool {
	const paddingBytes = 1500
	begins := bytes.Index(frame, make([]byte, paddingBytes))
	return begins >= 0 && at > begins && at < begins+paddingBytes
}
