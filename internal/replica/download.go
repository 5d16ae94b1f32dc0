package replica

import (
	"errors"
	"io/fs"
	"slices"
	"time"

	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/protocol/wire"
	"kestrel.example/kestrel/internal/replica/storage"
)

const (
	// windowPieces bounds the pieces that are asked for and not yet written.
	windowPieces = 16
	// maxReads bounds the pieces that a source reads at once. It ignores further requests.
	maxReads = 4 * windowPieces
	// maxPieceBytes bounds what a peer may ask for at once.
	maxPieceBytes = 4 << 20
	// A request is repeated when one that was made overtakenBy later is answered
	// first, or after a silence, which doubles until something arrives.
	overtakenBy  = 500 * time.Millisecond
	minPieceWait = 500 * time.Millisecond
	maxPieceWait = 4 * time.Second
	// piecesPerFsync keeps a large blob from reaching the device all at once.
	piecesPerFsync = 16
)

// A download fetches blobs from one peer, a window of pieces at a time. A replica has
// just one, which serves a transfer, or else a repair, or else the fill.
type download struct {
	source  protocol.Site
	parts   []*part // the blobs that are not yet whole, most urgent first
	window  []*request
	paused  bool
	writing bool
	refused bool // the source lacks a blob, or sent a bad one

	paidUntil time.Duration // the pieces asked for so far use up the rate until then
	pieceAt   time.Duration // when the last arrived
	heardAt   time.Duration // the same, or when the blobs were set
	wait      time.Duration // the silence after which requests are repeated
	answered  time.Duration // when the latest request to be answered was made
}

// A part is a blob on its way.
type part struct {
	blob           storage.Blob
	begun          bool
	asked, written int64 // bytes
}

type request struct {
	wantPiece
	part    *part
	askedAt time.Duration
	answer  *piece
}

// want sets the blobs to fetch. What has arrived of any of them is kept.
func (d *download) want(blobs []storage.Blob, now time.Duration) {
	old := make(map[storage.Blob]*part, len(d.parts))
	for _, p := range d.parts {
		old[p.blob] = p
	}
	wanted := make(map[storage.Blob]bool, len(blobs))
	d.parts = nil
	for _, blob := range blobs {
		if wanted[blob] {
			continue
		}
		p := old[blob]
		if p == nil {
			p = &part{blob: blob}
		}
		d.parts, wanted[blob] = append(d.parts, p), true
	}
	d.window = slices.DeleteFunc(d.window, func(q *request) bool { return !wanted[q.blob] })
	d.paused, d.refused, d.heardAt, d.wait = false, false, now, minPieceWait
}

// begunArriving reports whether a piece has come since the blobs were set.
func (d *download) begunArriving() bool { return d.pieceAt == d.heardAt }

func (d *download) missingBytes() (total int64) {
	for _, p := range d.parts {
		total += p.blob.Size - p.written
	}
	return total
}

// nextSource turns the download to the next peer.
func (r *Replica) nextSource() {
	d := &r.download
	if d.source = (d.source + 1) % protocol.Sites; d.source == r.cfg.Self.Site {
		d.source = (d.source + 1) % protocol.Sites
	}
}

func (r *Replica) tendDownload(now time.Duration) time.Duration {
	d := &r.download
	if len(d.parts) == 0 || d.paused || d.refused {
		return never
	}
	r.writePieces()
	r.repeatRequests(now)
	for _, p := range d.parts {
		for !p.begun || p.asked < p.blob.Size {
			if len(d.window) >= windowPieces {
				return never
			} else if now < d.paidUntil {
				return d.paidUntil
			}
			size := min(p.blob.Size-p.asked, int64(r.cfg.Limits.ChunkBytes), maxPieceBytes)
			q := &request{wantPiece: wantPiece{p.blob, p.asked, size}, part: p}
			p.begun, p.asked, d.window = true, p.asked+size, append(d.window, q)
			r.ask(q, now)
		}
	}
	return never
}

func (r *Replica) ask(q *request, now time.Duration) {
	d := &r.download
	cost := time.Duration(q.size) * time.Second / time.Duration(r.cfg.Limits.TransferBytesPerSecond)
	q.askedAt, d.paidUntil = now, max(d.paidUntil, now-cost)+cost
	r.send(d.source, &q.wantPiece)
}

func (r *Replica) repeatRequests(now time.Duration) {
	d := &r.download
	silent := false
	for _, q := range d.window {
		timedOut := now-max(d.heardAt, q.askedAt) > d.wait
		if q.answer == nil && (timedOut || d.answered-q.askedAt > overtakenBy) {
			silent = silent || timedOut
			r.ask(q, now)
		}
	}
	if silent {
		d.wait = min(2*d.wait, maxPieceWait)
	}
}

// writePieces writes all that has arrived, and checks each blob that this completes.
func (r *Replica) writePieces() {
	d := &r.download
	if d.writing || !slices.ContainsFunc(d.window, func(q *request) bool { return q.answer != nil }) {
		return
	}
	batch := slices.DeleteFunc(slices.Clone(d.window), func(q *request) bool { return q.answer == nil })
	var finished []*part
	for _, q := range batch {
		if q.part.written += q.size; q.part.written == q.blob.Size {
			finished = append(finished, q.part)
		}
	}
	var bad []*part
	d.writing = true
	r.spawn(func() (err error) {
		bad, err = storePieces(r.dir, batch, finished)
		return err
	}, func() {
		d.writing = false
		d.window = slices.DeleteFunc(d.window, func(q *request) bool { return slices.Contains(batch, q) })
		for _, p := range bad {
			*p, d.refused = part{blob: p.blob}, true
			r.send(d.source, &badBlob{p.blob})
		}
		for _, p := range finished {
			if p.begun { // and so not bad
				d.parts = slices.DeleteFunc(d.parts, func(other *part) bool { return other == p })
				r.fill.remove(p.blob)
			}
		}
	})
}

// storePieces runs off the loop. It returns the finished parts that fail their check.
func storePieces(dir storage.FS, batch []*request, finished []*part) (bad []*part, err error) {
	for _, q := range batch {
		sync := q.size > 0 && q.offset/q.size%piecesPerFsync == piecesPerFsync-1
		if err := storage.WritePiece(dir, q.blob, q.offset, q.answer.data, sync); err != nil {
			return nil, err
		}
	}
	for _, p := range finished {
		// The pieces vanish if a checkpoint drops a blob while it is being repaired.
		if err := storage.FinishBlob(dir, p.blob); unless(err, storage.ErrDamaged, fs.ErrNotExist) != nil {
			return nil, err
		} else if err != nil {
			bad = append(bad, p)
		}
	}
	if len(finished) == 0 {
		return nil, nil
	}
	return bad, dir.Sync() // or a power cut could bring back the damaged copy
}

type wantPiece struct {
	blob         storage.Blob
	offset, size int64
}

func (*wantPiece) tag() tag { return tagWantPiece }

func (m *wantPiece) code(c *wire.Codec, _ protocol.Site) {
	m.blob.Code(c)
	wire.Number(c, &m.offset)
	wire.Number(c, &m.size)
	c.Require(m.offset >= 0 && m.size >= 0 && m.size <= maxPieceBytes && m.offset <= m.blob.Size-m.size)
}

// deliver reads the piece straight into the frame that will carry it.
func (m *wantPiece) deliver(r *Replica, p *peer) {
	if r.reads >= maxReads {
		return
	}
	var frame []byte
	var err error
	r.reads++
	r.spawn(func() error {
		frame = encode(&piece{blob: m.blob, offset: m.offset})
		start := len(frame)
		frame = append(frame, make([]byte, m.size)...)
		err = storage.ReadPiece(r.dir, m.blob, m.offset, frame[start:])
		return unless(err, storage.ErrDamaged)
	}, func() {
		r.reads--
		if errors.Is(err, storage.ErrDamaged) {
			r.Refetch(m.blob)
			r.send(p.site, &noBlob{m.blob})
		} else {
			r.env.Send(r.cfg.Self.At(p.site), frame)
		}
	})
}

type piece struct {
	blob   storage.Blob
	offset int64
	data   []byte
}

func (*piece) tag() tag { return tagPiece }

func (m *piece) code(c *wire.Codec, _ protocol.Site) {
	m.blob.Code(c)
	wire.Number(c, &m.offset)
	c.Rest(&m.data)
}

func (m *piece) deliver(r *Replica, p *peer) {
	d, answers := &r.download, wantPiece{m.blob, m.offset, int64(len(m.data))}
	for _, q := range d.window {
		if q.wantPiece == answers && q.answer == nil && p.site == d.source {
			d.pieceAt, d.heardAt = r.env.Now(), r.env.Now()
			q.answer, d.wait, d.answered = m, minPieceWait, max(d.answered, q.askedAt)
		}
	}
}

// noBlob says that the source does not have a blob.
type noBlob struct{ blob storage.Blob }

func (*noBlob) tag() tag { return tagNoBlob }

func (m *noBlob) code(c *wire.Codec, _ protocol.Site) { m.blob.Code(c) }

func (m *noBlob) deliver(r *Replica, p *peer) {
	d := &r.download
	if p.site == d.source && !d.paused && slices.ContainsFunc(d.window, func(q *request) bool { return q.blob == m.blob }) {
		d.refused = true
	}
}

// badBlob tells a source that what it sent failed its check.
type badBlob struct{ blob storage.Blob }

func (*badBlob) tag() tag { return tagBadBlob }

func (m *badBlob) code(c *wire.Codec, _ protocol.Site) { m.blob.Code(c) }

func (m *badBlob) deliver(r *Replica, _ *peer) { r.Refetch(m.blob) }
