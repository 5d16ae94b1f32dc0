// Package wire reads and writes the small binary formats of frames, log entries
// and checkpoints.
//
// Bad bytes are an error, never a panic.
package wire

import (
	"encoding/binary"
	"errors"
)

// ErrMalformed is the error of a [Reader] whose input was not what its caller expected.
var ErrMalformed = errors.New("truncated or malformed")

// AppendUint appends n in as few bytes as it needs.
func AppendUint[N ~int | ~int64 | ~uint8 | ~uint16 | ~uint32 | ~uint64](b []byte, n N) []byte {
	return binary.AppendUvarint(b, uint64(n))
}

// AppendBool appends one byte.
func AppendBool(b []byte, v bool) []byte {
	if v {
		return append(b, 1)
	}
	return append(b, 0)
}

// AppendBytes appends a length and then v.
func AppendBytes(b, v []byte) []byte { return append(AppendUint(b, len(v)), v...) }

// AppendList appends a length and then each item.
func AppendList[T any](b []byte, items []T, appendItem func(*T, []byte) []byte) []byte {
	b = AppendUint(b, len(items))
	for i := range items {
		b = appendItem(&items[i], b)
	}
	return b
}

// A Reader consumes bytes. After its first failure it returns only zeros, so a
// decoder need check just once, with [Reader.End].
type Reader struct {
	rest   []byte
	failed bool
}

// NewReader returns a reader whose results alias b.
func NewReader(b []byte) *Reader { return &Reader{rest: b} }

// Require fails the reader unless ok.
func (r *Reader) Require(ok bool) {
	if !ok {
		r.rest, r.failed = nil, true
	}
}

// More reports whether any bytes are left.
func (r *Reader) More() bool { return len(r.rest) > 0 }

// End returns an error if a read failed or bytes are left.
func (r *Reader) End() error {
	if r.failed || r.More() {
		return ErrMalformed
	}
	return nil
}

// Uint reads what [AppendUint] wrote.
func (r *Reader) Uint() uint64 {
	if b := r.rest; len(b) > 0 && b[0] < 0x80 { // as most are
		r.rest = b[1:]
		return uint64(b[0])
	}
	n, size := binary.Uvarint(r.rest)
	if size <= 0 {
		r.Require(false)
		return 0
	}
	r.rest = r.rest[size:]
	return n
}

// UpTo reads a number that may not exceed limit.
func (r *Reader) UpTo(limit int) int {
	n := r.Uint()
	if n > uint64(limit) {
		r.Require(false)
		return 0
	}
	return int(n)
}

// Bool reads what [AppendBool] wrote.
func (r *Reader) Bool() bool { return r.UpTo(1) == 1 }

// Take reads exactly n bytes, or returns nil.
func (r *Reader) Take(n int) []byte {
	if n < 0 || n > len(r.rest) {
		r.Require(false)
		return nil
	}
	taken := r.rest[:n:n]
	r.rest = r.rest[n:]
	return taken
}

// Rest reads all that is left.
func (r *Reader) Rest() []byte { return r.Take(len(r.rest)) }

// Bytes reads what [AppendBytes] wrote.
func (r *Reader) Bytes() []byte { return r.Take(r.UpTo(len(r.rest))) }

// List reads what [AppendList] wrote. Each item takes at least minBytes, which
// keeps a false length from claiming much more memory than the input has.
func List[T any](r *Reader, minBytes int, readItem func(*T, *Reader)) []T {
	n := r.UpTo(len(r.rest) / minBytes)
	if n == 0 {
		return nil
	}
	items := make([]T, n)
	for i := range items {
		readItem(&items[i], r)
	}
	return items
}
