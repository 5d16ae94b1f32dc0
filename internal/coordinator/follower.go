package coordinator

import (
	"slices"

	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/protocol/release"
	"kestrel.example/kestrel/internal/replica/witness"
)

// This file tells a restore what a coordinator's log says of each batch.

// A Batch is an Admit, and what became of its attempts.
type Batch struct {
	ID      protocol.BatchID
	Refs    []protocol.Ref
	Fates   []Fate // one for each attempt
	Parts   []Part
	Orders  map[uint32]Order // by attempt
	Doubted bool             // see [Follower.Doubts]
}

// A Fate is what the log says of one attempt. If it says none of these, the attempt was refused, or failed and was to be tried again.
type Fate struct {
	Undecided, Confirmed, Rejected bool
	Outside                        bool // of the audit's cut, if it is confirmed
}

// A Part says to which attempt each of one shard's shares belongs.
type Part struct {
	Shard    uint16
	Attempts []uint32
}

// An Order is the issuer's payment that an attempt carries.
type Order struct {
	Bytes  []byte
	Change protocol.Supply
	Err    error // why its home does not count it
}

// A Follower is a replay that notes what becomes of each batch.
type Follower struct {
	Replay
	// Doubts marks the batches that are admitted from now on.
	Doubts bool

	audit    uint64
	open     []followed
	finished []*Batch
}

type followed struct {
	of      *batch
	doubted bool
}

// Follow starts with the batches that are open in the checkpoint.
func (r Replay) Follow(audit uint64) *Follower {
	f := &Follower{Replay: r, audit: audit}
	f.noteBatches()
	return f
}

// Apply takes the next entry.
func (f *Follower) Apply(entry []byte) {
	f.Replay.Apply(entry)
	f.noteBatches()
}

// noteBatches misses none, since an entry admits its batch last.
func (f *Follower) noteBatches() {
	f.open = slices.DeleteFunc(f.open, func(b followed) bool {
		finished := f.ledger.batch(b.of.batch) != b.of
		if finished {
			f.finished = append(f.finished, f.describe(b))
		}
		return finished
	})
	for _, b := range f.ledger.batches[len(f.open):] {
		f.open = append(f.open, followed{b, f.Doubts})
	}
}

func (f *Follower) describe(open followed) *Batch {
	b := open.of
	d := &Batch{ID: b.batch, Refs: b.refs, Fates: make([]Fate, len(b.refs)), Doubted: open.doubted}
	for i, fate := range b.fates {
		d.Fates[i] = Fate{fate.verdict == undecided, fate.verdict == confirmed, fate.verdict == rejected, fate.number >= f.audit}
	}
	for _, p := range b.parts {
		d.Parts = append(d.Parts, Part{p.shard, p.attempts})
	}
	for _, o := range b.orders {
		if d.Orders == nil {
			d.Orders = map[uint32]Order{}
		}
		d.Orders[o.attempt] = f.judgeOrder(b.refs[o.attempt], o.bytes)
	}
	return d
}

func (c *Coordinator) judgeOrder(ref protocol.Ref, bytes []byte) Order {
	change, err := c.ledger.checkOrder(&c.Issuer, &protocol.Swap{Ref: ref, Order: bytes})
	return Order{slices.Clone(bytes), change, err}
}

// TakeFinished returns the batches that have been finished since the last call.
func (f *Follower) TakeFinished() (finished []*Batch) {
	finished, f.finished = f.finished, nil
	return finished
}

// Unfinished returns the rest, for when the log has ended.
func (f *Follower) Unfinished() (batches []*Batch) {
	for _, b := range f.open {
		batches = append(batches, f.describe(b))
	}
	return batches
}

// SettledBefore returns an expiry before which no payment can get an outcome but by the batches that are finished.
func (f *Follower) SettledBefore() int64 {
	earliest := f.ledger.sealableBefore()
	for _, b := range f.open {
		for i := range b.of.refs {
			earliest = min(earliest, b.of.refs[i].Expiry)
		}
	}
	return earliest
}

// BetweenAttempts lists the payments that are admitted, and have no attempt under way.
func (f *Follower) BetweenAttempts() (tags []protocol.Tag) {
	for _, w := range f.ledger.betweenAttempts() {
		tags = append(tags, w.swap.Tag)
	}
	return tags
}

// Handovers returns all that the log holds.
func (f *Follower) Handovers() protocol.Handovers { return f.ledger.homes.Handovers }

// NeedsStamps reports whether the log requires them.
func (f *Follower) NeedsStamps() bool { return f.ledger.needsStamps }

// Level returns the highest that the log has reached.
func (f *Follower) Level() release.Level { return f.ledger.record.Level() }

// A Script writes a coordinator's log, so that a restore can be tested and timed without a cluster.
type Script struct {
	Audit uint64 // the number of the newest audit
	time  int64
}

// Move returns the entries by which a range goes from one shard to a new one.
func (s *Script) Move(r, from, to uint16) (entries [][]byte) {
	for _, c := range []*change{
		{goal: protocol.Goal{Number: 2, Shards: []uint16{from, to}, Coordinators: 1}},
		{begun: []protocol.Move{{Number: 1, From: from, To: to, Ranges: []uint16{r}}}, ended: []ending{{source: from, done: true}}},
	} {
		e := entry{request: witness.Request{Level: release.Newest}, time: s.time, change: c}
		entries = append(entries, e.encode())
	}
	return entries
}

// Entry moves log time, decides and finishes one batch as far as its fates say, and admits another. Either may be nil.
func (s *Script) Entry(time int64, ended, begun *Batch) []byte {
	e := entry{request: witness.Request{Level: release.Newest}, time: time, elapsed: max(time-s.time, 0), audit: s.Audit}
	if s.time = max(s.time, time); ended != nil {
		d := decide{batch: ended.ID}
		for i, f := range ended.Fates {
			switch {
			case f.Confirmed && f.Outside:
				d.add(fate{confirmed, s.Audit}, uint32(i))
			case f.Confirmed:
				d.add(fate{verdict: confirmed}, uint32(i))
			case f.Rejected:
				d.add(fate{verdict: rejected}, uint32(i))
			case !f.Undecided:
				d.add(fate{verdict: retried}, uint32(i))
			}
		}
		if e.decides = []decide{d}; !slices.ContainsFunc(ended.Fates, func(f Fate) bool { return f.Undecided && !f.Confirmed && !f.Rejected }) {
			e.finished = []protocol.BatchID{ended.ID}
		}
	}
	if begun != nil {
		e.term, e.admit = begun.ID.Term, admit{batch: begun.ID, refs: begun.Refs}
		for _, p := range begun.Parts {
			e.admit.parts = append(e.admit.parts, part{shard: p.Shard, attempts: p.Attempts})
		}
		for i := uint32(0); len(e.admit.orders) < len(begun.Orders); i++ {
			if o, has := begun.Orders[i]; has {
				e.admit.orders = append(e.admit.orders, order{i, o.Bytes})
			}
		}
	}
	return e.encode()
}
