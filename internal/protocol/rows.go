package protocol

import "kestrel.example/kestrel/internal/protocol/wire"

// Below level 3, orders and votes are written a share at a time. This file converts to and from those bytes.

func (p *Prepare) codeRows(c *wire.Codec) {
	p.Batch.Code(c)
	for i := range wire.Length(c, &p.Ends, 1) {
		var share Share
		if !c.Reading() {
			share = p.Share(i)
		}
		if share.Code(c); c.Reading() {
			p.Inputs, p.Outputs = append(p.Inputs, share.Inputs...), append(p.Outputs, share.Outputs...)
			p.Ends[i] = End{uint32(len(p.Inputs)), uint32(len(p.Outputs))}
		}
	}
	p.codeRanks(c)
}

func (m *Resolve) codeRows(c *wire.Codec) {
	var rows []Run // in which only From says which share it is
	for _, run := range m.Runs {
		for share := run.From; share < run.To; share++ {
			rows = append(rows, Run{From: share, Keep: run.Keep, Number: run.Number})
		}
	}
	wire.Grouped(c, &rows, MaxBatchAttempts, func(row *Run) *uint32 { return &row.From }, func(row *Run, c *wire.Codec) {
		c.Bools(&row.Keep)
		wire.Number(c, &row.Number)
	})
	for i := 0; c.Reading() && i < len(rows); i++ {
		m.Add(Run{rows[i].From, rows[i].From + 1, rows[i].Keep, rows[i].Number})
	}
}

func (b *Ballot) codeRows(c *wire.Codec) {
	votes := b.Votes()
	if wire.Enums(c, &votes, Moved); c.Reading() {
		*b = BallotOf(votes...)
	}
}
