package storage

import (
	"errors"
	"slices"
	"strconv"
	"strings"
)

// Salvage returns entries that end at a position and follow an index, as far back as the sound records in a log's
// files go without a gap. It also reads records that the log has forgotten or replaced: whatever holds an entry's
// position holds that very entry, and names the position before it. So runs from several replicas' logs may be joined.
//
// It stops at maxBytes, but not before the first entry. It may run beside the log, and passes over what it cannot read.
func Salvage(dir FS, owner Owner, after uint64, through Position, maxBytes int) Run {
	var backwards []Entry
	wants := func() bool { return through.Index > after && maxBytes > 0 }
	names, _ := dir.List()
	for _, number := range slices.Backward(segmentNumbers(names)) {
		if !wants() {
			break
		}
		file, err := openSaved(dir, segmentName(number))
		if err != nil {
			continue
		}
		for _, s := range slices.Backward(owner.soundHeaders(file, number)) {
			if !wants() || through.Index <= s.after.Index || through.Index > s.last {
				continue
			}
			run, err := owner.readRun(file, s.place, s.bytes)
			for n := int(through.Index - s.after.Index); err == nil && n > 0 && n <= len(run.Entries) && run.at(n) == through && wants(); n-- {
				if maxBytes -= len(run.Entries[n-1].Data) + salvagedEntryBytes; maxBytes >= 0 || backwards == nil {
					backwards, through = append(backwards, run.Entries[n-1]), run.at(n-1)
				}
			}
		}
		file.Close()
	}
	slices.Reverse(backwards)
	return Run{After: through, Entries: backwards}
}

// salvagedEntryBytes is what an entry counts for besides its data, so that empty ones are bounded too.
const salvagedEntryBytes = 16

func segmentNumbers(names []string) (numbers []uint64) {
	for _, name := range names {
		number, err := strconv.ParseUint(strings.TrimSuffix(name, SegmentSuffix), 16, 64)
		if err == nil && name == segmentName(number) {
			numbers = append(numbers, number)
		}
	}
	return numbers
}

// soundHeaders lists the records of a segment whose headers pass their check.
func (o Owner) soundHeaders(file File, segment uint64) (records []span) {
	size, _ := file.Size()
	for at := (place{segment: segment}); at.offset < size; {
		h, err := o.readHeader(file, at)
		switch {
		case errors.Is(err, ErrDamaged):
			at.offset, _ = o.findHeader(file, place{segment, at.offset + headerBytes}, size)
		case err != nil:
			return records
		default:
			records = append(records, span{at, h.recordBytes(), h.After, h.Last.Index})
			at.offset += h.recordBytes()
		}
	}
	return records
}

// MaxRewriteBytes is the largest log that may be rewritten. A record's length has 32 bits, and must also cover what is added.
const MaxRewriteBytes = 2 << 30

// Rewrite durably replaces all of the log's entries, in one record. It is how a log comes to begin earlier than it did.
func (l *Log) Rewrite(run Run) error { return l.write(header{State: l.State(), Restart: 1}, run) }
