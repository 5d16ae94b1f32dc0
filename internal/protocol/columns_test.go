package protocol

import (
	"bytes"
	"maps"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"kestrel.example/kestrel/internal/protocol/release"
	"kestrel.example/kestrel/internal/protocol/wire"
)

// plainOrders is [Orders] as the releases below level 3 held and wrote them: an object for each share.
type plainOrders struct {
	head     Orders
	resolves []plainResolve
	prepares []plainPrepare
}

type plainPrepare struct {
	batch  BatchID
	shares []Share
	ranks  []Rank
}

type plainResolve struct {
	batch       BatchID
	resolutions []plainResolution
}

type plainResolution struct {
	share  uint32
	keep   bool
	number uint64
}

func (m *plainOrders) code(c *wire.Codec) {
	wire.Numbers(c, &m.head.Serial, &m.head.Audit.Number)
	c.Bools(&m.head.Audit.Over)
	m.head.Horizon.Code(c)
	resolutions := 0
	wire.Slice(c, &m.resolves, 3, func(r *plainResolve, c *wire.Codec) {
		r.batch.Code(c)
		wire.Grouped(c, &r.resolutions, MaxBatchAttempts, func(res *plainResolution) *uint32 { return &res.share }, func(res *plainResolution, c *wire.Codec) {
			c.Bools(&res.keep)
			wire.Number(c, &res.number)
		})
		resolutions += len(r.resolutions)
		c.Require(resolutions*ResolutionBytes <= MaxOrdersBytes)
	})
	wire.Slice(c, &m.prepares, 3, func(p *plainPrepare, c *wire.Codec) {
		p.batch.Code(c)
		wire.Slice(c, &p.shares, 1, (*Share).Code)
		wire.Slice(c, &p.ranks, 2, (*Rank).Code)
		c.Require(len(p.ranks) <= len(p.shares) && len(p.shares) <= MaxBatchAttempts)
	})
}

// bytes is what those releases counted against [MaxOrdersBytes]. An entry that they refused must be refused for ever.
func (m *plainOrders) bytes() int {
	n := ordersBytes + len(m.head.Horizon.Open) + listBytes*(len(m.resolves)+len(m.prepares))
	for _, r := range m.resolves {
		n += ResolutionBytes * len(r.resolutions)
	}
	for _, p := range m.prepares {
		n += RankBytes * len(p.ranks)
		for _, share := range p.shares {
			n += share.Bytes()
		}
	}
	return n
}

type fataler interface{ Fatalf(string, ...any) }

// sameAsPlain fails unless some bytes of level 2 give the same orders as they did then, or are refused as they were.
func sameAsPlain(t fataler, data []byte) {
	var orders Orders
	var plain plainOrders
	if err, want := wire.UnmarshalAt(release.Guards, data, orders.Code), wire.Unmarshal(data, plain.code); err != want {
		t.Fatalf("read with %v, want %v", err, want)
	} else if err != nil {
		return
	}
	if !bytes.Equal(wire.MarshalAt(release.Guards, nil, orders.Code), wire.Marshal(nil, plain.code)) || orders.Bytes() != plain.bytes() {
		t.Fatalf("read %v of %d bytes, want %v of %d", orders, orders.Bytes(), plain, plain.bytes())
	}
	for i, p := range plain.prepares {
		if orders.Prepares[i].HasEmptyShare() != slices.ContainsFunc(p.shares, func(s Share) bool { return s.Len() == 0 }) {
			t.Fatalf("columns and rows differ on whether a share is empty: %v", p)
		}
	}
	sameAtBothLevels(t, &orders)
}

// sameAtBothLevels fails unless some orders can be written as rows and as columns, and mean the same when each is read.
func sameAtBothLevels(t fataler, orders *Orders) {
	want := wire.MarshalAt(release.Guards, nil, orders.Code)
	for _, level := range []release.Level{release.Guards, release.Columns} {
		var again Orders
		err := wire.UnmarshalAt(level, wire.MarshalAt(level, nil, orders.Code), again.Code)
		if err != nil || !bytes.Equal(wire.MarshalAt(release.Guards, nil, again.Code), want) || again.Bytes() != orders.Bytes() {
			t.Fatalf("at level %d, %v came back as %v (%v)", level, orders, again, err)
		}
	}
}

// refusedOrSound fails if some bytes of level 3 give orders that a log of either level could not hold.
func refusedOrSound(t fataler, data []byte) (refused bool) {
	var orders Orders
	if wire.UnmarshalAt(release.Columns, data, orders.Code) != nil {
		return true
	}
	sameAtBothLevels(t, &orders)
	return false
}

func someShares() *rapid.Generator[[]Share] {
	hash := rapid.Map(rapid.Byte(), func(b byte) Hash { return Hash{0: b, 31: ^b} })
	hashes := rapid.OneOf(rapid.SliceOfN(hash, 0, 2), rapid.SliceOfN(hash, 0, 18), rapid.SliceOfN(hash, 14, 16))
	return rapid.SliceOf(rapid.Custom(func(t *rapid.T) Share { return Share{hashes.Draw(t, "inputs"), hashes.Draw(t, "outputs")} }))
}

func TestWorkIsWhatTheOrdersSay(t *testing.T) {
	resolution := rapid.Map(rapid.Uint32Range(0, 63), func(n uint32) plainResolution { return plainResolution{n % 16, n/16 > 0, uint64(n / 48)} })
	rapid.Check(t, func(t *rapid.T) {
		var plain plainOrders
		for range rapid.IntRange(0, 2).Draw(t, "batches") {
			plain.prepares = append(plain.prepares, plainPrepare{shares: someShares().Draw(t, "shares"), ranks: make([]Rank, rapid.IntRange(0, 1).Draw(t, "ranks"))})
			plain.resolves = append(plain.resolves, plainResolve{resolutions: rapid.SliceOf(resolution).Draw(t, "resolutions")})
		}
		rows := wire.Marshal(nil, plain.code)
		sameAsPlain(t, rows)
		for at := range rows {
			sameAsPlain(t, rows[:at])
		}
		if orders := new(Orders); wire.Unmarshal(rows, orders.Code) == nil {
			columns := wire.MarshalAt(release.Columns, nil, orders.Code)
			for at := range columns {
				if !refusedOrSound(t, columns[:at]) {
					t.Fatalf("took the first %d bytes of %d", at, len(columns))
				}
			}
			columns[rapid.IntRange(0, len(columns)-1).Draw(t, "at")] = rapid.Byte().Draw(t, "byte")
			refusedOrSound(t, columns)
		}
		rows[rapid.IntRange(0, len(rows)-1).Draw(t, "at")] = rapid.Byte().Draw(t, "byte")
		sameAsPlain(t, rows)
	})
}

func FuzzWork(f *testing.F) {
	share := Share{Inputs: []Hash{{1}, {2}}, Outputs: []Hash{{3}}}
	orders := Orders{Resolves: []Resolve{{Runs: []Run{{0, 2, true, 1}, {9, 10, false, 0}}}}, Prepares: []Prepare{NewPrepare(BatchID{}, []Share{share, share, {}}, Rank{1, 2})}}
	f.Add(wire.Marshal(nil, orders.Code))
	f.Add(wire.MarshalAt(release.Columns, nil, orders.Code))
	f.Fuzz(func(t *testing.T, data []byte) {
		sameAsPlain(t, data)
		refusedOrSound(t, data)
	})
}

// A shard whose log is still at level 2 would write these as an entry that every replica refuses.
func TestColumnsRefuseWhatRowsCouldNotSay(t *testing.T) {
	for name, orders := range map[string]Orders{
		"a run past the last share":  {Resolves: []Resolve{{Runs: []Run{{From: MaxBatchAttempts, To: MaxBatchAttempts + 2}}}}},
		"a run of no shares":         {Resolves: []Resolve{{Runs: []Run{{From: 1, To: 1}}}}},
		"a run that goes backwards":  {Resolves: []Resolve{{Runs: []Run{{From: 2, To: 1}}}}},
		"too many shares in all":     {Resolves: []Resolve{{Runs: []Run{{To: MaxBatchAttempts}, {To: 1}}}}},
		"a share of too many hashes": {Prepares: []Prepare{NewPrepare(BatchID{}, []Share{{Inputs: make([]Hash, MaxHashes+1)}})}},
		"too many shares":            {Prepares: []Prepare{NewPrepare(BatchID{}, make([]Share, MaxBatchAttempts+1))}},
	} {
		if !refusedOrSound(t, wire.MarshalAt(release.Columns, nil, orders.Code)) {
			t.Errorf("%s was taken", name)
		}
	}
}

func TestExtendingAPrepareIsAddingItsSharesOneByOne(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		ours, theirs := someShares().Draw(t, "ours"), someShares().Draw(t, "theirs")
		from := rapid.IntRange(0, len(theirs)).Draw(t, "from")
		to := rapid.IntRange(from, len(theirs)).Draw(t, "to")
		got, want := NewPrepare(BatchID{}, ours), NewPrepare(BatchID{}, slices.Concat(ours, theirs[from:to]))
		if got.Extend(new(NewPrepare(BatchID{}, theirs)), from, to); !bytes.Equal(wire.Marshal(nil, got.Code), wire.Marshal(nil, want.Code)) {
			t.Fatalf("got %v, want %v", got, want)
		}
	})
}

func TestABallotIsAListOfVotes(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		want := make([]Vote, rapid.IntRange(1, 200).Draw(t, "shares"))
		b, refusals := NewBallot(len(want)), map[int]Vote{}
		for range rapid.IntRange(0, 30).Draw(t, "changes") {
			share, vote := rapid.IntRange(0, len(want)-1).Draw(t, "share"), Vote(rapid.IntRange(0, int(Moved)).Draw(t, "vote"))
			if b.Set(share, vote); vote == Yes {
				delete(refusals, share)
			} else {
				refusals[share] = vote
			}
			want[share] = vote
		}
		if !slices.Equal(b.Votes(), want) || !maps.Equal(maps.Collect(b.Refusals()), refusals) {
			t.Fatalf("got %v, want %v", b.Votes(), want)
		}
		if !bytes.Equal(wire.Marshal(nil, b.Code), wire.Marshal(nil, func(c *wire.Codec) { wire.Enums(c, &want, Moved) })) {
			t.Fatalf("%v is not written as it was below level 3", want)
		}
		var read Ballot
		data := wire.MarshalAt(release.Columns, nil, b.Code)
		if err := wire.UnmarshalAt(release.Columns, data, read.Code); err != nil || !slices.Equal(read.Votes(), want) || !bytes.Equal(data, wire.MarshalAt(release.Columns, nil, new(BallotOf(want...)).Code)) {
			t.Fatalf("%v came back as %v (%v), or its bytes depend on how it was made", want, read.Votes(), err)
		}
		data[rapid.IntRange(0, len(data)-1).Draw(t, "at")] = rapid.Byte().Draw(t, "byte")
		if wire.UnmarshalAt(release.Columns, data, read.Code) == nil {
			read.Votes() // which panics on a vote beyond the last share
		}
	})
}
