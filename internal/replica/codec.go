package replica

import (
	"encoding/binary"

	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/storage"
)

// A codec writes or reads a sequence of fields, so that each layout is described
// once. After the first bad field it reads zeros.
type codec struct {
	buf     []byte
	reading bool
	bad     bool
}

// require rejects what is being read unless it meets a condition.
func (c *codec) require(ok bool) {
	if c.reading && !ok {
		c.buf, c.bad = nil, true
	}
}

// whole reports whether everything was read, and was good.
func (c *codec) whole() bool { return !c.bad && len(c.buf) == 0 }

func number[T ~uint8 | ~int | ~int64 | ~uint64](c *codec, v *T) {
	if !c.reading {
		c.buf = binary.AppendUvarint(c.buf, uint64(*v))
		return
	}
	value, n := binary.Uvarint(c.buf)
	*v, c.buf = T(value), c.buf[max(n, 0):]
	c.require(n > 0 && uint64(*v) == value)
}

// counters codes indexes and terms.
func (c *codec) counters(values ...*uint64) {
	for _, v := range values {
		number(c, v)
		c.require(*v <= storage.MaxPosition)
	}
}

func (c *codec) position(p *storage.Position) { c.counters(&p.Index, &p.Term) }

func (c *codec) flags(flags ...*bool) {
	var bits uint64
	for i, flag := range flags {
		if *flag {
			bits |= 1 << i
		}
	}
	if number(c, &bits); c.reading {
		for i, flag := range flags {
			*flag = bits&(1<<i) != 0
		}
	}
}

// length codes the number of things to come, each of which takes at least a byte.
func (c *codec) length(n int) int {
	number(c, &n)
	if c.require(n >= 0 && n <= len(c.buf)); c.bad {
		return 0
	}
	return n
}

func (c *codec) text(s *string) {
	if n := c.length(len(*s)); c.reading {
		*s, c.buf = string(c.buf[:n]), c.buf[n:]
	} else {
		c.buf = append(c.buf, *s...)
	}
}

// rest codes the last field, without copying it when reading.
func (c *codec) rest(data *[]byte) {
	if c.reading {
		*data, c.buf = c.buf, nil
	} else {
		c.buf = append(c.buf, *data...)
	}
}

func (c *codec) site(s *protocol.Site) {
	number(c, s)
	c.require(*s < protocol.Sites)
}

func (c *codec) blob(b *storage.Blob) {
	c.text(&b.Label)
	number(c, &b.Size)
	number(c, &b.Sum)
	c.require(b.Valid() && b.Size <= storage.MaxPosition)
}

func (c *codec) blobs(blobs *[]storage.Blob) {
	for i := range c.length(len(*blobs)) {
		if c.bad {
			return
		} else if c.reading {
			*blobs = append(*blobs, storage.Blob{})
		}
		c.blob(&(*blobs)[i])
	}
}
