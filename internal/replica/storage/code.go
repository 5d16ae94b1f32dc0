package storage

import "kestrel.example/kestrel/internal/protocol/wire"

// CodeCounters writes or reads indexes and terms, none of which may exceed [MaxPosition].
func CodeCounters(c *wire.Codec, values ...*uint64) {
	for _, v := range values {
		wire.Number(c, v)
		c.Require(*v <= MaxPosition)
	}
}

// Code writes or reads a position.
func (p *Position) Code(c *wire.Codec) { CodeCounters(c, &p.Index, &p.Term) }

// Code writes or reads a run, which must be the last field.
func (r *Run) Code(c *wire.Codec) { wire.Last(c, r, AppendRun, ParseRun) }

// Code writes or reads the name of a blob.
func (b *Blob) Code(c *wire.Codec) {
	c.Text(&b.Label)
	wire.Number(c, &b.Size)
	wire.Number(c, &b.Sum)
	c.Require(b.Valid() && b.Size <= MaxPosition)
}

// CodeBlobs writes or reads a list of blobs.
func CodeBlobs(c *wire.Codec, blobs *[]Blob) {
	const minBlobBytes = 4
	wire.Slice(c, blobs, minBlobBytes, (*Blob).Code)
}
