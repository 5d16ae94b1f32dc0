package datagram

import (
	"math"
	"slices"
	"sync"
	"time"

	"kestrel.example/kestrel/internal/base/timing"
)

const (
	// A sender asks for a report once in askEvery, and asksPerWindow times in a window's worth of bytes.
	askEvery, asksPerWindow = timing.RoundTrip, 4
	// pollAfter is how long the last block waits for another, which would show whether it was lost. It is longer than a beat.
	pollAfter = timing.Tick
	// slowestPolls is the longest time between polls that get no answer, while there is something to send.
	slowestPolls = 2 * timing.Failover
	// maxFlights bounds the blocks that await a report.
	maxFlights = 1024
)

// A Socket is a sender's way to its receiver.
type Socket interface {
	// WriteTrain sends packets of one size, which lie one after another. It never blocks, and may lose them.
	WriteTrain(train []byte, packetBytes int)
	// Path returns the shortest round trip of late and the largest packet that passes, as TCP has found them.
	Path() (least time.Duration, packetBytes int)
}

// A Sender is the sending end. It asks its user to call [Sender.Look] at [Sender.Due], and to send what [Sender.Returned] gives by TCP.
type Sender struct {
	socket           Socket
	packets, reports series
	packetBytes      int
	stopwatch        stopwatch
	path

	flights      []flight // oldest first
	flyingBytes  int
	returned     [][]byte
	askedAt      time.Time
	unaskedBytes int
	unanswered   int // polls since the last report
	heard        report
}

// A flight is a block or a poll that awaits its report.
type flight struct {
	run
	block  *[]byte // nil for a poll
	at     time.Time
	asks   bool
	second bool // it was lost once
}

// blocks and trains hold spare space for those.
var blocks, trains = sync.Pool{New: func() any { return new([]byte) }}, sync.Pool{New: func() any { return new([]byte) }}

// NewSender returns a sender that takes no blocks until a poll has been answered.
func NewSender(secret Secret, socket Socket) *Sender {
	return &Sender{
		socket: socket, packets: series{secret: secret, name: "packets"}, reports: series{secret: secret, name: "reports"},
		path: path{leastThere: math.MinInt64, loss: firstLoss, windowBytes: minWindowBytes},
	}
}

// Room returns the size of the largest block that the sender would take now. While it takes none at all, asking makes it poll.
func (s *Sender) Room(now time.Time) int {
	s.heedSilence(now)
	if !s.clear {
		if now.Sub(s.askedAt) >= timing.Backoff(askEvery, slowestPolls, s.unanswered) {
			s.least, s.packetBytes = s.socket.Path()
			s.packetBytes = min(s.packetBytes, MaxPacketBytes)
			s.unanswered++
			s.launch(now, flight{})
		}
		return 0
	}
	if len(s.flights) >= maxFlights {
		return 0
	}
	return max(min(s.windowBytes-s.flyingBytes, s.mostBlockBytes()), 0)
}

func (s *Sender) mostBlockBytes() int { return dataPackets * (s.packetBytes - overheadBytes) }

// Send sends a copy of a block, which is not empty, and for which there was room.
func (s *Sender) Send(now time.Time, block []byte) {
	kept := blocks.Get().(*[]byte)
	*kept = append((*kept)[:0], block...)
	s.flyingBytes += len(block)
	s.launch(now, flight{block: kept})
}

func (s *Sender) launch(now time.Time, f flight) {
	var block []byte
	if f.block != nil {
		block = *f.block
	}
	if len(block) > s.mostBlockBytes() { // packets have shrunk since it was taken
		s.giveBack(f)
		return
	}
	shape := shapeFor(len(block), s.packetBytes, s.loss)
	if s.unaskedBytes += len(block); shape.asks || f.second || now.Sub(s.askedAt) >= askEvery || s.unaskedBytes >= s.windowBytes/asksPerWindow {
		shape.asks, s.askedAt, s.unaskedBytes = true, now, 0
	}
	f.run, f.at, f.asks = run{s.packets.last + 1, s.packets.last + 1 + uint64(shape.packets())}, now, shape.asks
	s.flights = append(s.flights, f)

	sheet, train := sheets.Get().(*sheet), trains.Get().(*[]byte)
	defer sheets.Put(sheet)
	defer trains.Put(train)
	bodies := sheet.cut(shape)
	clear(sheet.bytes[copy(sheet.bytes[:], block) : shape.data*shape.bodyBytes()])
	if shape.parity > 0 {
		must(0, shape.coder().Encode(bodies))
	}
	*train = (*train)[:0]
	header := make([]byte, 0, headerBytes)
	for place, body := range bodies {
		*train = s.packets.seal(*train, shape.appendHeader(header, s.packets.secret.ID(), place), body)
	}
	s.socket.WriteTrain(*train, overheadBytes+shape.bodyBytes())
}

// Hear takes what may be a report, and overwrites it.
func (s *Sender) Hear(now time.Time, message []byte) {
	r, ok := openReport(&s.reports, message)
	sent, lost := r.newest-s.heard.newest, r.lost-s.heard.lost
	if !ok || r.newest > s.packets.last || sent > r.newest || lost > sent {
		return
	}
	if s.clear { // otherwise the losses are those of an outage, or have been heeded
		s.notePackets(now, int(sent), int(lost))
	}
	if i := slices.IndexFunc(s.flights, func(f flight) bool { return f.from <= r.newest && r.newest < f.to }); i >= 0 {
		at := s.flights[i].at
		s.noteTrip(now, now.Sub(at), time.Duration(r.clock-s.stopwatch.read(at)))
	}
	s.heard, s.unanswered = r, 0

	settled, flying := 0, s.flyingBytes
	for settled < len(s.flights) && s.flights[settled].from < r.settled {
		settled++
	}
	for _, f := range s.flights[:settled] {
		switch {
		case f.block == nil:
		case r.hasTaken(f.run):
			s.noteTaken(len(*f.block), flying)
			s.flyingBytes -= len(*f.block)
			blocks.Put(f.block)
		case f.second:
			s.score(now, lossWeight*failureWeight)
			s.giveBack(f)
		case s.clear && s.queuedSince.IsZero():
			s.launch(now, flight{block: f.block, second: true})
		default:
			s.giveBack(f)
		}
	}
	s.flights = slices.Delete(s.flights, 0, settled)
}

func (s *Sender) giveBack(f flight) {
	if f.block != nil {
		s.returned, s.flyingBytes = append(s.returned, *f.block), s.flyingBytes-len(*f.block)
	}
}

// heedSilence gives back all blocks if the oldest has long had no report. The path may have begun to block datagrams.
func (s *Sender) heedSilence(now time.Time) {
	if len(s.flights) > 0 && now.Sub(s.flights[0].at) > 2*s.least+askEvery+timing.Repeat {
		for _, f := range s.flights {
			s.giveBack(f)
		}
		s.flights, s.queuedSince = nil, time.Time{}
		s.rest(now, timing.Repeat)
	}
}

// Due returns when Look is next to be called, if it is. Any other call may change that.
func (s *Sender) Due() (at time.Time, due bool) {
	if s.flyingBytes == 0 {
		return at, false
	}
	if last := s.flights[len(s.flights)-1]; last.asks {
		return last.at.Add(s.least + pollAfter/2), true
	} else {
		return last.at.Add(pollAfter), true
	}
}

// Look polls, if blocks have waited too long for their report.
func (s *Sender) Look(now time.Time) {
	s.heedSilence(now)
	if at, due := s.Due(); due && !now.Before(at) {
		s.launch(now, flight{})
	}
}

// HasReturned reports whether Returned would give any block.
func (s *Sender) HasReturned() bool { return len(s.returned) > 0 }

// Returned takes out the blocks that the sender has given up.
func (s *Sender) Returned() [][]byte {
	returned := s.returned
	s.returned = nil
	return returned
}

// Packets returns how many packets reports have covered and how many of those were lost, and whether the path now has a queue.
func (s *Sender) Packets() (sent, lost uint64, queued bool) {
	return s.heard.newest, s.heard.lost, !s.queuedSince.IsZero()
}
