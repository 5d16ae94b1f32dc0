package storage

import (
	"encoding/binary"
	"hash/crc32"
)

// MarkName is the file that says how far the log has been synced. Without it, a log whose
// last pages have been wiped would look like one whose last write was torn.
//
// The mark is written after each sync of the log, and is not synced itself, which would
// double the cost of an append. So it is never ahead of the log, but after a power cut it
// may be as old as the kernel lets unsynced data get: about half a minute on Linux. It is
// synced before a segment is begun, though, so it always names the newest.
const MarkName = "log-end"

const markBytes = 20

// writeMark ignores errors, since a mark that is old or unreadable only says less.
func writeMark(file File, end place) {
	data := binary.LittleEndian.AppendUint64(make([]byte, 0, markBytes), end.segment)
	data = binary.LittleEndian.AppendUint64(data, uint64(end.offset))
	_, _ = file.WriteAt(binary.LittleEndian.AppendUint32(data, crc32.Checksum(data, castagnoli)), 0)
}

// readMark returns the zero place if the mark cannot be read.
func readMark(file File) place {
	data, _ := readUpTo(file, 0, markBytes)
	if len(data) < markBytes || !endsInItsChecksum(data) {
		return place{}
	}
	return place{binary.LittleEndian.Uint64(data), int64(binary.LittleEndian.Uint64(data[8:]))}
}

func endsInItsChecksum(data []byte) bool {
	end := len(data) - crc32.Size
	return end > 0 && crc32.Checksum(data[:end], castagnoli) == binary.LittleEndian.Uint32(data[end:])
}
