package shard

import (
	"log/slog"
	"slices"

	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/protocol/wire"
	"kestrel.example/kestrel/internal/replica/witness/guard"
)

// How a range moves, and why that is safe
//
// Which ranges a shard owns is a fact in its own log. Whatever anyone else believes, it votes and
// answers look-ups only on ranges that it owns at that position. To the rest it says "moved".
//
//	source:       Copying -> Paused ------------> Released --------> Done     or, before Released: CalledOff
//	destination:  Copying ------------> Paused -------------> Done            or, once the source has: CalledOff
//
// While Copying, the source serves the ranges as ever, and its leader streams their hashes, and then their
// changes, through the destination's log (sender.go). Nobody can see that copy. While Paused, no new attempt
// may hold one of their hashes. Once none is held, the leader sends the last changes and a digest. When the
// destination has committed those, its copy is whole, and only then does the source log that it has Released
// the ranges. That step cannot be undone, so all that follows it is one small message, which any leader
// of the source can send, and which makes the destination the owner.
//
//  1. A range never has two owners. The destination takes it only on word of the release, which a
//     source's leader sends only once it and a witness have applied that. A release is never undone: it
//     and a calling off are decided in the source's log alone, and the first excludes the other.
//     Every step names its move, and a log ignores all but its latest, so no late step can repeat one.
//  2. No coin is lost or made. When the stream ends no hash of the ranges is held, so the source's set is
//     final, and no Resolve can need it. Every replica of the source checks the digest of the destination's
//     copy before it releases. A whole copy is dropped only if the source has called the move off,
//     and is owned before the source drops its own. A leader tells of either only with a witness.
//  3. An attempt's outcome stands. A share with any input or output in a range that is paused or
//     not owned is voted Moved, which is stored like any vote, and holds nothing. A stored vote is
//     repeated whoever owns the range by then. The payment's next attempt is split afresh.
//  4. An audit counts each range once. A view holds only ranges that are owned, and the pause and
//     the change of owner both end the shard's view of every audit so far. The group that numbers
//     audits begins none from ordering a pause until it has logged how the move ended, and names
//     the owners as the shards to read. So all views that can be read agree about who owns what.
//
// The coordinator only says when to begin and when to pause. The shards finish a released move by
// themselves. A source calls it off if its pause lasts too long, or if it changes leader during the pause.

// maxChunksAhead bounds how far a chunk may overtake one that is missing.
const maxChunksAhead = 1 << 10

// ownership is the ranges that a shard owns, and its latest move. It follows from the log.
type ownership struct {
	*common
	cuts   *cuts
	groups *[]group // which it only reads

	places []protocol.Forward // by range: this shard, or the last owner that it knows of
	open   []bool             // by range: owned and not paused

	move      protocol.Move
	stage     protocol.Stage
	copy      incoming  // if this is the move's destination
	sum       guard.Sum // of the move; its stage has a witness
	openSum   guard.Sum
	placesSum guard.Sum
}

// incoming is how much of a stream has been applied.
type incoming struct {
	stream protocol.Stream
	next   uint32   // every chunk before this one
	ahead  []uint32 // and these, ascending
	end    uint32   // the number of chunks, once the last has come
	digest uint64   // from the last chunk
}

func newOwnership(c *cuts, groups *[]group) ownership {
	o := ownership{common: c.common, cuts: c, groups: groups, open: make([]bool, c.Layout.Ranges())}
	for r, owner := range c.Layout.Owners().Shards {
		o.places, o.open[r] = append(o.places, protocol.Forward{Range: uint16(r), Shard: owner}), owner == c.Self.Group
	}
	return o
}

func (o *ownership) rangeOf(h *protocol.Hash) uint16 { return uint16(h.Part(o.Layout.PartBits)) }

func (o *ownership) owns(r uint16) bool { return o.places[r].Shard == o.Self.Group }

// count returns how many ranges the shard owns.
func (o *ownership) count() (n int) {
	for r := range o.places {
		if o.owns(uint16(r)) {
			n++
		}
	}
	return n
}

func (o *ownership) isSource() bool { return o.move.From == o.Self.Group }

// moves reports whether a range is one of the latest move's.
func (o *ownership) moves(r uint16) bool {
	_, found := slices.BinarySearch(o.move.Ranges, r)
	return found
}

// expects reports whether a range is being copied to this shard.
func (o *ownership) expects(r uint16) bool {
	return o.stage <= protocol.Paused && !o.isSource() && o.moves(r)
}

// admits reports whether every hash of a share is in an open range.
func (o *ownership) admits(share protocol.Share) bool {
	return o.allOpen(share.Inputs) && o.allOpen(share.Outputs)
}

func (o *ownership) allOpen(hashes []protocol.Hash) bool {
	for i := range hashes {
		if !o.open[o.rangeOf(&hashes[i])] {
			return false
		}
	}
	return true
}

// appendForwards says where to look for those of some hashes that this shard does not own.
func (o *ownership) appendForwards(forwards []protocol.Forward, hashes []protocol.Hash) []protocol.Forward {
	for i := range hashes {
		if r := o.rangeOf(&hashes[i]); !o.owns(r) {
			forwards = append(forwards, o.places[r])
		}
	}
	return forwards
}

// advances reports whether an order may change anything.
func (o *ownership) advances(m *protocol.MoveOrder) bool {
	if m.Number != o.move.Number {
		return m.Number > o.move.Number && o.stage != protocol.Paused && o.stage != protocol.Released
	}
	switch m.Stage {
	case protocol.Paused:
		return o.stage == protocol.Copying && o.isSource()
	case protocol.Released:
		return o.frozen() && m.Digest == o.digestOfRanges()
	case protocol.Done:
		return o.stage == protocol.Released
	case protocol.CalledOff:
		return o.stage < protocol.Released
	}
	return false
}

// obey applies an order, from the coordinator or from this shard's own leader.
func (o *ownership) obey(m *protocol.MoveOrder) {
	if !o.advances(m) {
		return
	}
	if m.Number != o.move.Number {
		if o.begin(m.Move); !o.advances(m) {
			return
		}
	}
	switch m.Stage {
	case protocol.Paused:
		o.endViews(m.Audit)
	case protocol.Released:
		o.transfer(protocol.Released)
		return
	case protocol.Done:
		o.Log.Debug("dropped ranges that have moved")
	case protocol.CalledOff:
		o.Log.Debug("move called off")
	}
	if o.enter(m.Stage); m.Stage != protocol.Paused {
		o.dropCopy()
	}
}

// begin takes up a move. One that does not fit what the shard owns is called off at once.
func (o *ownership) begin(m protocol.Move) {
	o.dropCopy()
	o.move, o.stage, o.copy = m, protocol.Copying, incoming{}
	if slices.ContainsFunc(m.Ranges, func(r uint16) bool { return o.owns(r) != o.isSource() }) {
		o.Log.Error("refusing a move that does not fit the ranges that this shard owns", slog.Uint64("move", m.Number))
		o.stage = protocol.CalledOff
	}
}

func (o *ownership) enter(stage protocol.Stage) {
	o.stage = stage
	for _, r := range o.move.Ranges {
		o.open[r] = o.owns(r) && stage != protocol.Paused
	}
}

// transfer makes the move's destination the owner of its ranges.
func (o *ownership) transfer(stage protocol.Stage) {
	for _, r := range o.move.Ranges {
		o.places[r] = protocol.Forward{Range: r, Shard: o.move.To, Move: o.move.Number}
	}
	o.enter(stage)
}

// dropCopy empties those of the move's ranges that the shard does not own.
func (o *ownership) dropCopy() {
	for _, r := range o.move.Ranges {
		if !o.owns(r) {
			o.set.Clear(int(r))
			delete(o.turns, r)
		}
	}
}

// endViews passes an audit's marker, and drops the view of whichever audit is the newest.
func (o *ownership) endViews(audit uint64) {
	c := o.cuts
	c.mark(protocol.Marker{Number: max(c.number, protocol.Towards(c.number, audit)), Over: true})
}

// frozen reports whether this shard has paused its ranges, and no attempt holds one of their hashes any more.
func (o *ownership) frozen() bool {
	if o.stage != protocol.Paused || !o.isSource() {
		return false
	}
	for _, g := range *o.groups {
		for _, b := range g.batches {
			for i := 0; i < b.votes.Len() && b.holding > 0; i++ {
				if b.holds(i) && !o.admits(b.Share(i)) {
					o.Log.Debug("a paused range waits for a held hash")
					return false
				}
			}
		}
	}
	return true
}

// wants reports whether a chunk is of the move that this shard awaits, and is new.
func (o *ownership) wants(m *protocol.Chunk) bool {
	if m.Move != o.move.Number || o.isSource() {
		return false
	}
	if m.Released || o.stage != protocol.Copying {
		return m.Released && o.stage == protocol.Paused
	}
	if order := m.Stream.Compare(o.copy.stream); order != 0 {
		return order > 0 && m.Index < maxChunksAhead
	}
	return m.Index >= o.copy.next && m.Index-o.copy.next < maxChunksAhead && !slices.Contains(o.copy.ahead, m.Index)
}

// take applies a chunk. Those that are in flight together may be applied in any order; see [sender].
func (o *ownership) take(m *protocol.Chunk) {
	if !o.wants(m) {
		return
	}
	if m.Released {
		o.endViews(m.Audit)
		o.transfer(protocol.Done)
		return
	}
	in, set := &o.copy, o.set
	if m.Stream != in.stream {
		o.restart(m.Stream)
	}
	set.Prefetch(m.Present)
	for i := range m.Present {
		if h := &m.Present[i]; o.moves(o.rangeOf(h)) {
			set.Add(h)
		}
	}
	for i := range m.Absent {
		if h := &m.Absent[i]; o.moves(o.rangeOf(h)) {
			set.Remove(h)
		}
	}
	o.takeTurns(m.Turns)
	if m.Last {
		in.end, in.digest = m.Index+1, m.Digest
	}
	in.ahead = append(in.ahead, m.Index)
	for slices.Sort(in.ahead); len(in.ahead) > 0 && in.ahead[0] == in.next; in.next++ {
		in.ahead = in.ahead[1:]
	}
	if in.end != 0 && in.next >= in.end {
		o.endStream()
	}
}

func (o *ownership) restart(stream protocol.Stream) {
	if o.copy.stream != (protocol.Stream{}) {
		o.Log.Debug("the copy of a range began again")
	}
	o.dropCopy()
	o.copy = incoming{stream: stream}
}

// endStream keeps the copy for good, unless it is not what the source has.
func (o *ownership) endStream() {
	if in := o.copy; in.digest != o.digestOfRanges() {
		o.Log.Error("the copy of some ranges differs from their source: asking for it again", slog.Uint64("move", o.move.Number))
		o.restart(protocol.Stream{Term: in.stream.Term, Sequence: in.stream.Sequence + 1})
		return
	}
	o.enter(protocol.Paused)
}

func (o *ownership) digestOfRanges() (digest uint64) {
	for _, r := range o.move.Ranges {
		digest += o.set.PartDigest(int(r))
	}
	return digest + o.turns.digest(o.move.Ranges)
}

// codeStage writes how far the latest move has come.
func (o *ownership) codeStage(c *wire.Codec) {
	wire.Number(c, &o.move.Number)
	wire.Number(c, &o.stage)
}

// code writes or reads all that differs from genesis.
func (o *ownership) code(c *wire.Codec) {
	moved := slices.DeleteFunc(slices.Clone(o.places), func(f protocol.Forward) bool { return f.Move == 0 })
	protocol.CodeForwards(c, &moved)
	o.move.Code(c)
	wire.UpTo(c, &o.stage, protocol.CalledOff)
	o.copy.stream.Code(c)
	wire.Numbers(c, &o.copy.next, &o.copy.end)
	wire.Enums(c, &o.copy.ahead, ^uint32(0))
	wire.Number(c, &o.copy.digest)
	fits := o.fits(o.move) && !slices.ContainsFunc(moved, func(f protocol.Forward) bool { return int(f.Range) >= len(o.places) })
	if c.Require(fits); !fits || !c.Reading() {
		return
	}
	for _, f := range moved {
		o.places[f.Range], o.open[f.Range] = f, f.Shard == o.Self.Group
	}
	o.enter(o.stage)
}

// fits reports whether all of a move's ranges exist.
func (o *ownership) fits(m protocol.Move) bool {
	return len(m.Ranges) == 0 || int(slices.Max(m.Ranges)) < len(o.places)
}
