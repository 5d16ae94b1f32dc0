package outcome

import (
	"encoding/binary"
	"math/bits"

	"kestrel.example/kestrel/internal/protocol"
)

// An index leads from a tag's hash to a few records, one of which may have that tag. A search usually reads one
// cache line, and no record unless the tag is there. Nothing is ever removed.
type index struct {
	lines []line
	len   int
}

// A record says where an outcome's name is: in which of a bucket's two lists, by its lowest bit, and at what position.
type record uint32

func (r record) rejected() bool   { return r&1 != 0 }
func (r record) position() uint32 { return uint32(r >> 1) }

// An index grows when its lines have fullRecords each on average. One line in eight is then full.
const lineRecords, fullRecords = 8, 5

// A line has the records whose hashes choose it, or chose a line before it that was full. They fill it from the start.
type line struct {
	prints  [2]uint64           // the lower half of each hash, or zero for a free place
	homes   [lineRecords]uint16 // the upper halves, so that to grow reads no name
	records [lineRecords]record
}

// hashOf returns a number whose lower half is not zero.
func hashOf(tag *protocol.Tag) uint32 {
	const odd = 0x9e3779b97f4a7c15
	x := binary.LittleEndian.Uint64(tag[:8]) * odd
	x = (x ^ x>>32 ^ binary.LittleEndian.Uint64(tag[8:])) * odd
	x = (x ^ x>>32) * odd
	return uint32(x>>32) | 1
}

func (x *index) home(hash uint32) int { return int(uint64(hash) * uint64(len(x.lines)) >> 32) }

// with returns a byte for each place, whose top bit says whether the place has a print.
func (l *line) with(print uint16) uint64 {
	const each, low = 0x0001_0001_0001_0001, 0x7fff_7fff_7fff_7fff
	even, odd := l.prints[0]^uint64(print)*each, l.prints[1]^uint64(print)*each
	return ^(even&low+low|even|low)>>8 | ^(odd&low + low | odd | low)
}

// firstOf returns the first of the places that [line.with] has found.
func firstOf(places uint64) int { return bits.TrailingZeros64(places) / 8 % lineRecords }

func (l *line) hashAt(place int) uint32 {
	return uint32(l.homes[place])<<16 | uint32(uint16(l.prints[place%2]>>(place/2*16)))
}

// candidates yields the records that may have a hash.
func (x *index) candidates(hash uint32, yield func(record) bool) {
	at := x.home(hash)
	for range x.lines {
		l := &x.lines[at]
		for places := l.with(uint16(hash)); places != 0; places &= places - 1 {
			if !yield(l.records[firstOf(places)]) {
				return
			}
		}
		if l.with(0) != 0 {
			return
		}
		if at++; at == len(x.lines) {
			at = 0
		}
	}
}

// excludes reports whether one line shows that no record has a hash, as it nearly always does for a new tag.
func (x *index) excludes(hash uint32) bool {
	if len(x.lines) == 0 {
		return true
	}
	l := &x.lines[x.home(hash)]
	return l.with(uint16(hash)) == 0 && l.with(0) != 0
}

// add needs a free place.
func (x *index) add(hash uint32, r record) {
	at := x.home(hash)
	for range x.lines {
		l := &x.lines[at]
		if free := l.with(0); free != 0 {
			place := firstOf(free)
			l.prints[place%2] |= uint64(uint16(hash)) << (place / 2 * 16)
			l.homes[place], l.records[place] = uint16(hash>>16), r
			x.len++
			return
		}
		if at++; at == len(x.lines) {
			at = 0
		}
	}
	panic(ErrChanged)
}

// all yields every record, with its hash.
func (x *index) all(yield func(uint32, record) bool) {
	for i := range x.lines {
		l := &x.lines[i]
		for places := l.with(0) ^ 0x8080_8080_8080_8080; places != 0; places &= places - 1 {
			if place := firstOf(places); !yield(l.hashAt(place), l.records[place]) {
				return
			}
		}
	}
}

func (x *index) isFull() bool { return x.len >= fullRecords*len(x.lines) }

// grow moves the index to so many lines.
func (x *index) grow(lines int, memory *arena) {
	old := *x
	*x = index{lines: take[line](memory, lines)}
	for hash, r := range old.all {
		x.add(hash, r)
	}
	giveBack(memory, old.lines)
}
