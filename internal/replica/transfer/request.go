package transfer

import (
	"math"
	"slices"
	"time"

	"kestrel.example/kestrel/internal/base/pace"
	"kestrel.example/kestrel/internal/base/timing"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/protocol/env"
	"kestrel.example/kestrel/internal/replica/source"
)

const (
	// What is asked for and not yet written is at most maxRequests pieces, and at
	// most windowPieces times [Config.PieceBytes].
	maxRequests  = 64
	windowPieces = 16
	// minPieceBytes is the smallest piece that a low rate leads to.
	minPieceBytes = 16 << 10
	// A request is repeated when its peer has answered one that was made overtakenBy later, or after
	// a silence. A second silence is a failure. The silence doubles with each of a blob's first few
	// rounds, in case it is our own link that is slow.
	overtakenBy  = source.Silence
	firstSilence = 6 * source.Silence / 5
	// probeInterval is the time between measurements of the round trip to a source.
	probeInterval = timing.Tick / 2
)

// A pipe is the timing of our requests to one peer. How that peer is, and whether to ask it, is for others to say.
type pipe struct {
	path       pace.Path
	pieceAt    time.Duration // when its last piece came
	answeredTo time.Duration // when the latest request that it has answered was made
	silent     bool          // it has left a request unanswered twice since its last piece
	refusals   int
	sentBytes  float64 // lately, as of pieceAt
}

// recentBytes returns about how much the peer has sent in the last two round trips and a silence.
func (p *pipe) recentBytes(now time.Duration) float64 {
	return p.sentBytes * math.Exp(-float64(now-p.pieceAt)/float64(2*p.path.Shortest()+source.Silence))
}

// A request is for one piece of a blob.
type request struct {
	span
	download *download
	to       protocol.Host
	askedAt  time.Duration
	timedOut bool
	answer   *Message
}

func (q *request) answered() bool { return q.answer != nil }

// request asks for as much as the window and the rate allow, and returns when it may ask for more.
func (f *Fetcher) request(now time.Duration, sources []protocol.Host) (next time.Duration) {
	room := int64(windowPieces * f.cfg.PieceBytes)
	for _, q := range f.window {
		room -= q.size
	}
	next = env.Never
	for i := 0; i < len(f.downloads); {
		download := f.downloads[i]
		first := slices.IndexFunc(sources, func(host protocol.Host) bool { return !download.failed[host] })
		switch {
		case now < download.restUntil:
			next = min(next, download.restUntil)
		case download.recheck:
			if !f.checking {
				f.check(download)
			}
		case len(download.unasked) == 0 || len(sources) == 0:
		case first < 0:
			f.endRound(i, now)
			continue
		case room <= 0 || len(f.window) >= maxRequests || f.owesEnough(now, sources[first]):
			return next
		case now < f.rate.Next():
			return min(next, f.rate.Next())
		default:
			q := &request{span: download.take(min(max(f.rate.BurstBytes(), minPieceBytes), f.cfg.PieceBytes, maxPieceBytes)), download: download, to: sources[first]}
			f.window, room = append(f.window, q), room-q.size
			f.ask(q, now)
			continue
		}
		i++
	}
	return next
}

// take returns the next piece to ask for.
func (download *download) take(maxBytes int) span {
	rest := &download.unasked[0]
	piece := span{rest.offset, min(rest.size, int64(maxBytes))}
	if *rest = (span{rest.offset + piece.size, rest.size - piece.size}); rest.size == 0 {
		download.unasked = download.unasked[1:]
	}
	return piece
}

func (f *Fetcher) ask(q *request, now time.Duration) {
	q.askedAt = now
	f.rate.Spend(now, int(q.size))
	f.send(q.to, &Message{Type: Want, Blob: q.download.blob, Offset: q.offset, Size: q.size})
}

func (f *Fetcher) repeatRequests(now time.Duration) {
	var failed []*request
	for _, q := range f.window {
		p := &f.peers[q.to]
		switch timedOut := now-max(p.pieceAt, q.askedAt) > backoff(firstSilence, q.download.rounds)+f.slack; {
		case q.answered():
		case timedOut && q.timedOut:
			p.silent, failed = true, append(failed, q)
			f.cfg.Silent(q.to)
		case timedOut || p.answeredTo-q.askedAt > overtakenBy:
			q.timedOut = timedOut
			f.ask(q, now)
		}
	}
	for _, q := range failed {
		f.fail(q.download, q.to)
	}
}

// Withdraw turns to others for all that a peer has yet to send.
func (f *Fetcher) Withdraw(host protocol.Host) {
	for _, q := range slices.Clone(f.window) {
		if q.to == host && !q.answered() {
			f.fail(q.download, host)
		}
	}
}

// fail withdraws all that a peer has been asked of a blob, so that the next is asked for it.
func (f *Fetcher) fail(download *download, host protocol.Host) {
	download.failed[host] = true
	f.window = slices.DeleteFunc(f.window, func(q *request) bool {
		withdrawn := q.download == download && q.to == host && !q.answered()
		if withdrawn {
			download.unasked = slices.Insert(download.unasked, 0, q.span)
		}
		return withdrawn
	})
}

// takeAnswer takes a piece, or word that a peer lacks a blob.
func (f *Fetcher) takeAnswer(from protocol.Host, m *Message) {
	p, now := &f.peers[from], f.env.Now()
	for _, q := range f.window {
		switch {
		case q.download.blob != m.Blob || q.answered():
		case m.Type == Absent && q.to == from:
			p.refusals++
			f.fail(q.download, from)
			return
		case m.Type == Piece && q.span == span{m.Offset, int64(len(m.Data))}:
			p.sentBytes = p.recentBytes(now) + float64(q.size)
			p.pieceAt, p.answeredTo, p.silent = now, max(p.answeredTo, q.askedAt), false
			q.answer, q.download.senders[from], f.pieceAt = m, true, now
			f.cfg.Received(from, len(m.Data))
		}
	}
}

// owed returns how much a peer has yet to send, and for how long beyond a round trip it has owed the first of that.
// Requests that have been overtaken are lost, and in no queue.
func (f *Fetcher) owed(now time.Duration, host protocol.Host) (bytes int64, late time.Duration) {
	p := &f.peers[host]
	for _, q := range f.window {
		if q.to == host && !q.answered() && q.askedAt >= p.answeredTo {
			bytes, late = bytes+q.size, max(late, now-q.askedAt-p.path.Shortest())
		}
	}
	return bytes, late
}

// owesEnough keeps what a peer is asked for in step with what comes from it. A request cannot be taken back, so
// any more would go on filling a thin link long after the rate had been cut, or the source changed.
func (f *Fetcher) owesEnough(now time.Duration, host protocol.Host) bool {
	p := &f.peers[host]
	bytes, _ := f.owed(now, host)
	return float64(bytes) >= pace.FirstBytesPerSecond*max(p.path.Shortest(), timing.RoundTrip).Seconds()+p.recentBytes(now)
}

// probe times the round trip to each peer that is sending us pieces.
func (f *Fetcher) probe(now time.Duration) time.Duration {
	if len(f.window) == 0 {
		return env.Never
	}
	if now >= f.probeAt {
		f.probeAt = now + probeInterval
		for host := range protocol.Host(protocol.Hosts) {
			if slices.ContainsFunc(f.window, func(q *request) bool { return q.to == host }) {
				f.send(host, &Message{Type: Ping, SentAt: now})
			}
		}
	}
	return f.probeAt
}
