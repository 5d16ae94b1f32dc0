package datagram

import (
	"encoding/binary"
	"time"
)

// ReportBytes is the size of a report on the wire.
const ReportBytes = numberBytes + (4+2*reportedRuns)*8 + sealBytes

// reportedRuns is enough unless several reports in a row are lost. Then some blocks are sent again needlessly.
const reportedRuns = 4

// A run is the packets from one number up to another, which it does not include.
type run struct{ from, to uint64 }

// A report is all that a receiver has to say, so any makes up for the loss of the earlier ones.
type report struct {
	newest  uint64            // the packet that caused it
	clock   uint64            // when that came, in nanoseconds from any time that the receiver likes
	lost    uint64            // how many of the packets before that one never came
	settled uint64            // each block that begins before this packet has been taken or given up
	taken   [reportedRuns]run // the latest runs of blocks that have been taken, newest first
}

// A stopwatch starts when it is first read. Unlike the time of day, it never jumps.
type stopwatch struct{ began time.Time }

func (s *stopwatch) read(now time.Time) (nanoseconds uint64) {
	if s.began.IsZero() {
		s.began = now
	}
	return uint64(now.Sub(s.began))
}

func (r *report) fields() []*uint64 {
	fields := []*uint64{&r.newest, &r.clock, &r.lost, &r.settled}
	for i := range r.taken {
		fields = append(fields, &r.taken[i].from, &r.taken[i].to)
	}
	return fields
}

func (r *report) seal(s *series) []byte {
	body := make([]byte, 0, ReportBytes)
	for _, field := range r.fields() {
		body = binary.BigEndian.AppendUint64(body, *field)
	}
	return s.seal(make([]byte, 0, ReportBytes), nil, body)
}

func openReport(s *series, message []byte) (r report, ok bool) {
	if len(message) != ReportBytes {
		return r, false
	}
	body, ok := s.open(message, 0)
	if !ok {
		return r, false
	}
	for i, field := range r.fields() {
		*field = binary.BigEndian.Uint64(body[8*i:])
	}
	return r, true
}

// take notes that a block has been taken.
func (r *report) take(block run) {
	if r.taken[0].to != block.from {
		copy(r.taken[1:], r.taken[:])
		r.taken[0].from = block.from
	}
	r.taken[0].to = block.to
}

func (r *report) hasTaken(block run) bool {
	for _, t := range r.taken {
		if t.from <= block.from && block.to <= t.to {
			return true
		}
	}
	return false
}
