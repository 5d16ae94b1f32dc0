package datagram

import (
	"math/bits"
	"time"
)

// A Receiver puts one sender's blocks together.
type Receiver struct {
	packets, reports series
	take             func(block []byte) bool
	stopwatch        stopwatch
	report

	// These describe the block that began at the packet numbered settled, while sheet is not nil.
	sheet *sheet
	shape shape
	have  uint64 // its packets, by their places
}

// NewReceiver returns a receiver that gives each whole block to take, which must not keep it. A block that take refuses counts as lost.
func NewReceiver(secret Secret, take func(block []byte) bool) *Receiver {
	return &Receiver{packets: series{secret: secret, name: "packets"}, reports: series{secret: secret, name: "reports"}, take: take, report: report{settled: 1}}
}

// Receive takes a packet, which it overwrites. It returns a report for the packet's source, if one is due.
func (r *Receiver) Receive(now time.Time, p Packet) (report []byte) {
	body, ok := r.packets.open(p.bytes, headerBytes)
	if !ok {
		return nil
	}
	r.newest, r.lost = r.packets.last, r.lost+r.packets.last-r.newest-1
	first := r.newest - uint64(p.place)
	if first < r.settled {
		return nil // the rest of a block that is done with
	}
	due := first > r.settled // an earlier block never became whole
	if due || r.sheet == nil || r.shape != p.shape {
		r.begin(first, p.shape)
	}
	copy(r.sheet.bytes[p.place*len(body):], body)
	r.have |= 1 << p.place
	have := bits.OnesCount64(r.have)
	if whole := have == p.data; whole || p.place+1-have > p.parity {
		block := run{first, first + uint64(p.packets())}
		taken := whole && (p.length == 0 || r.mend() && r.take(r.sheet.bytes[:p.length]))
		if taken {
			r.report.take(block)
		}
		sheets.Put(r.sheet)
		r.sheet, r.settled, due = nil, block.to, due || p.asks || !taken
	}
	if !due {
		return nil
	}
	r.clock = r.stopwatch.read(now)
	return r.seal(&r.reports)
}

func (r *Receiver) begin(first uint64, s shape) {
	if r.sheet == nil {
		r.sheet = sheets.Get().(*sheet)
	}
	r.settled, r.shape, r.have = first, s, 0
}

// mend fills in the data packets that are missing, and reports whether it could.
func (r *Receiver) mend() bool {
	if r.have == 1<<r.shape.data-1 {
		return true
	}
	bodies := r.sheet.cut(r.shape)
	for i := range bodies {
		if r.have>>i&1 == 0 {
			bodies[i] = bodies[i][:0] // the coder then writes to its place
		}
	}
	return r.shape.coder().ReconstructData(bodies) == nil
}
