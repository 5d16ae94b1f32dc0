package consensus

import (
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
// than a link ever carries. When they bring nothing, we therefore ask for the end of the holder's log in pieces. Those
// travel as heartbeats do, and are smaller than the padded ones without which the holder would count as silent.
const (
	// pieceBytes leaves room for the rest of a [Piece], within the size of a padded heartbeat.
	pieceBytes = 1400
	// maxPiecesAsked bounds one request, and so what waits in the lane of the heartbeats.
	maxPiecesAsked = 128
	// maxPieces bounds the end of a log. It is far more than a leader ever has uncommitted.
	maxPieces = 1 << 20
)

// A span is a run of a log, named by its ends. Every log that has both has the same entries between them.
type span struct{ after, through storage.Position }

// pieces asks for the ends of logs, and answers such requests.
type pieces struct {
	*Config
	getting [protocol.Hosts]assembly
	giving  [protocol.Hosts]encoded
}

// An encoded is the span that a peer last asked for.
type encoded struct {
	span
	data []byte
}

// An assembly is what we have of the end of one peer's log.
type assembly struct {
	behind bool             // that log is newer than ours
	last   storage.Position // the end of our log
	lastAt time.Duration    // and since when both have been so

	span
	count   uint32 // of pieces in the span; 0 until one has come
	have    map[uint32][]byte
	lacking uint32 // the first piece that we may lack

	asked             int // pieces, in the last request
	askedAt           time.Duration
	firstAt, latestAt time.Duration // when pieces of the last answer came
}

// hear asks a peer for pieces, if a poll waits for its log and ours has stopped growing. A heartbeat that echoes one
// from after the last request has come behind the answer to that, so whatever is still missing has been lost.
// An answer holds up the heartbeats behind it from its first piece to its last. A request doubles while that is brief, and otherwise halves.
func (c *pieces) hear(at logState, p *peers.Peer, hasRoom bool) {
	now, a, last := c.View.Now, &c.getting[p.Host], at.tail.last()
	if !c.View.Polling() || !last.Before(p.Last) || at.leads() || !hasRoom {
		*a = assembly{}
		return
	}
	// What is committed may be long, and comes far sooner by a pull. So that has more time, and takes over again if it brings anything.
	lacksCommit, patience := p.Commit.Index > at.commit && !at.tail.has(p.Commit), source.Silence
	if lacksCommit {
		patience = timing.GiveUp
	}
	if !a.behind || a.last != last && (a.asked == 0 || lacksCommit || !last.Before(a.through)) {
		*a = assembly{behind: true, last: last, lastAt: now}
	}
	if now-a.lastAt < patience || p.AnsweredAt <= a.askedAt {
		return
	}
	wanted := max(a.asked/2, 1)
	if a.asked == 0 {
		a.span = span{last, p.Last}
	} else if a.firstAt > a.askedAt && a.latestAt-a.firstAt < timing.Repeat {
		wanted = min(2*a.asked, maxPiecesAsked)
	}
	request := &PieceRequest{After: a.after, Through: a.through}
	for a.have[a.lacking] != nil {
		a.lacking++
	}
	for i := a.lacking; i < max(a.count, 1) && len(request.Numbers) < wanted; i++ {
		if a.have[i] == nil {
			request.Numbers = append(request.Numbers, i)
		}
	}
	a.asked, a.askedAt = len(request.Numbers), now
	c.Send(p.Host, request)
}

// serve answers a request. If our log lacks either end of the span, it sends the first piece of the one that the peer needs.
func (c *pieces) serve(at logState, p *peers.Peer, m *PieceRequest) {
	s, numbers := span{m.After, m.Through}, m.Numbers
	if !at.tail.has(s.after) {
		s.after, numbers = p.Commit, []uint32{0} // the logs have parted
	}
	if !at.tail.has(s.through) {
		s.through, numbers = at.tail.last(), []uint32{0}
	}
	if !at.tail.has(s.after) || s.through.Index <= s.after.Index {
		return
	}
	e := &c.giving[p.Host]
	if e.span != s {
		*e = encoded{s, storage.AppendRun(nil, runOf(s.after, at.tail.between(s.after.Index, s.through.Index)))}
	}
	count := uint32((len(e.data) + pieceBytes - 1) / pieceBytes)
	for _, i := range numbers {
		if i < count && count <= maxPieces {
			data := e.data[int(i)*pieceBytes:]
			c.Send(p.Host, &Piece{After: s.after, Through: s.through, Commit: at.commit, Number: i, Count: count, Data: data[:min(len(data), pieceBytes)]})
		}
	}
}

// take returns an offer once all the pieces of a span have come. Taken whole, it cannot leave our log older than it was.
func (c *pieces) take(at logState, from *peers.Peer, m *Piece) *LogOffer {
	a, s := &c.getting[from.Host], span{m.After, m.Through}
	if a.asked == 0 || a.count > 0 && s != a.span && m.Number != 0 {
		return nil
	}
	if s != a.span || m.Count != a.count {
		a.span, a.count, a.have, a.lacking = s, m.Count, map[uint32][]byte{}, 0
	}
	a.have[m.Number] = slices.Clone(m.Data)
	if a.latestAt = c.View.Now; a.firstAt <= a.askedAt {
		a.firstAt = a.latestAt
	}
	if len(a.have) < int(a.count) {
		return nil
	}
	var data []byte
	for i := range a.count {
		data = append(data, a.have[i]...)
	}
	*a = assembly{}
	run, err := storage.ParseRun(data)
	if err != nil || (span{run.After, run.Last()}) != s || !at.tail.last().Before(s.through) {
		return nil
	}
	for len(run.Entries) > 0 { // our log may have grown meanwhile
		first, rest := run.Cut(1)
		if first.Last().Index > at.commit && !at.tail.has(first.Last()) {
			break
		}
		run = rest
	}
	return &LogOffer{Last: s.through, Commit: m.Commit, Run: run}
}

// step frees the memory once no poll is under way.
func (c *pieces) step() {
	if !c.View.Polling() {
		clear(c.getting[:])
		clear(c.giving[:])
	}
}
