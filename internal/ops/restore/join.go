package restore

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"kestrel.example/kestrel/internal/coordinator"
	"kestrel.example/kestrel/internal/ops/coinkey"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/shard"
)

// A step is one unit of the pipeline's work. Steps are joined side by side, and applied in their order.
type step struct {
	cut *cut

	home *home
	news *homeNews // comes after the steps of its batches

	batch     *coordinator.Batch
	handovers protocol.Handovers // by which its orders have their home
	parts     []*shard.Part      // one for each that the Admit names, or nil if that shard's log lacks it
	joined    chan struct{}      // is closed once the rest is filled in

	proven   []payment      // outside the cut
	inCut    []payment      // without their hashes
	rejected []protocol.Ref // by the log
	open     []protocol.Tag // admitted, and not decided
	hopeful  []protocol.Tag // those of them that no shard is known to have failed
	standing []protocol.Share
}

// A partName names what one shard has of one batch.
type partName struct {
	coordinator, shard uint16
	batch              protocol.BatchID
}

type shardFeed struct {
	news     <-chan shardNews
	horizons []protocol.Horizon
}

type homeFeed struct {
	*home
	news <-chan homeNews
	time int64
}

// A pairer finds each batch's parts. It takes news only as it needs them, so the order of its steps follows from the logs alone.
type pairer struct {
	ctx    context.Context
	homes  []*homeFeed
	shards map[uint16]*shardFeed
	parts  map[partName]*shard.Part // that no Admit has named yet
	emit   func(*step)
}

// run keeps the coordinators level by their log times, so few parts wait for their batches, and few payments for their inputs.
func (p *pairer) run() {
	for len(p.homes) > 0 {
		h := slices.MinFunc(p.homes, func(a, b *homeFeed) int { return cmp.Compare(a.time, b.time) })
		news, ok := receive(p.ctx, h.news)
		if h.time = news.time; !ok {
			p.homes = slices.DeleteFunc(p.homes, func(other *homeFeed) bool { return other == h })
			continue
		}
		for _, b := range news.batches {
			s := &step{home: h.home, batch: b, handovers: news.handovers, joined: make(chan struct{})}
			for _, of := range b.Parts {
				s.parts = append(s.parts, p.take(partName{h.number, of.Shard, b.ID}))
			}
			p.emit(s)
		}
		p.emit(&step{home: h.home, news: &news})
	}
	for _, number := range slices.Sorted(maps.Keys(p.shards)) {
		for p.advance(number) {
		}
	}
}

// take returns nil if the shard's log has no such part.
func (p *pairer) take(name partName) *shard.Part {
	for feed := p.shards[name.shard]; feed != nil && p.parts[name] == nil; {
		if closed := int(name.coordinator) < len(feed.horizons) && feed.horizons[name.coordinator].Closes(name.batch); closed || !p.advance(name.shard) {
			break
		}
	}
	defer delete(p.parts, name)
	return p.parts[name]
}

func (p *pairer) advance(number uint16) bool {
	feed := p.shards[number]
	news, ok := receive(p.ctx, feed.news)
	for _, part := range news.parts {
		p.parts[partName{part.Coordinator, number, part.Batch}] = part
	}
	if feed.horizons = news.horizons; news.cut != nil {
		p.emit(&step{cut: news.cut})
	}
	return ok
}

// orphans returns the shares outside the cut that stand, and whose Admits are in no log. A Resolve has confirmed those that are kept.
func (p *pairer) orphans() (kept, standing []protocol.Share) {
	names := slices.SortedFunc(maps.Keys(p.parts), func(a, b partName) int {
		return cmp.Or(cmp.Compare(a.coordinator, b.coordinator), a.batch.Compare(b.batch), cmp.Compare(a.shard, b.shard))
	})
	for _, name := range names {
		for i, share := range p.parts[name].Shares {
			fate := p.parts[name].Fates[i]
			if fate.Kept && fate.Outside {
				kept = append(kept, share)
			}
			if fate.Stands && (fate.Outside || !fate.Kept) {
				standing = append(standing, share)
			}
		}
	}
	return kept, standing
}

// votes is what the shards say of one attempt.
type votes struct {
	ins, outs int32
	unknown   bool // a shard's log lacks its share
	hashless  bool // or only the share's hashes
	failed    bool // a vote was not yes, or its share has been undone
	kept      bool
	outside   bool // of the cut
}

// count requires every part that the Admit names, since a payment that lacks one may balance by chance.
func (s *step) count() []votes {
	all := make([]votes, len(s.batch.Refs))
	for i, of := range s.batch.Parts {
		p := s.parts[i]
		if p != nil && len(p.Fates) != len(of.Attempts) {
			s.parts[i] = nil
		}
		for share, attempt := range of.Attempts {
			v := &all[attempt]
			if s.parts[i] == nil {
				v.unknown, v.failed = true, v.failed || p != nil // it has voted "never"
				continue
			}
			fate := p.Fates[share]
			v.failed, v.kept, v.outside = v.failed || !fate.Stands, v.kept || fate.Kept, v.outside || fate.Outside
			if p.Shares == nil || p.Shares[share].Len() == 0 {
				v.hashless = true
			} else {
				v.ins, v.outs = v.ins+int32(len(p.Shares[share].Inputs)), v.outs+int32(len(p.Shares[share].Outputs))
			}
		}
	}
	return all
}

// join puts a batch's payments together, and checks their sums.
//
// An attempt is proven if a Decide or a Resolve confirms it, whatever votes the replay has cast. It is also proven if its Admit
// accepted it and all its votes are yes, since the answer leaves before the Decide. Any other Decide outranks those votes.
func (s *step) join(hasher *coinkey.Hasher, values []uint64) []uint64 {
	b, all := s.batch, s.count()
	place := make([]int32, len(all)) // in s.proven, counting from 1
	s.proven = make([]payment, 0, len(all))
	total := 0
	for i, v := range all {
		p, fate := payment{Ref: b.Refs[i], ins: int(v.ins), home: s.home.number}, b.Fates[i]
		if order, has := b.Orders[uint32(i)]; has {
			p.order = new(order)
		}
		allYes := !v.unknown && !v.failed && (v.hashless || v.ins+v.outs > 0)
		switch {
		case fate.Confirmed:
			v.outside = fate.Outside
		case fate.Rejected:
			s.rejected = append(s.rejected, p.Ref)
			continue
		case !fate.Undecided:
			continue
		case !v.kept && !allYes:
			if s.open = append(s.open, p.Tag); !v.failed {
				s.hopeful = append(s.hopeful, p.Tag)
			}
			continue
		}
		if !v.outside {
			s.inCut = append(s.inCut, p)
			continue
		}
		if v.unknown || v.hashless {
			p.verdict = LacksAShare
		}
		s.proven, total = append(s.proven, p), total+int(v.ins+v.outs)
		place[i] = int32(len(s.proven))
	}
	values = hasher.AppendValues(values[:0], s.gather(all, place, total))
	for i, rest := 0, values; i < len(s.proven); i++ {
		p := &s.proven[i]
		if p.verdict == "" {
			p.verdict = p.check(rest[:len(p.hashes)])
		}
		rest = rest[len(p.hashes):]
	}
	return values
}

// gather lays the proven payments' hashes end to end, and notes the shares of undecided attempts that stand.
func (s *step) gather(all []votes, place []int32, total int) []protocol.Hash {
	hashes := make([]protocol.Hash, total)
	for i, rest := 0, hashes; i < len(all); i++ {
		if v := &all[i]; place[i] > 0 {
			s.proven[place[i]-1].hashes, rest = rest[:v.ins+v.outs], rest[v.ins+v.outs:]
			v.ins, v.outs = 0, v.ins // from here on, where the next of each goes
		}
	}
	for i, part := range s.parts {
		for n := 0; part != nil && n < len(part.Shares); n++ {
			attempt, share := s.batch.Parts[i].Attempts[n], &part.Shares[n]
			if v := &all[attempt]; place[attempt] > 0 {
				to := s.proven[place[attempt]-1].hashes
				v.ins += int32(copy(to[v.ins:], share.Inputs))
				v.outs += int32(copy(to[v.outs:], share.Outputs))
			} else if s.batch.Fates[attempt].Undecided && part.Fates[n].Stands {
				s.standing = append(s.standing, *share)
			}
		}
	}
	return hashes
}
