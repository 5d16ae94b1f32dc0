package replica

import (
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/protocol/wire"
	"kestrel.example/kestrel/internal/replica/storage"
)

// A codec writes or reads a sequence of fields, so that each layout is described once.
type codec struct {
	out []byte
	in  *wire.Reader // nil when writing
}

// marshal appends what code describes.
func marshal(dst []byte, code func(*codec)) []byte {
	c := codec{out: dst}
	code(&c)
	return c.out
}

// unmarshal fills in what code describes, which must be all of data.
func unmarshal(data []byte, code func(*codec)) error {
	c := codec{in: wire.NewReader(data)}
	code(&c)
	return c.in.End()
}

// require rejects what is being read unless it meets a condition.
func (c *codec) require(ok bool) {
	if c.in != nil {
		c.in.Require(ok)
	}
}

func number[T ~uint8 | ~int | ~int64 | ~uint64](c *codec, v *T) {
	if c.in == nil {
		c.out = wire.AppendUint(c.out, *v)
		return
	}
	value := c.in.Uint()
	*v = T(value)
	c.require(uint64(*v) == value)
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
	for _, flag := range flags {
		if c.in == nil {
			c.out = wire.AppendBool(c.out, *flag)
		} else {
			*flag = c.in.Bool()
		}
	}
}

func (c *codec) text(s *string) {
	if c.in == nil {
		c.out = wire.AppendBytes(c.out, []byte(*s))
	} else {
		*s = string(c.in.Bytes())
	}
}

// rest codes the last field, without copying it when reading.
func (c *codec) rest(data *[]byte) {
	if c.in == nil {
		c.out = append(c.out, *data...)
	} else {
		*data = c.in.Rest()
	}
}

// run codes the last field.
func (c *codec) run(run *storage.Run) {
	if c.in == nil {
		c.out = storage.AppendRun(c.out, *run)
		return
	}
	var err error
	*run, err = storage.ParseRun(c.in.Rest())
	c.require(err == nil)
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
	const minBlobBytes = 4
	if c.in != nil {
		*blobs = wire.List(c.in, minBlobBytes, func(b *storage.Blob, _ *wire.Reader) { c.blob(b) })
		return
	}
	c.out = wire.AppendUint(c.out, len(*blobs))
	for i := range *blobs {
		c.blob(&(*blobs)[i])
	}
}
