package wire

// A Codec writes or reads a sequence of fields. A type describes its layout once, in a
// method that takes a Codec, so its encoder and its decoder cannot disagree.
type Codec struct {
	out []byte
	in  *Reader // nil when writing
}

// Marshal appends to dst the fields that code describes.
func Marshal(dst []byte, code func(*Codec)) []byte {
	c := Codec{out: dst}
	code(&c)
	return c.out
}

// Unmarshal fills in the fields that code describes, which must be all of data.
// Fields that are bytes alias data.
func Unmarshal(data []byte, code func(*Codec)) error {
	c := Codec{in: NewReader(data)}
	code(&c)
	return c.in.End()
}

// Reading reports whether the codec fills fields in, and does not write them out.
func (c *Codec) Reading() bool { return c.in != nil }

// Require rejects what is being read unless ok.
func (c *Codec) Require(ok bool) {
	if c.Reading() {
		c.in.Require(ok)
	}
}

// Number codes an integer in as few bytes as it needs.
func Number[T ~uint8 | ~uint16 | ~uint32 | ~int | ~int64 | ~uint64](c *Codec, v *T) {
	if !c.Reading() {
		c.out = AppendUint(c.out, *v)
		return
	}
	value := c.in.Uint()
	*v = T(value)
	c.Require(uint64(*v) == value)
}

// Bools codes each flag as one byte.
func (c *Codec) Bools(flags ...*bool) {
	for _, flag := range flags {
		if c.Reading() {
			*flag = c.in.Bool()
		} else {
			c.out = AppendBool(c.out, *flag)
		}
	}
}

// Bytes codes a length and then that many bytes.
func (c *Codec) Bytes(b *[]byte) {
	if c.Reading() {
		*b = c.in.Bytes()
	} else {
		c.out = AppendBytes(c.out, *b)
	}
}

// Text is [Codec.Bytes] for a string.
func (c *Codec) Text(s *string) {
	if c.Reading() {
		*s = string(c.in.Bytes())
	} else {
		c.out = AppendBytes(c.out, []byte(*s))
	}
}

// Rest codes the last field, which runs to the end of the data.
func (c *Codec) Rest(data *[]byte) {
	if c.Reading() {
		*data = c.in.Rest()
	} else {
		c.out = append(c.out, *data...)
	}
}

// Last is [Codec.Rest] for a value that has its own encoder and decoder.
func Last[T any](c *Codec, v *T, appendTo func([]byte, T) []byte, parse func([]byte) (T, error)) {
	if !c.Reading() {
		c.out = appendTo(c.out, *v)
		return
	}
	var err error
	*v, err = parse(c.in.Rest())
	c.Require(err == nil)
}

// Slice codes a length and then each item. An item takes at least minBytes, which
// keeps a false length from claiming much more memory than the input has.
func Slice[T any](c *Codec, items *[]T, minBytes int, code func(*T, *Codec)) {
	if c.Reading() {
		*items = List(c.in, minBytes, func(item *T, _ *Reader) { code(item, c) })
		return
	}
	c.out = AppendUint(c.out, len(*items))
	for i := range *items {
		code(&(*items)[i], c)
	}
}
