package datagram

import (
	"encoding/binary"
	"slices"
	"testing"
	"time"
)

// A stranger's bytes fail their seal, so these targets also seal what they are given, as a stolen node could.

func FuzzPackets(f *testing.F) {
	f.Add([]byte{0, 0, 1, 0, 0, 1, 0})
	f.Add([]byte{0, 9, 2, 1, 0, 0, 0, 0, 9, 2, 1, 2, 0, 1})
	f.Add([]byte{0xdc, 0x50, dataPackets, parityPackets, dataPackets + parityPackets - 1, 0, 44})
	f.Add(slices.Concat(shape{data: 1}.appendHeader(nil, ID{}, 0), []byte{7: 1, numberBytes + sealBytes - 1: 0}))
	f.Fuzz(func(t *testing.T, data []byte) {
		var packet Packet
		r := NewReceiver(Secret{}, func(block []byte) bool {
			if len(block) != packet.length {
				t.Fatalf("a block of %d bytes came out of %+v", len(block), packet.shape)
			}
			return true
		})
		for p, rest, ok := Cut(slices.Clone(data)); ok; p, rest, ok = Cut(rest) {
			if r.Receive(time.Time{}, p) != nil || r.newest > 0 {
				t.Fatal("a stranger's packet counted")
			}
		}
		const fields = headerBytes - idBytes
		thief := series{name: "packets"}
		for ; len(data) > fields; data = data[fields+1:] { // a header's fields, and how many numbers to skip
			s := shape{length: int(binary.BigEndian.Uint16(data)), data: max(int(data[2]), 1)}
			header := append(make([]byte, idBytes), data[:fields]...)
			thief.last += uint64(data[fields])
			var ok bool
			if packet, _, ok = Cut(thief.seal(nil, header, make([]byte, s.bodyBytes()))); !ok {
				continue
			}
			if report := r.Receive(time.Time{}, packet); report != nil && len(report) != ReportBytes {
				t.Fatalf("a report has %d bytes", len(report))
			}
		}
	})
}

func FuzzReports(f *testing.F) {
	for _, r := range []report{{newest: 2, settled: 2}, {newest: 9, lost: 5, settled: 1 << 63, taken: [reportedRuns]run{{2, 5}}}} {
		var body []byte
		for _, field := range r.fields() {
			body = binary.BigEndian.AppendUint64(body, *field)
		}
		f.Add(body)
	}
	f.Add(make([]byte, ReportBytes))
	f.Fuzz(func(t *testing.T, data []byte) {
		m := newModel(t)
		m.run(2*oneWay+beat, 8)
		m.loss = 1
		m.run(2*beat, 3000)
		s, thief := m.sender, m.receiver.reports
		before := s.heard
		if s.Hear(m.now, slices.Clone(data)); s.heard != before {
			t.Fatal("a stranger's report counted")
		}
		for body := range slices.Chunk(data, ReportBytes-numberBytes-sealBytes) {
			s.Hear(m.now, thief.seal(nil, nil, body))
		}
		if m.run(time.Second, 0); s.flyingBytes != 0 {
			t.Fatalf("%d bytes are still in flight", s.flyingBytes)
		}
	})
}
