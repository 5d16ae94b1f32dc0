package protocol

import (
	"math"
	"slices"
	"unsafe"

	"kestrel.example/kestrel/internal/protocol/wire"
)

// This file has [Orders] in the form in which a shard carries them out, which needs no object for each
// payment. The bytes are those of [Orders]: they list each share's hashes in turn, and are converted as they are read.

// Work is [Orders] with each Prepare as columns, and each Resolve as runs.
type Work struct {
	Serial   uint64
	Audit    Marker
	Horizon  Horizon
	Resolves []Runs
	Prepares []Columns
}

// Columns is a [Prepare] with the inputs of all its shares in one list, and their outputs in another.
type Columns struct {
	Batch           BatchID
	Inputs, Outputs []Hash
	Ends            []End // one for each share
	Ranks           []Rank
}

// An End says how many hashes of each column belong to the shares up to some share.
type End struct{ Inputs, Outputs uint32 }

// Runs is a [Resolve] in which neighbours that end alike are named together.
type Runs struct {
	Batch BatchID
	Runs  []Run
}

// A Run is the same [Resolution] for the shares from one up to another.
type Run struct {
	From, To uint32
	Keep     bool
	Number   uint64
}

// Start returns the end of the shares before the ith.
func (p *Columns) Start(i int) End {
	if i == 0 {
		return End{}
	}
	return p.Ends[i-1]
}

// Span returns the hashes of the shares from one up to another, as if they were one share.
func (p *Columns) Span(from, to int) Share {
	start, end := p.Start(from), p.Start(to)
	return Share{p.Inputs[start.Inputs:end.Inputs:end.Inputs], p.Outputs[start.Outputs:end.Outputs:end.Outputs]}
}

// Share returns share i.
func (p *Columns) Share(i int) Share { return p.Span(i, i+1) }

// Rank returns the rank of share i. A first attempt comes after every retry.
func (p *Columns) Rank(i int) Rank {
	if i < len(p.Ranks) {
		return p.Ranks[i]
	}
	return Rank{Period: math.MaxUint64}
}

// NeedsResolve is [Prepare.NeedsResolve].
func (p *Columns) NeedsResolve(i int, vote Vote) bool { return needsResolve(vote, i < len(p.Ranks)) }

// HasEmptyShare reports whether some share has no hashes.
func (p *Columns) HasEmptyShare() bool {
	last, smallest := uint32(0), uint32(1)
	for _, end := range p.Ends {
		last, smallest = end.Inputs+end.Outputs, min(smallest, end.Inputs+end.Outputs-last)
	}
	return smallest == 0
}

// Bytes is [Orders.Bytes].
func (m *Work) Bytes() int {
	n := ordersBytes + len(m.Horizon.Open) + listBytes*(len(m.Resolves)+len(m.Prepares))
	for _, resolve := range m.Resolves {
		n += ResolutionBytes * resolve.resolutions()
	}
	for _, p := range m.Prepares {
		n += RankBytes*len(p.Ranks) + shareBytes*len(p.Ends) + HashBytes*(len(p.Inputs)+len(p.Outputs))
	}
	return n
}

func (m *Runs) resolutions() (n int) {
	for _, run := range m.Runs {
		n += int(run.To - run.From)
	}
	return n
}

// Read reads what [Orders.Code] wrote, and refuses what that would.
func (m *Work) Read(c *wire.Codec) {
	codeOrdersHead(c, &m.Serial, &m.Audit, &m.Horizon)
	resolutions := 0
	wire.Slice(c, &m.Resolves, 3, func(resolve *Runs, c *wire.Codec) {
		resolve.read(c)
		resolutions += resolve.resolutions()
		c.Require(resolutions*ResolutionBytes <= MaxOrdersBytes)
	})
	wire.Slice(c, &m.Prepares, 3, (*Columns).Read)
}

func (m *Runs) read(c *wire.Codec) {
	m.Batch.Code(c)
	for shares := range c.Groups(MaxBatchAttempts) {
		run := Run{From: shares[0], To: shares[0]}
		c.Bools(&run.Keep)
		wire.Number(c, &run.Number)
		for _, share := range shares {
			if share != run.To {
				m.Runs, run.From = append(m.Runs, run), share
			}
			run.To = share + 1
		}
		m.Runs = append(m.Runs, run)
	}
}

// Write writes what [Prepare.Code] would, with no hashes for the shares that are not wanted.
func (p *Columns) Write(c *wire.Codec, wanted []bool) {
	p.Batch.Code(c)
	wire.Length(c, &p.Ends, 1)
	for i := range p.Ends {
		var share Share
		if wanted[i] {
			share = p.Share(i)
		}
		share.Code(c)
	}
	wire.Slice(c, &p.Ranks, 2, (*Rank).Code)
}

// Read reads what [Prepare.Code] wrote. The columns are copies.
func (p *Columns) Read(c *wire.Codec) {
	p.Batch.Code(c)
	ends := wire.Length(c, &p.Ends, 1)
	data, offsets := c.Unread(), make([]uint32, len(ends))
	if c.Require(len(ends) <= MaxBatchAttempts); readEnds(c, ends, offsets) {
		p.copyHashes(data, offsets)
	}
	wire.Slice(c, &p.Ranks, 2, (*Rank).Code)
	c.Require(len(p.Ranks) <= len(p.Ends))
}

// readEnds passes over some shares, and sets where each one's hashes begin in what was unread. It reports whether there were any hashes.
func readEnds(c *wire.Codec, ends []End, offsets []uint32) bool {
	var end End
	data, at := c.Unread(), 0
	for i := range ends {
		ins, outs, small := smallShareAt(data, at)
		if small {
			at += 1 + (ins+outs)*HashBytes
		} else {
			var share Share
			c.Take(at - (len(data) - len(c.Unread())))
			share.Code(c)
			ins, outs, at = len(share.Inputs), len(share.Outputs), len(data)-len(c.Unread())
		}
		end = End{end.Inputs + uint32(ins), end.Outputs + uint32(outs)}
		ends[i], offsets[i] = end, uint32(at-(ins+outs)*HashBytes)
	}
	c.Take(at - (len(data) - len(c.Unread())))
	return end != End{}
}

// usualHashes is how many inputs, and how many outputs, are copied for a share whatever it has. A loop of the right length would be mispredicted.
const usualHashes = 2

func (p *Columns) copyHashes(data []byte, offsets []uint32) {
	type usual = [usualHashes * HashBytes]byte
	var start End
	total := p.Start(len(p.Ends))
	inputs, outputs := make([]Hash, total.Inputs+usualHashes), make([]Hash, total.Outputs+usualHashes)
	for i, end := range p.Ends {
		from, ins, outs := data[offsets[i]:], end.Inputs-start.Inputs, end.Outputs-start.Outputs
		if max(ins, outs) <= usualHashes && len(from) >= 2*len(usual{}) {
			first, second := usual(from), usual(from[int(ins)*HashBytes:])
			*(*usual)(unsafe.Pointer(&inputs[start.Inputs])), *(*usual)(unsafe.Pointer(&outputs[start.Outputs])) = first, second
		} else if ins+outs > 0 {
			both := unsafe.Slice((*Hash)(from), ins+outs)
			copy(inputs[start.Inputs:], both[:ins])
			copy(outputs[start.Outputs:], both[ins:])
		}
		start = end
	}
	p.Inputs, p.Outputs = slices.Clip(inputs[:total.Inputs]), slices.Clip(outputs[:total.Outputs])
}
