package transfer

import (
	"fmt"
	"time"

	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/protocol/wire"
	"kestrel.example/kestrel/internal/replica/storage"
)

const (
	// maxPieceBytes bounds what a peer may ask for at once.
	maxPieceBytes = 4 << 20
	// maxReads bounds the pieces that are read for peers at once. Further requests are ignored.
	maxReads = 2 * maxRequests
)

// A Type says what a [Message] means.
type Type uint8

// The types of message.
const (
	Want    Type = iota // asks for Size bytes of a blob, from Offset
	Piece               // answers with Data
	Absent              // answers that the sender cannot read the blob
	BadCopy             // tells a source that what it sent failed its checksum
	Ping                // asks for SentAt to be sent back at once
	Pong                // sends it back
)

// A Message is what two fetchers say to each other.
type Message struct {
	Type         Type
	Blob         storage.Blob
	Offset, Size int64
	Data         []byte
	SentAt       time.Duration
}

// kind sends probes the way that heartbeats go, so that they meet only the queues that live traffic does.
func (m *Message) kind() protocol.Kind {
	if m.Type >= Ping {
		return protocol.KindRaftProbe
	}
	return protocol.KindRaftBulk
}

func (m *Message) code(c *wire.Codec) {
	if wire.UpTo(c, &m.Type, Pong); m.Type >= Ping {
		wire.Number(c, &m.SentAt)
		return
	}
	m.Blob.Code(c)
	wire.Numbers(c, &m.Offset, &m.Size)
	c.Require(m.Offset >= 0 && m.Size >= 0 && m.Size <= maxPieceBytes && m.Offset <= m.Blob.Size-m.Size)
	if m.Type == Piece {
		c.Rest(&m.Data)
	}
}

// Encode returns the frame of a message.
func Encode(m *Message) []byte { return wire.Marshal([]byte{byte(m.kind())}, m.code) }

// Decode is the inverse of [Encode].
func Decode(frame []byte) (*Message, error) {
	m := new(Message)
	if err := wire.Unmarshal(frame[min(1, len(frame)):], m.code); err != nil {
		return nil, fmt.Errorf("a message about a file: %w", err)
	}
	if m.kind() != protocol.KindOf(frame) {
		return nil, fmt.Errorf("a frame of kind %d is no message about a file", protocol.KindOf(frame))
	}
	return m, nil
}

func (f *Fetcher) send(to protocol.Host, m *Message) { f.env.Send(f.cfg.Self.AtHost(to), Encode(m)) }

// Receive takes a peer's frame of [protocol.KindRaftBulk] or [protocol.KindRaftProbe].
func (f *Fetcher) Receive(from protocol.Host, frame []byte) error {
	m, err := Decode(frame)
	if err != nil {
		return err
	}
	switch now := f.env.Now(); m.Type {
	case Want:
		f.serve(from, m)
	case Piece, Absent:
		f.takeAnswer(from, m)
	case BadCopy:
		f.cfg.Suspect(m.Blob)
	case Ping:
		f.send(from, &Message{Type: Pong, SentAt: m.SentAt})
	case Pong:
		if m.SentAt >= 0 && m.SentAt <= now { // otherwise it answers an earlier process
			f.rate.Observe(now, f.peers[from].path.Queueing(now, now-m.SentAt), f.urgent)
			f.rate.AtLeast(f.cfg.LeastBytesPerSecond())
		}
	}
	return nil
}

// serve reads a piece straight into the frame that will carry it. It needs no leave from the
// replica, however damaged or wrong that is: the peer knows the checksum of what it wants.
func (f *Fetcher) serve(to protocol.Host, m *Message) {
	if f.reads >= maxReads {
		return
	}
	var frame []byte
	var err error
	f.reads++
	f.jobs.Go(func() error {
		frame = append(Encode(&Message{Type: Piece, Blob: m.Blob, Offset: m.Offset}), make([]byte, m.Size)...)
		err = storage.ReadPiece(f.dir, m.Blob, m.Offset, frame[len(frame)-int(m.Size):])
		return storage.UnlessDamaged(err)
	}, func() {
		if f.reads--; err != nil {
			f.cfg.Suspect(m.Blob)
			frame = Encode(&Message{Type: Absent, Blob: m.Blob})
		}
		f.env.Send(f.cfg.Self.AtHost(to), frame)
	})
}
