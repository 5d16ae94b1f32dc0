package protocol

import (
	"math"
	"slices"

	"kestrel.example/kestrel/internal/protocol/release"
	"kestrel.example/kestrel/internal/protocol/wire"
)

// This file has the lists in [Orders]. None has an object for each payment, and a decoded [Prepare] aliases the hashes in its frame or log entry.

// Prepare asks a shard to vote on its share of each attempt of a batch that
// touches it. Whoever sends it, and however often, it has the same shares, or none.
//
// Without shares it is an inquiry, from a successor that does not know the hashes. The
// shard repeats its votes, or if it has none, promises never to vote; see [Receipt].
type Prepare struct {
	Batch           BatchID
	Inputs, Outputs []Hash // the two columns: those of all the shares, end to end
	Ends            []End  // one for each share
	Ranks           []Rank // of the first shares, which are the retries
}

// An End says how many hashes of each column belong to the shares up to some share.
type End struct{ Inputs, Outputs uint32 }

// NewPrepare returns a Prepare with copies of some shares.
func NewPrepare(batch BatchID, shares []Share, ranks ...Rank) Prepare {
	p := Prepare{Batch: batch, Ends: slices.Grow([]End(nil), len(shares)), Ranks: ranks}
	for _, share := range shares {
		p.Add(share)
	}
	return p
}

// Add appends a share.
func (p *Prepare) Add(share Share) {
	p.Inputs, p.Outputs = append(p.Inputs, share.Inputs...), append(p.Outputs, share.Outputs...)
	p.EndShare()
}

// EndShare makes a share of the hashes that have been appended to the columns since the last one.
func (p *Prepare) EndShare() {
	p.Ends = append(p.Ends, End{uint32(len(p.Inputs)), uint32(len(p.Outputs))})
}

// Extend appends the shares of q from one up to another.
func (p *Prepare) Extend(q *Prepare, from, to int) {
	ours, theirs, span := p.Start(p.Len()), q.Start(from), q.Span(from, to)
	p.Inputs, p.Outputs, p.Ends = append(p.Inputs, span.Inputs...), append(p.Outputs, span.Outputs...), slices.Grow(p.Ends, to-from)
	for _, end := range q.Ends[from:to] {
		p.Ends = append(p.Ends, End{end.Inputs - theirs.Inputs + ours.Inputs, end.Outputs - theirs.Outputs + ours.Outputs})
	}
}

// Len returns the number of shares.
func (p *Prepare) Len() int { return len(p.Ends) }

// Start returns the end of the shares before the ith.
func (p *Prepare) Start(i int) End {
	if i == 0 {
		return End{}
	}
	return p.Ends[i-1]
}

// Span returns the hashes of the shares from one up to another, as if they were one share.
func (p *Prepare) Span(from, to int) Share {
	start, end := p.Start(from), p.Start(to)
	return Share{p.Inputs[start.Inputs:end.Inputs:end.Inputs], p.Outputs[start.Outputs:end.Outputs:end.Outputs]}
}

// Share returns share i.
func (p *Prepare) Share(i int) Share { return p.Span(i, i+1) }

// Shares lists the shares, which alias the columns.
func (p *Prepare) Shares() []Share {
	shares := slices.Grow([]Share(nil), p.Len())
	for i := range p.Ends {
		shares = append(shares, p.Share(i))
	}
	return shares
}

// Rank returns the rank of share i. A first attempt comes after every retry.
func (p *Prepare) Rank(i int) Rank {
	if i < len(p.Ranks) {
		return p.Ranks[i]
	}
	return Rank{Period: math.MaxUint64}
}

// NeedsResolve reports whether a shard keeps share i after voting on it: it has
// the share's hashes locked, or may have them reserved.
func (p *Prepare) NeedsResolve(i int, vote Vote) bool {
	return vote == Yes || vote == Busy && i < len(p.Ranks)
}

// HasEmptyShare reports whether some share has no hashes.
func (p *Prepare) HasEmptyShare() bool {
	last, smallest := uint32(0), uint32(1)
	for _, end := range p.Ends {
		last, smallest = end.Inputs+end.Outputs, min(smallest, end.Inputs+end.Outputs-last)
	}
	return smallest == 0
}

// Bytes is about the size of the encoding of p.
func (p *Prepare) Bytes() int {
	return listBytes + RankBytes*len(p.Ranks) + shareBytes*len(p.Ends) + HashBytes*(len(p.Inputs)+len(p.Outputs))
}

// Code writes or reads p.
func (p *Prepare) Code(c *wire.Codec) {
	if !c.Since(release.Columns) {
		p.codeRows(c)
		return
	}
	p.Batch.Code(c)
	var total End
	if ends := wire.Length(c, &p.Ends, 1); c.Reading() {
		c.Require(len(ends) <= MaxBatchAttempts)
		total = readSizes(c, ends)
	} else {
		total = writeSizes(c, ends)
	}
	codeHashes(c, &p.Inputs, int(total.Inputs))
	codeHashes(c, &p.Outputs, int(total.Outputs))
	p.codeRanks(c)
}

func (p *Prepare) codeRanks(c *wire.Codec) {
	wire.Slice(c, &p.Ranks, 2, (*Rank).Code)
	c.Require(len(p.Ranks) <= len(p.Ends) && len(p.Ends) <= MaxBatchAttempts)
}

// Each share has a size byte, whose halves count its inputs and outputs. If they do not fit,
// the byte is largeShare, and the two counts come after all the size bytes.
const largeShare = 0xff

func writeSizes(c *wire.Codec, ends []End) (total End) {
	var large []End
	sizes := make([]byte, len(ends))
	for i, end := range ends {
		size := End{end.Inputs - total.Inputs, end.Outputs - total.Outputs}
		if sizes[i], total = byte(size.Inputs<<4|size.Outputs), end; size.Inputs|size.Outputs > 0xf || sizes[i] == largeShare {
			sizes[i], large = largeShare, append(large, size)
		}
	}
	c.Fixed(sizes)
	for i := range large {
		large[i].codeSize(c)
	}
	return total
}

func readSizes(c *wire.Codec, ends []End) (total End) {
	for i, b := range c.Take(len(ends)) {
		size := End{uint32(b >> 4), uint32(b & 0xf)}
		if b == largeShare {
			size.codeSize(c)
		}
		total = End{total.Inputs + size.Inputs, total.Outputs + size.Outputs}
		ends[i] = total
	}
	return total
}

func (size *End) codeSize(c *wire.Codec) {
	wire.UpTo(c, &size.Inputs, MaxHashes)
	wire.UpTo(c, &size.Outputs, MaxHashes)
}

// Resolve ends some of the shares that a shard has kept; see [Prepare.NeedsResolve]. The shard passes over any others that it names.
// It names at most [MaxBatchAttempts] shares, counting repeats.
type Resolve struct {
	Batch BatchID
	Runs  []Run
}

// A Run frees the hashes of the shares from one up to another, and says whether their swaps stand.
type Run struct {
	From, To uint32 // places in the Prepare
	Keep     bool   // the attempts are confirmed; otherwise the shard undoes the swaps or cancels the reservations
	Number   uint64 // if kept: the largest audit number among each attempt's votes
}

// ResolutionBytes is what each share that a [Resolve] names counts for. That is about its size if it is unlike its neighbours.
const ResolutionBytes = 5

// Add appends a run, or lengthens the last one if the two are alike and adjacent.
func (m *Resolve) Add(run Run) {
	if n := len(m.Runs); n > 0 && m.Runs[n-1] == (Run{m.Runs[n-1].From, run.From, run.Keep, run.Number}) {
		m.Runs[n-1].To = run.To
	} else if run.From < run.To {
		m.Runs = append(m.Runs, run)
	}
}

// Shares returns how many shares the runs name.
func (m *Resolve) Shares() (n int) {
	for _, run := range m.Runs {
		n += int(run.To - run.From)
	}
	return n
}

// Bytes is the most that the encoding of m should take.
func (m *Resolve) Bytes() int { return listBytes + ResolutionBytes*m.Shares() }

func (m *Resolve) code(c *wire.Codec) {
	if m.Batch.Code(c); !c.Since(release.Columns) {
		m.codeRows(c)
		return
	}
	wire.Slice(c, &m.Runs, 4, (*Run).code)
	c.Require(m.Shares() <= MaxBatchAttempts)
}

// code refuses what rows could not say, since a shard may have to log at an earlier level than it was told at.
func (r *Run) code(c *wire.Codec) {
	shares := r.To - r.From
	wire.UpTo(c, &r.From, MaxBatchAttempts)
	if wire.UpTo(c, &shares, MaxBatchAttempts+1-r.From); c.Reading() {
		r.To = r.From + shares
	}
	c.Require(shares > 0)
	c.Bools(&r.Keep)
	wire.Number(c, &r.Number)
}

// CodeHashList writes or reads a length and then the hashes, which it does not copy as it reads.
func CodeHashList(c *wire.Codec, hashes *[]Hash) {
	n := len(*hashes)
	wire.UpTo(c, &n, len(c.Unread())/HashBytes)
	codeHashes(c, hashes, n)
}
