// Package wire reads and writes the binary formats of frames, log entries and
// checkpoints. Bad bytes are an error, never a panic.
//
// A type describes its layout once, in a method that takes a [Codec], so its
// encoder and its decoder cannot disagree. Fields have no names or tags in the
// encoding, and are known by their order.
//
// # Changing a format
//
// A codec has the level (package release) of the frame, log entry or checkpoint that it
// codes. A new field goes anywhere, inside a test of [Codec.Since]:
//
//	if c.Since(release.Stamps) {
//		c.Fixed(s.Stamp[:])
//	}
//
// A record is all that one call of [Marshal] or [Codec.Record] writes. A field that an older
// release may safely ignore needs no level, if it comes last in a record, inside [Codec.Added]:
//
//	func (m *Leading) Code(c *wire.Codec) {
//		wire.Number(c, &m.Term)
//		c.Added(func(c *wire.Codec) { wire.Number(c, &m.Since) })
//	}
//
// An older reader skips the field, and a newer reader of old bytes leaves it zero.
// The items of a list are not records, so that they cost nothing extra. To give
// each of them a field, add a second list to the record that holds them.
//
// Nothing in a log entry or a state machine may gain a field that way. Replicas compare
// hashes of those bytes, so two releases would seem to differ.
package wire

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"kestrel.example/kestrel/internal/protocol/release"
)

var (
	// ErrMalformed means that the bytes do not fit the layout.
	ErrMalformed = errors.New("truncated or malformed")
	// ErrVersion means that the bytes are of another release's format. They are not damaged.
	ErrVersion = errors.New("unknown format version")
)

// A Codec writes or reads a sequence of fields. After a failure it reads only
// zeros, so a layout need not check for errors as it goes.
type Codec struct {
	data     []byte // what has been written, or what is left to read
	reading  bool
	level    release.Level
	err      error
	addedEnd int // while writing: where the record's last added fields end, or 0
}

// Marshal appends to dst the record that code describes.
func Marshal(dst []byte, code func(*Codec)) []byte { return MarshalAt(release.Base, dst, code) }

// MarshalAt is [Marshal] for a record of some level.
func MarshalAt(level release.Level, dst []byte, code func(*Codec)) []byte {
	c := Codec{data: dst, level: level}
	code(&c)
	return c.Written()
}

// Begin makes the codec append a record to dst. With [Codec.Written] it does what [MarshalAt] does, and allocates nothing.
func (c *Codec) Begin(level release.Level, dst []byte) { *c = Codec{data: dst, level: level} }

// Written returns the result.
func (c *Codec) Written() []byte {
	c.requireAddedLast()
	return c.data
}

// Unmarshal fills in the record that code describes, which must be all of data.
// Fields that are bytes alias data.
func Unmarshal(data []byte, code func(*Codec)) error { return UnmarshalAt(release.Base, data, code) }

// UnmarshalAt is [Unmarshal] for a record of some level.
func UnmarshalAt(level release.Level, data []byte, code func(*Codec)) error {
	c := Codec{data: data, reading: true, level: level}
	code(&c)
	for c.More() { // skip what later releases added
		c.Require(len(c.takeRecord()) > 0)
	}
	return c.err
}

// Reading reports whether the codec fills fields in, and does not write them out.
func (c *Codec) Reading() bool { return c.reading }

// More reports whether there are bytes left to read.
func (c *Codec) More() bool { return c.reading && len(c.data) > 0 }

// Require rejects what is being read unless ok.
func (c *Codec) Require(ok bool) {
	if !ok {
		c.fail(ErrMalformed)
	}
}

func (c *Codec) fail(err error) {
	if c.reading && c.err == nil {
		c.data, c.err = nil, err
	}
}

// Version codes the version of a format, and fails with [ErrVersion] on reading any other.
func (c *Codec) Version(ours uint8) {
	found := ours
	if Number(c, &found); found != ours {
		c.fail(fmt.Errorf("%w %d, where this program reads %d: run the release that wrote it", ErrVersion, found, ours))
	}
}

const recordLengthBytes = 4

// Record codes a length and then a record, which can therefore gain fields
// although others follow it.
func (c *Codec) Record(code func(*Codec)) {
	if c.reading {
		if err := UnmarshalAt(c.level, c.takeRecord(), code); err != nil {
			c.fail(err)
		}
		return
	}
	start := len(c.data) + recordLengthBytes
	c.data = MarshalAt(c.level, binary.BigEndian.AppendUint32(c.data, 0), code)
	binary.BigEndian.PutUint32(c.data[start-recordLengthBytes:], uint32(len(c.data)-start))
}

func (c *Codec) takeRecord() []byte {
	var length [recordLengthBytes]byte
	c.Fixed(length[:])
	return c.Take(int(binary.BigEndian.Uint32(length[:])))
}

// Added codes one or more fields that a record gained in some release. Only
// other calls of Added, for later releases, may follow it in the record.
func (c *Codec) Added(code func(*Codec)) {
	if !c.reading {
		c.requireAddedLast()
		c.Record(code)
		c.addedEnd = len(c.data)
	} else if c.More() {
		c.Record(code)
	}
}

func (c *Codec) requireAddedLast() {
	if c.addedEnd != 0 && c.addedEnd != len(c.data) {
		panic("wire: added fields must come last in their record")
	}
}

// Unread returns what is left to read, so that a long list can be read without a call for each field. [Codec.Take] then passes over it.
func (c *Codec) Unread() []byte { return c.data }

// Take reads exactly n bytes, or fails.
func (c *Codec) Take(n int) []byte {
	if n < 0 || n > len(c.data) {
		c.fail(ErrMalformed)
		return nil
	}
	taken := c.data[:n:n]
	c.data = c.data[n:]
	return taken
}

// Span codes the next n bytes, which the caller then reads or fills in. So a long list needs no call for each field. It returns nil after a failure.
func (c *Codec) Span(n int) []byte {
	if c.reading {
		return c.Take(n)
	}
	c.data = slices.Grow(c.data, n)[:len(c.data)+n]
	return c.data[len(c.data)-n:]
}

// An Integer is a type that [Number] can code. A negative one takes ten bytes.
type Integer interface {
	~uint8 | ~uint16 | ~uint32 | ~int | ~int64 | ~uint64
}

// Number codes an integer in as few bytes as it needs.
func Number[T Integer](c *Codec, v *T) { UpTo(c, v, ^T(0)) }

// UpTo is [Number] for an integer from 0 to limit.
func UpTo[T Integer](c *Codec, v *T, limit T) {
	if !c.reading {
		c.put(uint64(*v))
		return
	}
	if b := c.data; len(b) > 0 && b[0] < 0x80 && uint64(b[0]) <= uint64(limit) { // as most are
		*v, c.data = T(b[0]), b[1:]
		return
	}
	value, size := binary.Uvarint(c.data)
	if size <= 0 || value > uint64(limit) {
		value, size = 0, 0
		c.fail(ErrMalformed)
	}
	*v, c.data = T(value), c.data[size:]
}

func (c *Codec) put(n uint64) {
	for ; n >= 0x80; n >>= 7 {
		c.data = append(c.data, byte(n)|0x80)
	}
	c.data = append(c.data, byte(n))
}

// Numbers is [Number] for each of several integers.
func Numbers[T Integer](c *Codec, values ...*T) {
	for _, v := range values {
		Number(c, v)
	}
}

// Bools codes each flag as one byte.
func (c *Codec) Bools(flags ...*bool) {
	for _, flag := range flags {
		var b uint8
		if *flag {
			b = 1
		}
		if UpTo(c, &b, 1); c.reading {
			*flag = b == 1
		}
	}
}

// Fixed codes bytes whose number both sides know, such as those of an array.
func (c *Codec) Fixed(b []byte) {
	if c.reading {
		copy(b, c.Take(len(b)))
	} else {
		c.data = append(c.data, b...)
	}
}

// Bytes codes a length and then that many bytes.
func (c *Codec) Bytes(b *[]byte) { c.Packed(b, 1) }

// Packed is [Codec.Bytes] for items of one size. The length counts items.
func (c *Codec) Packed(b *[]byte, itemBytes int) {
	n := len(*b) / itemBytes
	UpTo(c, &n, len(c.data))
	c.Sized(b, n*itemBytes)
}

// Sized is [Codec.Bytes] for n bytes, whose length has been coded already.
func (c *Codec) Sized(b *[]byte, n int) {
	if c.reading {
		*b = c.Take(n)
	} else {
		c.Fixed(*b)
	}
}

// Text is [Codec.Bytes] for a string.
func (c *Codec) Text(s *string) {
	b := []byte(*s)
	if c.Bytes(&b); c.reading {
		*s = string(b)
	}
}

// Rest codes a last field that runs to the end of its record, which can then gain no other.
func (c *Codec) Rest(data *[]byte) { c.Sized(data, len(c.data)) }

// Last is [Codec.Rest] for a value that has its own encoder and decoder.
func Last[T any](c *Codec, v *T, appendTo func([]byte, T) []byte, parse func([]byte) (T, error)) {
	if !c.reading {
		c.data = appendTo(c.data, *v)
		return
	}
	var err error
	*v, err = parse(c.Take(len(c.data)))
	c.Require(err == nil)
}

// Slice codes a length and then each item. An item takes at least minBytes, which
// keeps a false length from claiming much more memory than the input has.
func Slice[T any](c *Codec, items *[]T, minBytes int, code func(*T, *Codec)) {
	for i := range Length(c, items, minBytes) {
		code(&(*items)[i], c)
	}
}

// Length is the first half of [Slice]. It returns the items, for the caller to code.
func Length[T any](c *Codec, items *[]T, minBytes int) []T {
	n := len(*items)
	if UpTo(c, &n, len(c.data)/minBytes); c.reading {
		if *items = nil; n > 0 {
			*items = make([]T, n)
		}
	}
	return *items
}

// Enums codes a list of integers from 0 to limit.
func Enums[T Integer](c *Codec, items *[]T, limit T) {
	list := Length(c, items, 1)
	if !c.reading {
		data := slices.Grow(c.data, len(list))
		for _, item := range list {
			data = binary.AppendUvarint(data, uint64(item))
		}
		c.data = data
		return
	}
	small := 0 // items that take one byte each, as nearly all do
	for data, most := c.data, min(uint64(limit), 0x7f); small < min(len(list), len(data)) && uint64(data[small]) <= most; small++ {
		list[small] = T(data[small])
	}
	c.Take(small)
	for i := small; i < len(list); i++ {
		UpTo(c, &list[i], limit)
	}
}
