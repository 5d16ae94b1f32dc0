package consensus

import (
	"maps"
	"slices"
	"time"

	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/replica/peers"
	"kestrel.example/kestrel/internal/replica/source"
	"kestrel.example/kestrel/internal/replica/storage"
	"kestrel.example/kestrel/internal/timing"
)

// A poll waits for the newest log for as long as its holder answers; see package rejoin. So whoever can answer must be
// able to pass its log on. Offers cannot promise that: they take another lane than heartbeats, and one entry may be larger
// than a link ever carries. We therefore ask for the end of the holder's log in pieces. Those travel as heartbeats do,
// and are smaller than the padded ones without which the holder would count as silent.
//
// Each piece should cross the holder's link once. So every replica asks the holder for the pieces in an order of its own, and asks
// the others that are fetching for those that come first in theirs. Nobody waits for anybody else, so a faulty site holds nobody up.
const (
	// pieceBytes leaves room for the rest of a [Piece], within the size of a padded heartbeat.
	pieceBytes = 1400
	// maxPieces bounds the end of a log. It is far more than a leader ever has uncommitted.
	maxPieces = 1 << 20
	// Pieces are numbered from the end of a span, so spans that end alike differ only in their last headPieces, which say where they begin.
	headPieces = 2
	// maxRequestsHeld bounds those of one peer that wait to be answered. Further ones are dropped.
	maxRequestsHeld = int(maxScatter / askInterval)
	// A pull is quicker than pieces would be if it brings quickPullBytes in [timing.GiveUp].
	quickPullBytes = 1 << 20
	// maxPiecesPushed bounds what is sent unasked.
	maxPiecesPushed = 32
	// pieceSilence is how long a peer may go unheard, or pieces fail to come, before we cease to count on them.
	pieceSilence = 2 * peers.TouchTimeout
)

// A span is a run of a log, named by its ends. Every log that has both has the same entries between them.
type span struct{ after, through storage.Position }

// pieces asks for the ends of logs, and answers such requests.
type pieces struct {
	*Config
	last    storage.Position              // the end of our log
	lastAt  time.Duration                 // and since when it has been so, and older than a peer's
	getting *assembly                     // or nil
	tookAt  [protocol.Hosts]time.Duration // when a piece last came

	pushed   [protocol.Hosts]storage.Position // the end of our log when we last did so
	servedAt time.Duration
	giving   [protocol.Hosts]encoded
	requests [protocol.Hosts][]request
}

// A request waits to be answered.
type request struct {
	*PieceRequest
	dueAt time.Duration
}

// An encoded is the span that a peer last asked for.
type encoded struct {
	span
	data []byte
}

// An assembly is what we have of the end of a newer log.
type assembly struct {
	span
	count    uint32 // of pieces in the span; 0 until one has come
	commit   uint64 // the furthest that a sender has committed of it
	have     map[uint32][]byte
	latestAt time.Duration // when a piece last came, or else when we began
	askers   [protocol.Hosts]*asker
}

// holds reports whether a peer's log is as new as the one that we fetch.
func (a *assembly) holds(p *peers.Peer) bool { return !p.Last.Before(a.through) }

// alive reports whether a peer has heard us, and its heartbeats or its pieces still come.
func (c *pieces) alive(p *peers.Peer) bool {
	return p.AnsweredAt != peers.LongAgo && c.View.Now-max(p.HeardAt, c.tookAt[p.Host]) < pieceSilence
}

// newest returns the peer with the newest log, if that is newer than ours. Those that answer promptly come first.
func (c *pieces) newest(at logState) (best *peers.Peer) {
	v := c.View
	prompt := func(p *peers.Peer) bool { return v.Now-p.AnsweredAt < pieceSilence }
	for host := range v.Peers {
		p := &v.Peers[host]
		if !at.last.Before(p.Last) || !c.alive(p) {
			continue
		}
		if best == nil || prompt(p) && !prompt(best) || prompt(p) == prompt(best) && best.Last.Before(p.Last) {
			best = p
		}
	}
	return best
}

// alone reports whether no other peer has all that one has committed.
func (c *pieces) alone(p *peers.Peer) bool {
	return c.View.Count(func(q *peers.Peer) bool { return q != p && c.alive(q) && !q.Last.Before(p.Commit) }) == 0
}

// choose begins or abandons an assembly. One outlives any change of term, and of the replica that leads.
func (c *pieces) choose(at logState, hasRoom bool) {
	v, last := c.View, at.last
	if !v.Polling() || at.leads() || !hasRoom {
		c.getting, c.last, c.lastAt = nil, last, v.Now
		return
	}
	p := c.newest(at)
	if a := c.getting; a != nil && (!last.Before(a.through) || p != nil && !a.holds(p) && v.Now-a.latestAt >= timing.Repeat) {
		c.getting = nil
	}
	if p == nil {
		c.last, c.lastAt = last, v.Now
		return
	}
	// A leader's entries, and those that are committed, may be many, and come far sooner by a pull. So that has time to show its speed.
	// Beside a leader a pull may be slow on purpose, and takes over again if it brings anything.
	lacksCommit, led := p.Commit.Index > at.commit && !at.tail.has(p.Commit), v.Led()
	var patience time.Duration
	switch {
	case lacksCommit:
		patience = timing.GiveUp
	case led:
		patience = source.Silence
	}
	if last != c.last && (led || !c.alone(p) || !at.tail.has(c.last) || at.tail.bytes(c.last.Index, last.Index) > quickPullBytes) {
		if c.last, c.lastAt = last, v.Now; lacksCommit {
			c.getting = nil
		}
	}
	if c.getting == nil && v.Now-c.lastAt >= patience {
		c.getting = &assembly{span: span{last, p.Last}, latestAt: v.Now}
	}
}

// ask sends the requests that are due.
func (c *pieces) ask() {
	v, a := c.View, c.getting
	for host := range v.Peers {
		p := &v.Peers[host]
		if !c.alive(p) || !a.holds(p) && (!p.Assembling || a.count == 0) {
			continue
		}
		if a.askers[host] == nil {
			a.askers[host] = newAsker(v.Now, p)
		}
		orderOf := p.Site
		if a.holds(p) {
			orderOf = v.Own.ID.Site()
		}
		if numbers, wait := a.askers[host].next(v.Now, a, p, orderOf); len(numbers) > 0 {
			c.Send(p.Host, &PieceRequest{After: a.after, Through: a.through, Numbers: numbers, Wait: wait, Stamp: v.Now + wait})
		}
	}
}

// assembling reports whether pieces have lately come, and more are to.
func (c *pieces) assembling() bool {
	return c.getting != nil && c.getting.count > 0 && c.View.Now-c.getting.latestAt < pieceSilence
}

// awaits reports whether we are fetching a log that ends at last, or the beginning of it, and that has not stalled.
func (c *pieces) awaits(last storage.Position) bool {
	return c.getting != nil && !last.Before(c.getting.through) && c.View.Now-c.getting.latestAt < pieceSilence
}

// push sends a short end of our log unasked, and once, to a peer whose requests would take long. So that delay is paid only once.
func (c *pieces) push(at logState, p *peers.Peer) {
	s := span{p.Last, at.last}
	if !c.View.Polling() || at.leads() || p.RoundTrip < peers.TouchTimeout || !p.Last.Before(at.last) || c.pushed[p.Host] == at.last {
		return
	}
	if !at.tail.has(s.after) {
		s.after = p.Commit
	}
	if at.tail.has(s.after) && at.tail.dataBytes(s.after.Index) < maxPiecesPushed*pieceBytes {
		m := &PieceRequest{After: s.after, Through: s.through, Stamp: p.Stamp.At}
		for i := range uint32(maxPiecesPushed) {
			m.Numbers = append(m.Numbers, i)
		}
		c.pushed[p.Host] = at.last
		c.serve(at, p, m)
	}
}

// serve answers a request, from our log or else from the pieces that we have. If our log is as
// new as the span and yet lacks either of its ends, we send the first piece of the one that the peer needs.
func (c *pieces) serve(at logState, p *peers.Peer, m *PieceRequest) {
	s, numbers := span{m.After, m.Through}, m.Numbers
	if at.last.Before(s.through) {
		if a := c.getting; a != nil && a.through == s.through {
			for _, i := range numbers {
				if data := a.have[i]; data != nil {
					c.Send(p.Host, &Piece{After: a.after, Through: a.through, Commit: a.commit, Number: i, Count: a.count, Stamp: m.Stamp, Data: data})
				}
			}
		}
		return
	}
	if !at.tail.has(s.after) {
		s.after, numbers = p.Commit, []uint32{0} // the logs have parted
	}
	if !at.tail.has(s.through) {
		s.through, numbers = at.last, []uint32{0}
	}
	if !at.tail.has(s.after) || s.through.Index <= s.after.Index {
		return
	}
	e := &c.giving[p.Host]
	if c.servedAt = c.View.Now; e.span != s {
		*e = encoded{s, storage.AppendRun(nil, runOf(s.after, at.tail.between(s.after.Index, s.through.Index)))}
	}
	count := uint32((len(e.data) + pieceBytes - 1) / pieceBytes)
	for _, i := range numbers {
		if i < count && count <= maxPieces {
			end := len(e.data) - int(i)*pieceBytes
			c.Send(p.Host, &Piece{After: s.after, Through: s.through, Commit: at.commit, Number: i, Count: count, Stamp: m.Stamp, Data: e.data[max(end-pieceBytes, 0):end]})
		}
	}
}

// take returns an offer once all the pieces of a span have come. Taken whole, it cannot leave our log older than it was.
func (c *pieces) take(at logState, from *peers.Peer, m *Piece) *LogOffer {
	a, s, now := c.getting, span{m.After, m.Through}, c.View.Now
	if a == nil || s.through.Before(a.through) {
		return nil
	}
	switch follows := s.after.Index <= at.commit || at.tail.has(s.after); {
	case a.count == 0 || s.through != a.through:
		if !follows { // it answers a request of some earlier assembly
			return nil
		}
		*a = assembly{span: s, count: m.Count, have: map[uint32][]byte{}, askers: a.askers}
	case follows && s.after.Index > a.after.Index && a.holds(from): // the holder no longer has the beginning in memory, and we no longer need it
		maps.DeleteFunc(a.have, func(i uint32, _ []byte) bool { return i+headPieces >= min(m.Count, a.count) })
		a.span, a.count = s, m.Count
	}
	if k := a.askers[from.Host]; k != nil {
		c.tookAt[from.Host] = now
		k.arrived(now, m.Stamp, from)
	}
	if s == a.span && m.Count == a.count || m.Number+headPieces < min(m.Count, a.count) {
		a.have[m.Number], a.commit, a.latestAt = slices.Clone(m.Data), max(a.commit, m.Commit), now
	}
	if len(a.have) < int(a.count) {
		return nil
	}
	var data []byte
	for i := range a.count {
		data = append(data, a.have[a.count-1-i]...)
	}
	c.getting = nil
	run, err := storage.ParseRun(data)
	if err != nil || (span{run.After, run.Last()}) != a.span || !at.last.Before(a.through) {
		return nil
	}
	for len(run.Entries) > 0 { // our log may have grown meanwhile
		first, rest := run.Cut(1)
		if first.Last().Index > at.commit && !at.tail.has(first.Last()) {
			break
		}
		run = rest
	}
	return &LogOffer{Last: a.through, Commit: a.commit, Run: run}
}

// step sends the requests and answers that are due, and returns when the next will be. It frees the memory once no poll is under way.
func (c *pieces) step(at logState, hasRoom bool) time.Duration {
	now, due := c.View.Now, peers.Never
	if !c.View.Polling() && now-c.servedAt >= pieceSilence {
		clear(c.giving[:])
	}
	if c.choose(at, hasRoom); c.getting != nil {
		c.ask()
		due = now + askInterval
	}
	for host := range protocol.Host(protocol.Hosts) {
		c.requests[host] = slices.DeleteFunc(c.requests[host], func(r request) bool {
			if now < r.dueAt {
				due = min(due, r.dueAt)
				return false
			}
			c.serve(at, &c.View.Peers[host], r.PieceRequest)
			return true
		})
	}
	return due
}
