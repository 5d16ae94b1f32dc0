package storage

import (
	"iter"
	"strconv"
	"strings"
)

// A Record is what one write did to a log: it saved State, and put Run in place of
// any entries after Run.After.
type Record struct {
	State   HardState
	Run     Run
	Restart bool // the log forgot every earlier entry too
}

// Records reads a file of a log from an offset at which a record begins, up to the end
// or to the first bad record. Other files have none. It lets the simulator see what is
// on a disk without asking the replica.
func Records(name string, content []byte, offset int) iter.Seq[Record] {
	return func(yield func(Record) bool) {
		segment, err := strconv.ParseUint(strings.TrimSuffix(name, SegmentSuffix), 16, 64)
		for at := (place{segment, int64(offset)}); err == nil && at.offset < int64(len(content)); {
			h, run, err := parseRecord(content[at.offset:], at)
			if err != nil || !yield(Record{h.State, run, h.Restart != 0}) {
				return
			}
			at.offset += h.recordBytes()
		}
	}
}
