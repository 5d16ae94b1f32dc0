package consensus

import (
	"math"
	"slices"
	"time"

	"kestrel.example/kestrel/internal/base/pace"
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
	// These give the size of the first request over a quick link, and of the largest, which bounds what waits in the lane of the heartbeats.
	firstPiecesAsked, maxPiecesAsked = 8, 128
	// maxPieces bounds the end of a log. It is far more than a leader ever has uncommitted.
	maxPieces = 1 << 20
	// chanceLosses is how many requests in a row may be lost by chance, on a link that is down half of the time.
	chanceLosses = 6
	// maxRequestsHeld bounds those of one peer that wait to be answered. Further ones are dropped.
	maxRequestsHeld = 16
	// repeatInterval is the time between the requests of [assembly.repeat].
	repeatInterval = peers.HeartbeatInterval / 2
	// maxScatter bounds [scatter].
	maxScatter = peers.TouchTimeout
)

// A span is a run of a log, named by its ends. Every log that has both has the same entries between them.
type span struct{ after, through storage.Position }

// pieces asks for the ends of logs, and answers such requests.
type pieces struct {
	*Config
	getting  [protocol.Hosts]assembly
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

// An assembly is what we have of the end of one peer's log.
type assembly struct {
	behind bool             // that log is newer than ours
	last   storage.Position // the end of our log
	lastAt time.Duration    // and since when both have been so

	span
	count   uint32 // of pieces in the span; 0 until one has come
	have    map[uint32][]byte
	lacking uint32 // the first piece that we may lack

	size              int        // of a request, in pieces; 0 until the first
	failures          int        // requests in a row that have brought nothing
	repeats           pace.Timer // see repeat
	repeated          int
	begunAt           time.Duration // when the first request was made
	next              *PieceRequest // to be sent at askedAt
	askedAt, wait     time.Duration // of the last request
	firstAt, latestAt time.Duration // when pieces of the last answer came
}

// missing lists the first few pieces that we lack.
func (a *assembly) missing(most int) (numbers []uint32) {
	for a.have[a.lacking] != nil {
		a.lacking++
	}
	for i := a.lacking; (i < a.count || a.count == 0) && len(numbers) < most; i++ {
		if a.have[i] == nil {
			numbers = append(numbers, i)
		}
	}
	return numbers
}

// repeat returns a further request, if a link without a queue has brought nothing for a while. It loses most frames then, and a request
// for each answered heartbeat is too few. The more of these it has lost for each piece, the more pieces the next asks for.
func (a *assembly) repeat(now time.Duration, p *peers.Peer) *PieceRequest {
	lossy := a.size > 0 && now-max(a.latestAt, a.begunAt) > timing.Repeat && p.RoundTrip < timing.Repeat && now-p.HeardAt < peers.TouchTimeout
	if !lossy || !a.repeats.Due(now, repeatInterval) {
		return nil
	}
	a.repeated++
	numbers := a.missing(min(1+a.repeated/(len(a.have)+1), firstPiecesAsked))
	return &PieceRequest{After: a.after, Through: a.through, Numbers: numbers, Wait: scatter(a.repeated, math.Sqrt2, p)}
}

// hear asks a peer for pieces, if a poll waits for its log and ours has stopped growing. A heartbeat that echoes one
// from after the last request has come behind the answer to that, so whatever is still missing has been lost.
// An answer holds up the heartbeats behind it from its first piece to its last. A request doubles while that is brief, and halves if it is not.
// It also halves if several in a row bring nothing, unless the heartbeats show that there is no queue.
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
	if !a.behind || a.last != last && (a.size == 0 || lacksCommit || !last.Before(a.through)) {
		*a = assembly{behind: true, last: last, lastAt: now}
	}
	if now-a.lastAt < patience || a.next != nil || p.AnsweredAt <= a.askedAt+a.wait {
		return
	}
	answered, quick := a.firstAt > a.askedAt, p.RoundTrip < timing.Repeat
	switch {
	case a.size == 0:
		a.span, a.size, a.begunAt = span{last, p.Last}, 1, now
		if quick {
			a.size = firstPiecesAsked
		}
	case answered && a.latestAt-a.firstAt < timing.Repeat:
		a.size = min(2*a.size, maxPiecesAsked)
	case answered || !quick && a.failures >= chanceLosses:
		a.size = max(a.size/2, 1)
	}
	if a.failures++; answered || a.askedAt == 0 {
		a.failures = 0
	}
	a.askedAt, a.wait = now+scatter(a.failures, math.Phi, p), scatter(a.failures, math.Sqrt2, p)
	a.next = &PieceRequest{After: a.after, Through: a.through, Numbers: a.missing(a.size), Wait: a.wait}
}

// scatter returns by how much to put off a request, or its answer, after some in a row have brought nothing. Heartbeats leave by their own clock,
// and so get through a link that goes up and down. What is sent at once in reply to something may meet it down every time.
// The delay is a share of the round trip, which moves by an irrational step, so that no period keeps pace with it.
func scatter(failures int, step float64, p *peers.Peer) time.Duration {
	_, share := math.Modf(float64(failures) * step)
	return time.Duration(share * float64(min(max(p.RoundTrip, timing.RoundTrip), maxScatter)))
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
	if a.size == 0 || a.count > 0 && s != a.span && m.Number != 0 {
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

// step sends the requests and answers that are due, and returns when the next will be. It frees the memory once no poll is under way.
func (c *pieces) step(at logState) time.Duration {
	if !c.View.Polling() {
		clear(c.getting[:])
		clear(c.giving[:])
	}
	now, due := c.View.Now, peers.Never
	for host := range protocol.Host(protocol.Hosts) {
		if a := &c.getting[host]; a.next != nil && now >= a.askedAt {
			c.Send(host, a.next)
			a.next, a.askedAt = nil, now
		} else if a.next != nil {
			due = min(due, a.askedAt)
		}
		if again := c.getting[host].repeat(now, &c.View.Peers[host]); again != nil {
			c.Send(host, again)
			due = min(due, now+repeatInterval)
		}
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
